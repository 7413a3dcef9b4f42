package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.protocol.NodeStatus;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.membership.InitialMembership;
import dev.baton.server.membership.Placement;
import dev.baton.server.membership.TestNodes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Runs a {@link SlownessDetector} and a {@link PlacementPolicy} on each {@link SimulatedServer}.
 */
final class PlacementSimulation {
  static final int SHARD_COUNT = 24;

  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
  private static final long ELECTION_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);
  private static final long ELECTION_NANOS = MILLISECONDS.toNanos(150);
  private static final long MAX_LEASE_NANOS = SECONDS.toNanos(8);
  private static final double OVERDUE_SECONDS = 1;

  /** A period in which calls are overdue. Those less than 2 s apart are merged. */
  record Stall(long startNanos, long endNanos) {}

  private record SentStatus(NodeStatus status, long arrivalNanos) {}

  private static final class SimulatedShard {
    String leaderName;
    String successorName;
    boolean isSuccessorElected;
    long successionNanos;
    long lastAcceptedNanos;
  }

  private final class Node implements PlacementPolicy.ClusterView {
    final String name;
    final SimulatedServer server;
    final SlownessDetector detector = new SlownessDetector(nowNanos);
    final PlacementPolicy policy;
    final Deque<SentStatus> sentStatuses = new ArrayDeque<>();
    NodeStatus receivedStatus = NodeStatus.getDefaultInstance();

    Node(String name, Random random) {
      this.name = name;
      server = new SimulatedServer(random);
      policy = new PlacementPolicy(name, this, nowNanos);
    }

    @Override
    public Placement getPlacement() {
      return placement;
    }

    @Override
    public NodeStatus getStatus(String nodeName) {
      return PlacementSimulation.this.getStatus(nodeName);
    }

    @Override
    public boolean isStatusStale(String nodeName) {
      return false;
    }

    @Override
    public List<Integer> listLeaderShards() {
      return listShards(name).stream()
          .filter(shard -> shards.get(shard).successorName == null)
          .toList();
    }

    @Override
    public boolean isFollowerCurrent(int shard, String nodeName) {
      return !laggingNodeNames.contains(nodeName);
    }
  }

  final Set<String> laggingNodeNames = new HashSet<>();
  final List<Stall> stalls = new ArrayList<>();
  Placement placement;

  /** 1 is the peak. */
  double load;

  int moveCount;
  long nowNanos;

  private final Map<String, Node> nodes = new TreeMap<>();
  private final List<SimulatedShard> shards = new ArrayList<>();

  /** Starts with every shard at its preferred leader. */
  PlacementSimulation(long seed, int nodesPerRegion, double load) {
    this.load = load;
    var random = new Random(seed);
    List<NodeConfig> configs =
        TestNodes.createNodes(nodesPerRegion, nodesPerRegion, nodesPerRegion);
    placement = new Placement(InitialMembership.createProposal(configs, SHARD_COUNT));
    configs.forEach(config -> nodes.put(config.name(), new Node(config.name(), random)));
    for (int index = 0; index < SHARD_COUNT; index++) {
      var shard = new SimulatedShard();
      shard.leaderName = placement.getPreferredLeader(index);
      shards.add(shard);
    }
  }

  SimulatedServer getServer(String name) {
    return nodes.get(name).server;
  }

  List<SimulatedServer> listServers() {
    return nodes.values().stream().map(node -> node.server).toList();
  }

  NodeStatus getStatus(String name) {
    Node node = nodes.get(name);
    return node.server.isRunning ? node.receivedStatus : NodeStatus.getDefaultInstance();
  }

  boolean isReplicationSuspended(String leaderName, String followerName) {
    return nodes.get(leaderName).policy.shouldSuspendReplication(0, followerName);
  }

  void moveAllLeadersTo(String region) {
    for (int index = 0; index < SHARD_COUNT; index++) {
      shards.get(index).leaderName =
          placement.getReplicaNames(index).stream()
              .filter(name -> name.startsWith(region))
              .findFirst()
              .orElseThrow();
    }
  }

  List<Integer> listShards(String leaderName) {
    return IntStream.range(0, SHARD_COUNT)
        .filter(shard -> shards.get(shard).leaderName.equals(leaderName))
        .boxed()
        .toList();
  }

  List<Integer> listLeaderCounts() {
    return nodes.keySet().stream().map(name -> listShards(name).size()).toList();
  }

  void runForSeconds(double seconds) {
    long endNanos = nowNanos + toNanos(seconds);
    for (; nowNanos < endNanos; nowNanos += TICK_NANOS) {
      List<Node> running = nodes.values().stream().filter(node -> node.server.isRunning).toList();
      running.forEach(this::publishStatus);
      running.forEach(this::runPolicy);
      IntStream.range(0, SHARD_COUNT).forEach(this::advanceShard);
      if (running.stream().anyMatch(this::hasOverdueCalls)) {
        recordStall();
      }
    }
  }

  private void publishStatus(Node node) {
    List<Integer> leaderShards = listShards(node.name);
    node.server.advance(
        load, (double) leaderShards.size() * nodes.size() / SHARD_COUNT, TICK_NANOS / 1e9);
    NodeStatus.Builder status =
        node.server.buildStatus(!leaderShards.isEmpty(), getFollowerDelaySeconds(node));
    status.setRunningReplicaCount(placement.listShards(node.name).size());
    leaderShards.stream()
        .filter(shard -> !isInElection(shards.get(shard)))
        .forEach(shard -> status.putLeaderTerms(shard, 1));
    List<NodeStatus> peerStatuses =
        listOtherRegionNodes(node).stream().map(peer -> getStatus(peer.name)).toList();
    node.sentStatuses.add(
        new SentStatus(
            node.detector.assessStatus(status.build(), peerStatuses, nowNanos),
            nowNanos + toNanos(node.server.getStatusDelaySeconds())));
    while (node.sentStatuses.element().arrivalNanos() <= nowNanos) {
      node.receivedStatus = node.sentStatuses.remove().status();
    }
  }

  private boolean isInElection(SimulatedShard shard) {
    return shard.successorName != null && shard.successionNanos - nowNanos <= ELECTION_NANOS;
  }

  private void runPolicy(Node node) {
    node.policy.observeCluster(nowNanos);
    for (PlacementPolicy.Handover handover : node.policy.planHandovers()) {
      if (!node.server.ignoresHandovers) {
        SimulatedShard shard = shards.get(handover.shard());
        shard.successorName = handover.successorName();
        shard.successionNanos = nowNanos + getCommitNanos(node) + ELECTION_NANOS;
      }
    }
  }

  private void advanceShard(int index) {
    SimulatedShard shard = shards.get(index);
    Node leader = nodes.get(shard.leaderName);
    List<Node> followers =
        placement.getReplicaNames(index).stream()
            .map(nodes::get)
            .filter(node -> node != leader && node.server.isRunning)
            .toList();
    Predicate<Node> rejectsLeader = node -> node.policy.shouldRejectLeader(index, leader.name);
    if (leader.server.isRunning && !followers.stream().allMatch(rejectsLeader)) {
      shard.lastAcceptedNanos = nowNanos;
    } else if (followers.size() == 2
        && !shard.isSuccessorElected
        && nowNanos - shard.lastAcceptedNanos == ELECTION_TIMEOUT_NANOS) {
      // The same follower wins every election, and waits for the lease of twice the commit latency.
      shard.successorName =
          followers.stream().map(node -> node.name).min(Comparator.naturalOrder()).orElseThrow();
      shard.successionNanos =
          Math.max(
              nowNanos + ELECTION_NANOS,
              shard.lastAcceptedNanos + Math.min(2 * getCommitNanos(leader), MAX_LEASE_NANOS));
      shard.isSuccessorElected = true;
    }
    if (shard.successorName != null && nowNanos >= shard.successionNanos) {
      shard.leaderName = shard.successorName;
      shard.successorName = null;
      shard.isSuccessorElected = false;
      shard.lastAcceptedNanos = nowNanos;
      getServer(shard.leaderName).recordNewShard(load);
      moveCount++;
    }
    if (nowNanos - shard.lastAcceptedNanos > toNanos(OVERDUE_SECONDS)) {
      recordStall();
    }
  }

  private boolean hasOverdueCalls(Node node) {
    return !listShards(node.name).isEmpty()
        && node.server.getCallDelaySeconds(getFollowerDelaySeconds(node)) > OVERDUE_SECONDS;
  }

  private void recordStall() {
    boolean continues =
        !stalls.isEmpty() && nowNanos - stalls.getLast().endNanos() < SECONDS.toNanos(2);
    stalls.add(new Stall(continues ? stalls.removeLast().startNanos() : nowNanos, nowNanos));
  }

  private long getCommitNanos(Node leader) {
    return toNanos(leader.server.getCommitSeconds(getFollowerDelaySeconds(leader)));
  }

  private double getFollowerDelaySeconds(Node leader) {
    return listOtherRegionNodes(leader).stream()
        .filter(node -> node.server.isRunning)
        .mapToDouble(node -> node.server.getFollowerDelaySeconds())
        .min()
        .orElse(0);
  }

  private List<Node> listOtherRegionNodes(Node node) {
    String region = placement.getRegion(node.name);
    return nodes.values().stream().filter(other -> !other.name.startsWith(region)).toList();
  }

  static long toNanos(double seconds) {
    return Math.round(seconds * 1e9);
  }
}
