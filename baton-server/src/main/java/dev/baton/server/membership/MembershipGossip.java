package dev.baton.server.membership;

import static dev.baton.transport.PeerMessages.parseMessage;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Member;
import dev.baton.protocol.Membership;
import dev.baton.protocol.NodeStatus;
import dev.baton.server.routing.ServiceIds;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches newer versions of the membership from peers, and establishes that of a new cluster.
 *
 * <p>Invariant: a proposal is established only if every node in it makes the same proposal. Servers
 * that are being added to an existing cluster therefore never create empty shards among themselves.
 * Only the first member establishes it, so that the cluster has one ID. A server whose
 * configuration names a cluster ID makes no proposal.
 */
public final class MembershipGossip {
  private static final Logger logger = LoggerFactory.getLogger(MembershipGossip.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Lets the members of an existing cluster reconnect, and pass its membership in a handshake. */
  private static final Duration MIN_AGREEMENT_DURATION = Duration.ofSeconds(3);

  private final String nodeName;
  private final Stopwatch agreement = Stopwatch.createUnstarted();
  private final LocalMembership local;
  private final MembershipClient client;
  private final PeerTransport transport;
  private final Function<String, NodeStatus> statuses;
  private final List<String> seedNames;
  private final Set<String> disagreeingNames = new HashSet<>();
  private boolean isMissingIdReported;

  /** {@code seedNames} are the nodes in the configuration file, this server included. */
  public MembershipGossip(
      String nodeName,
      LocalMembership local,
      MembershipClient client,
      PeerTransport transport,
      Function<String, NodeStatus> statuses,
      List<String> seedNames) {
    this.nodeName = nodeName;
    this.local = local;
    this.client = client;
    this.transport = transport;
    this.statuses = statuses;
    this.seedNames = seedNames;
    transport.registerHandler(
        ServiceIds.MEMBERSHIP,
        (_, _) -> CompletableFuture.completedFuture(getAnswer().toByteString()));
  }

  /** Blocks. */
  public void tick() {
    Placement placement = local.getPlacement();
    if (!placement.isEstablished()) {
      establishMembership(placement.membership());
      return;
    }
    reportMissingClusterId(placement);
    var version = MembershipVersion.of(placement.membership());
    List<String> peerNames =
        Stream.concat(placement.listMembers().stream().map(Member::getName), seedNames.stream())
            .toList();
    peerNames.stream()
        .filter(name -> getPeerVersion(name).isNewerThan(version))
        .findFirst()
        .flatMap(this::fetchMembership)
        .ifPresent(local::offerMembership);
    if (peerNames.stream().anyMatch(name -> getPeerVersion(name).conflictsWith(version))) {
      var _ = RetriedSteps.awaitSuccess(client.readPlacement());
    }
  }

  private MembershipVersion getPeerVersion(String name) {
    return MembershipVersion.of(statuses.apply(name));
  }

  private Membership getAnswer() {
    Placement placement = local.getPlacement();
    return placement.isEstablished() || !local.hasConfiguredClusterId()
        ? placement.membership()
        : Membership.getDefaultInstance();
  }

  /** Empty disks on all servers of such a file do not prove that the cluster's data is gone. */
  private void reportMissingClusterId(Placement placement) {
    if (!isMissingIdReported
        && !local.hasConfiguredClusterId()
        && !seedNames.containsAll(Lists.transform(placement.listMembers(), Member::getName))) {
      isMissingIdReported = true;
      logger.warn(
          "The configuration does not list every member. Add `cluster_id: \"{}\"` to it, so that nodes={} never create another cluster with empty disks.",
          placement.getClusterId(),
          seedNames);
    }
  }

  private void establishMembership(Membership proposal) {
    Membership expected = proposal.toBuilder().clearFounderIds().build();
    Membership.Builder established = expected.toBuilder().setVersion(1);
    int agreeingCount = 0;
    for (String name : seedNames) {
      Membership answer = fetchMembership(name).orElse(null);
      if (answer == null) {
        continue;
      }
      if (expected.equals(answer.toBuilder().clearFounderIds().build())) {
        agreeingCount++;
        established.addAllFounderIds(answer.getFounderIdsList());
      } else if (answer.getVersion() > 0) {
        local.offerMembership(answer);
      } else if (disagreeingNames.add(name)) {
        logger.warn(
            "Cannot create the cluster: {} in the configuration of node={}",
            answer.getMembersCount() == 0 ? "the key cluster_id is set" : "the key nodes differs",
            name);
      }
    }
    if (agreeingCount < proposal.getMembersCount()) {
      agreement.reset();
    } else if (!agreement.isRunning()) {
      agreement.start();
    } else if (agreement.elapsed().compareTo(MIN_AGREEMENT_DURATION) >= 0
        && proposal.getMembers(0).getName().equals(nodeName)) {
      if (established.getFounderIdsCount() < agreeingCount) {
        // A directory without a founder ID has held replicas, so the empty ones are a data loss.
        established.clearFounderIds();
      }
      Membership membership = established.setClusterId(new SecureRandom().nextLong()).build();
      logger.info(
          "Creating cluster_id={}, because no node in {} knows an existing cluster",
          new Placement(membership).getClusterId(),
          seedNames);
      local.adoptIfNewer(membership);
    }
  }

  private Optional<Membership> fetchMembership(String nodeName) {
    return transport
        .sendRequest(nodeName, Lane.CONTROL, 0, ServiceIds.MEMBERSHIP, ByteString.EMPTY, TIMEOUT)
        .thenApply(reply -> Optional.of(parseMessage(Membership.parser(), reply)))
        .exceptionally(_ -> Optional.empty())
        .join();
  }
}
