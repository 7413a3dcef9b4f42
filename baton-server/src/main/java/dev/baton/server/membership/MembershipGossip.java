package dev.baton.server.membership;

import static dev.baton.transport.PeerMessages.parseMessage;

import com.google.common.base.Stopwatch;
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
 * Only the first member establishes it, so that the cluster has one ID.
 */
public final class MembershipGossip {
  private static final Logger logger = LoggerFactory.getLogger(MembershipGossip.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Lets the members of an existing cluster reconnect, and pass its membership in a handshake. */
  private static final Duration MIN_AGREEMENT_DURATION = Duration.ofSeconds(3);

  private final String nodeName;
  private final Stopwatch agreement = Stopwatch.createUnstarted();
  private final LocalMembership local;
  private final PeerTransport transport;
  private final Function<String, NodeStatus> statuses;
  private final List<String> seedNames;
  private final Set<String> disagreeingNames = new HashSet<>();

  /** {@code seedNames} are the nodes in the configuration file, this server included. */
  public MembershipGossip(
      String nodeName,
      LocalMembership local,
      PeerTransport transport,
      Function<String, NodeStatus> statuses,
      List<String> seedNames) {
    this.nodeName = nodeName;
    this.local = local;
    this.transport = transport;
    this.statuses = statuses;
    this.seedNames = seedNames;
    transport.registerHandler(
        ServiceIds.MEMBERSHIP,
        (_, _) ->
            CompletableFuture.completedFuture(local.getPlacement().membership().toByteString()));
  }

  /** Blocks. */
  public void tick() {
    Placement placement = local.getPlacement();
    if (!placement.isEstablished()) {
      establishMembership(placement.membership());
      return;
    }
    Stream.concat(placement.listMembers().stream().map(Member::getName), seedNames.stream())
        .filter(name -> mayHaveNewerVersion(statuses.apply(name), placement.membership()))
        .findFirst()
        .flatMap(this::fetchMembership)
        .ifPresent(local::offerMembership);
  }

  private static boolean mayHaveNewerVersion(NodeStatus status, Membership membership) {
    return status.getMembershipVersion() > membership.getVersion()
        || status.getMembershipChangedAtMillis() > membership.getChangedAtMillis();
  }

  private void establishMembership(Membership proposal) {
    int agreeingCount = 0;
    for (String name : seedNames) {
      Membership answer = fetchMembership(name).orElse(null);
      if (answer == null) {
        continue;
      }
      if (proposal.equals(answer)) {
        agreeingCount++;
      } else if (answer.getVersion() > 0) {
        local.offerMembership(answer);
      } else if (disagreeingNames.add(name)) {
        logger.warn(
            "Cannot create the cluster: the key nodes differs in the configuration of node={}",
            name);
      }
    }
    if (agreeingCount < proposal.getMembersCount()) {
      agreement.reset();
    } else if (!agreement.isRunning()) {
      agreement.start();
    } else if (agreement.elapsed().compareTo(MIN_AGREEMENT_DURATION) >= 0
        && proposal.getMembers(0).getName().equals(nodeName)) {
      logger.info("Creating a new cluster, because no node in {} knows an existing one", seedNames);
      local.adoptIfNewer(
          proposal.toBuilder().setVersion(1).setClusterId(new SecureRandom().nextLong()).build());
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
