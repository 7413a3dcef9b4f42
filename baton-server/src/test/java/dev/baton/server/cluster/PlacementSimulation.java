package dev.baton.server.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import dev.baton.protocol.NodeStatus;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.membership.InitialMembership;
import dev.baton.server.membership.Placement;
import dev.baton.server.membership.TestNodes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Runs one {@link PlacementPolicy} for each {@link SimulatedServer} in a closed loop: the leaders
 * determine the load, and the load the handovers. Peers' statuses are 200 ms old.
 */
final class PlacementSimulation {
  private static final long TICK_NANOS = NodeMonitor.TICK_INTERVAL.toNanos();
  private static final int STATUS_AGE_TICKS = 2;
  private static final int HANDOVER_MILLIS = 200;
  private static final int OVERDUE_MILLIS = 1_000;
  private static final double FULL_LOAD_CALLS_PER_SERVER = 3_333;

  /** A new leader's workers load the shard's tasks, at the cost of this much of its usual work. */
  private static final double TASK_LOAD_SECONDS = 0.5;

  private record Transfer(String successorName, long doneAtNanos) {}

  final Set<String> laggingNodeNames = new HashSet<>();

  /** The CPU utilization of a server with 2 cores of the usual speed and an equal share. */
  double load = 0.01;

  double noise;

  /** A shard refuses a handover until the former leader's send lease has expired. */
  boolean refusesHandovers;

  Placement placement;

  private final Random random;
  private final Map<String, SimulatedServer> servers = new TreeMap<>();
  private final Map<String, PlacementPolicy> livePolicies = new TreeMap<>();
  private final Map<String, PlacementPolicy.Decision> decisions = new HashMap<>();
  private final Map<String, List<Integer>> replicaShards = new HashMap<>();
  private final Map<Integer, Transfer> transfers = new TreeMap<>();
  private final Queue<Map<String, NodeStatus>> statusHistory =
      EvictingQueue.create(STATUS_AGE_TICKS + 1);
  private final String[] leaderNames;
  private final long[] terms;
  private long nowNanos;
  private long countedFromNanos;
  private long lastOverdueNanos;
  private int handoverCount;
  private int stallCount;

  /** Every shard starts on its preferred leader. */
  PlacementSimulation(int serversPerRegion, int shardCount, long seed) {
    random = new Random(seed);
    var nodes = TestNodes.createNodes(serversPerRegion, serversPerRegion, serversPerRegion);
    placement = new Placement(InitialMembership.createProposal(nodes, shardCount));
    for (NodeConfig node : nodes) {
      servers.put(node.name(), new SimulatedServer(node.name()));
      replicaShards.put(node.name(), placement.listShards(node.name()));
      startServer(node.name());
    }
    leaderNames = new String[shardCount];
    terms = new long[shardCount];
    for (int shard = 0; shard < shardCount; shard++) {
      setLeader(shard, placement.getPreferredLeader(shard));
    }
    resetCounters();
  }

  SimulatedServer getServer(String name) {
    return requireNonNull(servers.get(name));
  }

  NodeStatus.Builder getStatus(String name) {
    return getServer(name).status;
  }

  PlacementPolicy.Decision getDecision(String name) {
    return requireNonNull(decisions.get(name));
  }

  List<SimulatedServer> listServers() {
    return List.copyOf(servers.values());
  }

  ClusterSnapshot takeSnapshot() {
    return new ClusterSnapshot(
        placement, name -> findStatus(Iterables.getLast(statusHistory), name));
  }

  void startServer(String name) {
    livePolicies.put(
        name,
        new PlacementPolicy(name, (_, follower) -> !laggingNodeNames.contains(follower), nowNanos));
    decisions.put(name, PlacementPolicy.Decision.NONE);
  }

  /** The live followers win the server's shards alternately. */
  void stopServer(String name) {
    livePolicies.remove(name);
    List<Integer> shards = listShards(name);
    for (int index = 0; index < shards.size(); index++) {
      int shard = shards.get(index);
      List<String> followerNames =
          placement.getReplicaNames(shard).stream()
              .filter(livePolicies::containsKey)
              .sorted()
              .toList();
      setLeader(shard, followerNames.get(index % followerNames.size()));
    }
  }

  /** Acts as an election that the replica of each shard in {@code region} wins. */
  void electLeaders(List<Integer> shards, String region) {
    for (int shard : shards) {
      placement.getReplicaNames(shard).stream()
          .filter(name -> placement.getRegion(name).equals(region))
          .forEach(name -> setLeader(shard, name));
    }
  }

