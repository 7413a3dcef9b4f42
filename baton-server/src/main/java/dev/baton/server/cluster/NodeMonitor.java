package dev.baton.server.cluster;

import com.google.common.collect.Lists;
import dev.baton.protocol.Limits;
import dev.baton.protocol.Member;
import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.ReplicaMove;
import dev.baton.replica.Journal;
import dev.baton.server.membership.Placement;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Determines this server's own status, and publishes it. */
public final class NodeMonitor implements ClusterMonitor {
  /** Bounds the time until servers without a replica of a shard learn of its new leader. */
  public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  /** Exceeds the followers' election timeout, and the leader's timeout for a quorum. */
  private static final Duration SUSPENSION_DURATION = Duration.ofSeconds(5);

  private final Journal journal;
  private final LocalShards localShards;
  private final ClusterDirectory directory;
  private final NodeStatusExchange exchange;
  private final Supplier<NodeStatus> baseStatus;
  private final Supplier<@Nullable String> clusterConflict;
  private final WarmUpDetector warmUp = new WarmUpDetector(System.nanoTime());

  /** A replica has caught up once it has applied a read index that it obtained after joining. */
  private final Map<Integer, CompletableFuture<Void>> catchUpReads = new HashMap<>();

  private final Map<ShardHost, StallDetector> stallDetectors = new HashMap<>();

  private volatile @Nullable String notReadyReason = "The server is starting.";
  private volatile boolean saturatedByCatchUp;
  private volatile boolean draining;
  private volatile boolean resultsSaved;

  /** {@code baseStatus} supplies the fields that describe the workers and the gateway. */
  public NodeMonitor(
      Journal journal,
      LocalShards localShards,
      ClusterDirectory directory,
      NodeStatusExchange exchange,
      Supplier<NodeStatus> baseStatus,
      Supplier<@Nullable String> clusterConflict) {
    this.clusterConflict = clusterConflict;
    this.journal = journal;
    this.localShards = localShards;
    this.directory = directory;
    this.exchange = exchange;
    this.baseStatus = baseStatus;
  }

  @Override
  public @Nullable String findNotReadyReason() {
    return draining ? "The server is draining." : notReadyReason;
  }

  @Override
  public boolean isSaturatedByCatchUp() {
    return saturatedByCatchUp;
  }

  @Override
  public ClusterStatus getStatus() {
    return directory.describeCluster();
  }

  public void markDraining() {
    draining = true;
  }

  /** Tells the draining peers that this server no longer needs a majority. */
  public void markResultsSaved() {
    resultsSaved = true;
  }

  /** Returns whether a reachable server drains, and has calls whose results are not saved. */
  public boolean isAnyServerAwaitingResults() {
    return directory.getPlacement().listMembers().stream()
        .anyMatch(member -> exchange.getStatus(member.getName()).getAwaitingResults());
  }

  /** Must always be called by the same thread. */
  public void tick() {
    NodeStatus.Builder status = baseStatus.get().toBuilder();
    Placement placement = directory.getPlacement();
    stallDetectors.keySet().retainAll(localShards.getHosts());
    for (ShardHost host : localShards.getHosts()) {
      checkProgress(host, placement);
      long term = host.getLeaderTerm();
      if (term != 0) {
        status.putLeaderTerms(host.getIndex(), term);
      }
    }
    notReadyReason = updateReadiness(placement);
    // It lasts until the backlogs end, because refused clients no longer add to the CPU use.
    saturatedByCatchUp =
        notReadyReason != null
            && (saturatedByCatchUp
                || ServerState.computeUtilization(status.getLoad())
                    >= Bottleneck.RELAXED_UTILIZATION)
            && localShards.getHosts().stream().anyMatch(host -> host.getReplica().hasBacklog())
            && areOtherRegionsReady(placement);
    List<Integer> caughtUpShards = listCaughtUpShards(placement);
    warmUp.recordLag(localShards.getMaxThreadLag(), !caughtUpShards.isEmpty(), System.nanoTime());
    if (notReadyReason != null && !draining && warmUp.isWarm()) {
      status.addAllCaughtUpShards(caughtUpShards);
    }
    exchange.publishStatus(
        Lists.transform(placement.listMembers(), Member::getName),
        status
            .setMembershipVersion(placement.membership().getVersion())
            .addAllMembershipBranchIds(placement.membership().getBranchIdsList())
            .setRunningReplicaCount(countRunningReplicas(placement))
            .setReady(findNotReadyReason() == null)
            .setDraining(draining)
            .setAwaitingResults(draining && !resultsSaved)
            .setThreadBlocked(isBlocked(localShards.getMaxThreadLag()))
            .build());
  }

  private boolean areOtherRegionsReady(Placement placement) {
    return placement.listMembers().stream()
            .filter(member -> exchange.getStatus(member.getName()).getReady())
            .map(Member::getRegion)
            .filter(region -> !region.equals(directory.getLocalRegion()))
            .distinct()
            .count()
        >= Limits.REGION_COUNT - 1;
  }

  private List<NodeStatus> listPeerStatuses(List<String> nodeNames) {
    return nodeNames.stream()
        .filter(name -> !name.equals(directory.getLocalNodeName()))
        .filter(exchange::isReachable)
        .map(exchange::getStatus)
        .toList();
  }

  private void checkProgress(ShardHost host, Placement placement) {
    List<NodeStatus> peerStatuses = listPeerStatuses(placement.getReplicaNames(host.getIndex()));
    // Read first, so that the event count of a new leader includes its election.
    boolean isLeader = host.getLeaderTerm() != 0;
    StallDetector detector = getStallDetector(host);
    detector.recordSample(
        new StallDetector.Sample(
            host.getEventCount(),
            isLeader,
            isBlocked(host.getThreadLag()),
            peerStatuses.stream().filter(status -> !status.getThreadBlocked()).count(),
            !peerStatuses.stream().allMatch(NodeStatus.getDefaultInstance()::equals)));
    if (detector.shouldSuspendLeadership()) {
      journal.suspendLeadership(host.getIndex(), SUSPENSION_DURATION);
    }
  }

  private StallDetector getStallDetector(ShardHost host) {
    return stallDetectors.computeIfAbsent(host, _ -> new StallDetector());
  }

  private static boolean isBlocked(Duration threadLag) {
    return threadLag.compareTo(StallDetector.PROGRESS_TIMEOUT) >= 0;
  }

  /** A replica that has moved away and only awaits its deletion does not delay a removal. */
  private int countRunningReplicas(Placement placement) {
    List<Integer> assignedShards = placement.listShards(directory.getLocalNodeName());
    return (int)
        localShards.getHosts().stream()
            .filter(
                host -> assignedShards.contains(host.getIndex()) || !host.wasDrainedAtLastTick())
            .count();
  }

  private List<Integer> listCaughtUpShards(Placement placement) {
    return catchUpReads.entrySet().stream()
        .filter(entry -> entry.getValue().state() == Future.State.SUCCESS)
        .map(Map.Entry::getKey)
        .filter(shard -> placement.getReplicaNames(shard).contains(directory.getLocalNodeName()))
        .toList();
  }

  /** Returns why the server is not ready, or null. */
  private @Nullable String updateReadiness(Placement placement) {
    String nodeName = directory.getLocalNodeName();
    if (!placement.isEstablished()) {
      return "The server waits for a member of its cluster, or for all nodes of a new cluster.";
    }
    if (placement.findMember(nodeName) == null) {
      return "The server is not a member of the cluster.";
    }
    if (!placement.getRegion(nodeName).equals(directory.getLocalRegion())) {
      return "The server was added with region=%s, but its configuration has region=%s."
          .formatted(placement.getRegion(nodeName), directory.getLocalRegion());
    }
    String conflict = clusterConflict.get();
    if (conflict != null) {
      return conflict;
    }
    List<Integer> shards = placement.listShards(nodeName);
    String reason =
        shards.isEmpty() && !directory.isMajorityReachable(0)
            ? "The server reaches no majority."
            : null;
    catchUpReads.keySet().retainAll(shards);
    for (int shard : shards) {
      String shardReason = updateReplicaReadiness(shard);
      if (reason == null && affectsReadiness(shard, placement)) {
        reason = shardReason;
      }
    }
    return reason;
  }

  /** Excludes a move's target, and its source once the target has replaced it as a voter. */
  private boolean affectsReadiness(int shard, Placement placement) {
    String nodeName = directory.getLocalNodeName();
    ReplicaMove move = placement.membership().getShards(shard).getMove();
    ShardHost host = localShards.findHost(shard);
    boolean isReplaced =
        move.getSourceName().equals(nodeName)
            && host != null
            && host.getReplica().getVoterNames().contains(move.getTargetName());
    return placement.getReplicaNames(shard).contains(nodeName) && !isReplaced;
  }

  private @Nullable String updateReplicaReadiness(int shard) {
    if (!directory.isMajorityReachable(shard)) {
      catchUpReads.remove(shard);
      return "The server reaches no majority of shard=" + shard + ".";
    }
    ShardHost host = localShards.findHost(shard);
    List<String> conflictingNames =
        host == null ? List.of() : host.getReplica().listConflictingNames();
    if (!conflictingNames.isEmpty()) {
      catchUpReads.remove(shard);
      return "The lineage of shard=%d conflicts with that of nodes=%s, so one side holds writes that were given up. See docs/runbook.md."
          .formatted(shard, conflictingNames);
    }
    if (host == null || !host.getReplica().hasJoined()) {
      catchUpReads.remove(shard);
      return "The replica of shard=" + shard + " is rejoining, which needs both other replicas.";
    }
    String stallCause = getStallDetector(host).findStallCause();
    if (stallCause != null && host.getReplica().hasState()) {
      catchUpReads.remove(shard);
      return "The replica of shard=%d %s.".formatted(shard, stallCause);
    }
    CompletableFuture<Void> read = catchUpReads.get(shard);
    if (read == null || read.isCompletedExceptionally()) {
      read = host.getReplica().awaitReadIndex();
      catchUpReads.put(shard, read);
    }
    if (read.state() == Future.State.SUCCESS && host.getReplica().hasState()) {
      return null;
    }
    return "The replica of shard="
        + shard
        + (host.getReplica().hasState()
            ? " has not caught up with a leader."
            : " is a witness that is copying its state.");
  }
}