  void resetCounters() {
    countedFromNanos = nowNanos;
    lastOverdueNanos = nowNanos;
    handoverCount = 0;
    stallCount = 0;
  }

  int getHandoverCount() {
    return handoverCount;
  }

  /** Returns the number of periods in which some leader's calls were a second late. */
  int getStallCount() {
    return stallCount;
  }

  /** Returns the time from {@link #resetCounters} to the end of the last stall. */
  double getTakeoverSeconds() {
    return (lastOverdueNanos - countedFromNanos) / 1e9;
  }

  List<Integer> listAllShards() {
    return IntStream.range(0, leaderNames.length).boxed().toList();
  }

  List<Integer> listShards(String leaderName) {
    return requireNonNull(replicaShards.get(leaderName)).stream()
        .filter(shard -> leaderNames[shard].equals(leaderName))
        .toList();
  }

  /** Returns the leader counts of the live servers, in the order of their names. */
  List<Integer> listLeaderCounts() {
    return livePolicies.keySet().stream().map(name -> listShards(name).size()).toList();
  }

  void runForSeconds(double seconds) {
    for (long endNanos = nowNanos + Math.round(seconds * 1e9); nowNanos < endNanos; ) {
      nowNanos += TICK_NANOS;
      completeTransfers();
      Map<String, NodeStatus> current = new HashMap<>();
      livePolicies.keySet().forEach(name -> current.put(name, runServer(getServer(name))));
      statusHistory.add(current);
      if (livePolicies.keySet().stream()
          .anyMatch(name -> getServer(name).getCallDelayMillis() > OVERDUE_MILLIS)) {
        stallCount += stallCount == 0 || nowNanos - lastOverdueNanos > TICK_NANOS ? 1 : 0;
        lastOverdueNanos = nowNanos;
      }
      livePolicies.forEach((name, policy) -> runPolicy(name, policy, current));
    }
  }

  private void completeTransfers() {
    for (var entry : List.copyOf(transfers.entrySet())) {
      int shard = entry.getKey();
      Transfer transfer = entry.getValue();
      if (nowNanos >= transfer.doneAtNanos()) {
        transfers.remove(shard);
        if (livePolicies.containsKey(transfer.successorName())) {
          setLeader(shard, transfer.successorName());
        }
      }
    }
  }

  private void setLeader(int shard, String name) {
    leaderNames[shard] = name;
    terms[shard]++;
    transfers.remove(shard);
    getServer(name).addWork(TASK_LOAD_SECONDS * 3 * computeFollowerCores());
  }

  /** Each shard has one leader, at three times this cost, and two followers. */
  private double computeFollowerCores() {
    return 2 * load * servers.size() / (5.0 * leaderNames.length);
  }

  private NodeStatus runServer(SimulatedServer server) {
    double costUnits = 0;
    server.status.clearLeaderTerms();
    for (int shard : requireNonNull(replicaShards.get(server.name))) {
      boolean isLeader = leaderNames[shard].equals(server.name);
      costUnits += getServer(leaderNames[shard]).admittedShare * (isLeader ? 3 : 1);
      if (isLeader) {
        server.status.putLeaderTerms(shard, terms[shard]);
      }
    }
    double callsPerSecond =
        load
            * FULL_LOAD_CALLS_PER_SERVER
            * servers.size()
            / leaderNames.length
            * server.status.getLeaderTermsCount()
            * server.admittedShare;
    server.status.setLoad(
        server.runTick(costUnits * computeFollowerCores(), callsPerSecond, noise, random));
    return server.status.clone().mergeFrom(getDecision(server.name).statusFields()).build();
  }

  private void runPolicy(String name, PlacementPolicy policy, Map<String, NodeStatus> current) {
    var cluster =
        new ClusterSnapshot(
            placement,
            other -> findStatus(other.equals(name) ? current : statusHistory.element(), other));
    List<Integer> shards = new ArrayList<>(listShards(name));
    shards.removeIf(transfers::containsKey);
    PlacementPolicy.Decision decision = policy.decide(cluster, shards, nowNanos);
    decisions.put(name, decision);
    // A handover needs a commit.
    long durationMillis =
        (long) HANDOVER_MILLIS + getStatus(name).getLoad().getCommits().getStandingMillis();
    for (PlacementPolicy.Handover handover : decision.handovers()) {
      if (refusesHandovers) {
        continue;
      }
      handoverCount++;
      transfers.put(
          handover.shard(),
          new Transfer(handover.successorName(), nowNanos + durationMillis * 1_000_000));
    }
  }

  private static NodeStatus findStatus(Map<String, NodeStatus> statuses, String name) {
    return statuses.getOrDefault(name, NodeStatus.getDefaultInstance());
  }
}
