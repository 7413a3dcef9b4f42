package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.baton.protocol.Hello;
import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.ServerDelays;
import dev.baton.protocol.TaskType;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.membership.InitialMembership;
import dev.baton.server.membership.Placement;
import dev.baton.server.membership.TestNodes;
import dev.baton.testsupport.ExpectedFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs one planner for each server, on statuses that are one tick old. */
class HandoverPlannerTest {
  private static final int SHARD_COUNT = 24;
  private static final ServerDelays FAST = createDelays(5, 80);
  private static final ServerDelays BUSY = createDelays(80, 300);
  private static final ServerDelays SLOW = createDelays(500, 2_000);

  private final Map<String, NodeStatus.Builder> liveNodes = new TreeMap<>();
  private final Map<String, NodeStatus> publishedStatuses = new HashMap<>();
  private final Map<String, HandoverPlanner> planners = new HashMap<>();
  private final List<String> leaderNames = new ArrayList<>();
  private final Set<String> laggingNodeNames = new HashSet<>();
  private final Map<String, SlownessDetector> detectors = new HashMap<>();
  private long nowNanos;
  private int handoverCount;

  @Test
  void spreadsLeadersAtOneHandoverPerSecondAndThenStops() {
    startCluster(1, "a");

    runForSeconds(10);
    assertThat(handoverCount).isBetween(1, 10);

    runForSeconds(60);
    assertThat(listLeaderCounts()).containsOnly(8);
    assertThat(handoverCount).isEqualTo(16);
  }

  @Test
  void spreadsLeadersOverSeveralServersInEachRegion() {
    startCluster(2, "b");

    runForSeconds(60);

    assertThat(listLeaderCounts()).hasSize(6).containsOnly(4);
  }

  @Test
  void spreadsLeadersOverSurvivorsAtOnceAndWithoutOvershoot() {
    startCluster(1, "a");
    runForSeconds(60);
    liveNodes.remove("c1");
    Collections.replaceAll(leaderNames, "c1", "a1");

    handoverCount = 0;
    runForSeconds(1);
    assertThat(listLeaderCounts()).containsExactly(12, 12);

    runForSeconds(30);
    assertThat(handoverCount).isEqualTo(4);
  }

  @Test
  void evacuatesDrainingServerWithoutWaitingForStability() {
    startCluster(1, "a");

    liveNodes.get("a1").setDraining(true).setReady(false);
    runForSeconds(5);
    assertThat(listLeaderCounts()).containsExactly(12, 6, 6);

    runForSeconds(5);

    assertThat(listLeaderCounts()).containsExactly(0, 12, 12);
  }

  @Test
  void evacuatesServerThatAloneCannotReachProvider() {
    startCluster(1, "a");
    runForSeconds(60);

    liveNodes.get("b1").addUnreachableProviders("card");
    liveNodes.get("a1").addRespondingProviders("card");
    runForSeconds(5);
    assertThat(listLeaderCounts()).containsExactly(12, 0, 12);

    handoverCount = 0;
    runForSeconds(60);
    assertThat(handoverCount).isZero();
  }

  @Test
  void keepsLeadersWhenProviderIsDownForEveryServer() {
    startCluster(1, "a");
    liveNodes.values().forEach(status -> status.addRespondingProviders("hotel"));
    runForSeconds(60);
    handoverCount = 0;

    liveNodes.get("b1").addUnreachableProviders("card");
    runForSeconds(10);
    liveNodes.get("a1").addUnreachableProviders("card");
    liveNodes.get("c1").addUnreachableProviders("card");
    runForSeconds(60);

    assertThat(handoverCount).isZero();
  }

  @Test
  void evacuatesTwoServersInSuccessionWhileProviderRespondsToThird() {
    startCluster(1, "a");
    runForSeconds(60);
    liveNodes.get("c1").addRespondingProviders("card");

    liveNodes.get("b1").addUnreachableProviders("card");
    runForSeconds(1);
    assertThat(listLeaderCounts()).containsExactly(12, 0, 12);

    liveNodes.get("a1").addUnreachableProviders("card");
    runForSeconds(2);
    assertThat(listLeaderCounts()).containsExactly(0, 0, 24);
  }

  @Test
  void withholdsLeadersFromFlappingServer() {
    startCluster(1, "a");
    runForSeconds(60);
    failForSeconds("c1", 15);
    runForSeconds(8);
    assertThat(leaderNames).doesNotContain("c1");
    for (int uptimeSeconds : new int[] {15, 35, 75, 75}) {
      failForSeconds("c1", 15);
      runForSeconds(uptimeSeconds);
      assertThat(leaderNames).doesNotContain("c1");
    }

    runForSeconds(180);

    assertThat(listLeaderCounts()).containsOnly(8);
  }

  @Test
  void movesEachShardOnceWhenServersBecomeStableAtDifferentTimes() {
    startCluster(1, "a");
    liveNodes.get("c1").setReady(false);
    runForSeconds(4);
    liveNodes.get("c1").setReady(true);
    runForSeconds(1);
    liveNodes.get("c1").setReady(false);
    runForSeconds(1);
    liveNodes.get("c1").setReady(true);
    runForSeconds(1);
    Collections.fill(leaderNames, "a1");
    handoverCount = 0;

    runForSeconds(60);

    assertThat(listLeaderCounts()).containsOnly(8);
    assertThat(handoverCount).isEqualTo(16);
  }

  @Test
  void spreadsEvacuatedShardsBeforeStatusesShowThem() {
    startCluster(1, "a");
    liveNodes.get("a1").setDraining(true).setReady(false);
    liveNodes.forEach((name, status) -> publishedStatuses.put(name, status.build()));

    for (int i = 0; i < SHARD_COUNT; i++) {
      nowNanos += MILLISECONDS.toNanos(400);
      applyHandover(planners.get("a1").planHandover(listShards("a1"), nowNanos).orElseThrow());
    }

    assertThat(listLeaderCounts()).containsExactly(0, 12, 12);
  }

  @Test
  void sharesTakeoverWithSurvivorThatIsNotStableYet() {
    startCluster(1, "a");
    runForSeconds(1);
    assertThat(listLeaderCounts()).containsExactly(24, 0, 0);

    liveNodes.get("c1").setReady(false);
    runForSeconds(2);

    assertThat(listLeaderCounts()).containsExactly(12, 12, 0);
  }

  @Test
  void countsARepeatedHandoverOnce() {
    startCluster(1, "a");
    runForSeconds(60);
    liveNodes.remove("c1");
    publishedStatuses.remove("c1");
    Collections.replaceAll(leaderNames, "c1", "a1");
    // A shard refuses a handover until the former leader's send lease has expired.
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(planners.get("a1").planHandover(listShards("a1"), ++nowNanos)).isPresent();
    }

    runForSeconds(1);

    assertThat(listLeaderCounts()).containsExactly(12, 12);
  }

  @Test
  void returnsBusyShardsOneByOneAndSlowlyAtFirst() {
    startCluster(1, "a");
    liveNodes.get("c1").setReady(false);
    runForSeconds(60);
    liveNodes.values().forEach(status -> status.getCallCountersBuilder().setOpenCallCount(15_000));
    liveNodes.get("c1").setReady(true);

    runForSeconds(3);
    assertThat(listShards("c1")).hasSize(1);
    runForSeconds(2);
    assertThat(listShards("c1")).hasSize(1);
    runForSeconds(20);
    assertThat(listLeaderCounts()).containsOnly(8);
  }

  @Test
  void returnsShardsPromptlyAfterFailuresThatAreMinutesApart() {
    startCluster(1, "a");
    for (int failureCount = 0; failureCount < 4; failureCount++) {
      runForSeconds(130);
      failForSeconds("c1", 10);
    }

    runForSeconds(18);

    assertThat(listLeaderCounts()).containsOnly(8);
  }

  @Test
  void exchangesNoShardsBetweenBalancedSurvivors() {
    startCluster(1, "a");
    liveNodes.remove("c1");
    Collections.fill(leaderNames.subList(0, SHARD_COUNT / 2), "b1");

    runForSeconds(60);

    assertThat(handoverCount).isZero();
  }

  @Test
  void skipsLaggingFollower() {
    startCluster(1, "a");
    laggingNodeNames.add("b1");

    runForSeconds(60);

    assertThat(listLeaderCounts()).containsExactly(12, 0, 12);
  }

  @Test
  void returnsCaughtUpShardsBeforeServerIsReady() {
    startCluster(1, "a");
    runForSeconds(60);
    List<Integer> caughtUpShards = listShards("c1").subList(0, 3);
    liveNodes.get("c1").setReady(false);
    Collections.replaceAll(leaderNames, "c1", "a1");
    runForSeconds(30);
    assertThat(listShards("c1")).isEmpty();

    liveNodes.get("c1").addAllCaughtUpShards(caughtUpShards);
    handoverCount = 0;
    runForSeconds(30);

    assertThat(listShards("c1")).isEqualTo(caughtUpShards);
    assertThat(handoverCount).isEqualTo(caughtUpShards.size());
  }

  @Test
  void returnsOnlyOneBusyShardUntilAllBacklogsAreApplied() {
    startCluster(1, "a");
    runForSeconds(60);
    liveNodes.get("c1").setReady(false).addAllCaughtUpShards(listShards("c1"));
    Collections.replaceAll(leaderNames, "c1", "a1");
    liveNodes.values().forEach(status -> status.getCallCountersBuilder().setOpenCallCount(15_000));

    runForSeconds(90);
    assertThat(listShards("c1")).hasSize(1);

    liveNodes.get("c1").setReady(true);
    runForSeconds(30);
    assertThat(listLeaderCounts()).containsOnly(8);
  }

  @Test
  void skipsServerWithoutWorkers() {
    startCluster(1, "a");
    Hello worker = Hello.newBuilder().addTaskTypes(TaskType.newBuilder().setName("plan")).build();
    liveNodes.get("a1").addWorkers(worker);
    liveNodes.get("c1").addWorkers(worker);

    runForSeconds(60);

    assertThat(listLeaderCounts()).containsExactly(12, 0, 12);
  }

  @Test
  void returnsNoShardToServerWithSlowDisk() {
    startCluster(1, "a");
    liveNodes.get("c1").setSlowDisk(true);

    runForSeconds(60);
    assertThat(listLeaderCounts()).containsExactly(12, 12, 0);

    liveNodes.get("c1").setSlowDisk(false);
    runForSeconds(60);
    assertThat(listLeaderCounts()).containsOnly(8);
  }

  @Test
  void returnsNoShardWhileWorkersWarmUp() {
    startBalancedCluster();
    failForSeconds("c1", 10);
    liveNodes.get("c1").setWarmingUp(true);

    runForSeconds(60);
    assertThat(listLeaderCounts()).containsExactly(12, 12, 0);

    liveNodes.get("c1").setWarmingUp(false);
    runForSeconds(15);
    assertThat(listLeaderCounts()).containsOnly(8);
  }

  @Test
  void drainsToServerWhoseWorkersWarmUp() {
    startBalancedCluster();
    liveNodes.values().forEach(status -> status.setWarmingUp(true));
    liveNodes.get("a1").setDraining(true).setReady(false);

    runForSeconds(10);

    assertThat(listShards("a1")).isEmpty();
  }

  @Test
  void balancesOnlyWhileMajorityOfDisksIsFast() {
    startCluster(1, "a");
    liveNodes.get("a1").setSlowDisk(true);
    liveNodes.get("c1").setSlowDisk(true);

    runForSeconds(60);
    assertThat(handoverCount).isZero();

    liveNodes.get("c1").setSlowDisk(false);
    runForSeconds(60);
    assertThat(listLeaderCounts()).containsOnly(8);
  }

  @Test
  void evacuatesLeaderThatNoWorkerReaches() {
    startCluster(1, "a");
    runForSeconds(60);
    handoverCount = 0;
    runForSeconds(60);
    assertThat(handoverCount).as("without any worker").isZero();
    Hello worker = Hello.newBuilder().addTaskTypes(TaskType.newBuilder().setName("plan")).build();
    liveNodes.get("a1").addWorkers(worker);
    liveNodes.get("c1").addWorkers(worker);

    runForSeconds(3);
    assertThat(handoverCount).as("while the worker may still be connecting").isZero();

    runForSeconds(60);
    assertThat(listLeaderCounts()).containsExactly(12, 0, 12);
    assertThat(handoverCount).isEqualTo(8);
  }

  @ParameterizedTest
  @CsvSource({"250, 80", "0, 9000"})
  void evacuatesSlowServerUntilItHasRecovered(int threadLagMillis, int commitMillis) {
    startBalancedCluster();

    runWithDelays(120, Map.of("c1", createDelays(threadLagMillis, commitMillis)));
    assertThat(listLeaderCounts()).containsExactly(12, 12, 0);
    assertThat(handoverCount).isEqualTo(8);

    runWithDelays(60, Map.of());
    assertThat(listLeaderCounts()).containsOnly(8);
  }

  @Test
  void keepsLeadersWhileAnotherServerIsBusyToo() {
    startBalancedCluster();

    runWithDelays(120, Map.of("a1", SLOW, "b1", SLOW, "c1", SLOW));
    runWithDelays(120, Map.of("b1", BUSY, "c1", SLOW));

    assertThat(handoverCount).isZero();
  }

  @Test
  void keepsLeadersDuringRepeatedBursts() {
    startBalancedCluster();

    for (int burstCount = 0; burstCount < 20; burstCount++) {
      runWithDelays(7, Map.of("c1", SLOW));
      runWithDelays(4, Map.of());
    }

    assertThat(handoverCount).isZero();
  }

  @Test
  void movesNoShardInEitherDirectionOnceSuccessorsOfSlowServerAreBusy() {
    startBalancedCluster();
    runWithDelays(10, Map.of("c1", SLOW));
    assertThat(listShards("c1")).hasSizeBetween(1, 7);
    handoverCount = 0;

    runWithDelays(120, Map.of("a1", BUSY, "b1", BUSY, "c1", SLOW));

    assertThat(handoverCount).isZero();
  }

  @Test
  void keepsLeadersOnSlowServerDuringOutageOfAnother() {
    startBalancedCluster();
    liveNodes.remove("b1");
    Collections.replaceAll(leaderNames, "b1", "a1");

    runWithDelays(120, Map.of("c1", SLOW));

    assertThat(listLeaderCounts()).containsExactly(12, 12);
  }

  @Test
  void givesShardsToSlowServerThatAloneReachesProvider() {
    startBalancedCluster();
    runWithDelays(60, Map.of("c1", SLOW));
    liveNodes.get("c1").addRespondingProviders("card");
    liveNodes.get("a1").addUnreachableProviders("card");
    liveNodes.get("b1").addUnreachableProviders("card");
    handoverCount = 0;

    runWithDelays(60, Map.of("c1", SLOW));

    assertThat(listLeaderCounts()).containsExactly(0, 0, 24);
    assertThat(handoverCount).isEqualTo(24);
  }

  @Test
  @ExpectedFailure("K21")
  void evacuatesServerWhoseCallsAloneAreLate() {
    startCluster(1, "a");
    runForSeconds(60);

    for (int second = 1; second <= 30; second++) {
      for (var node : liveNodes.entrySet()) {
        long delayMicros = node.getKey().equals("c1") ? 20_000_000 : 80_000;
        node.getValue()
            .getCallCountersBuilder()
            .setSampledAtMillis(second * 1000L)
            .setDelaySampleCount(second * 1000L)
            .setDelaySumMicros(second * 1000L * delayMicros);
      }
      runForSeconds(1);
    }

    assertThat(listShards("c1")).hasSizeLessThan(8);
  }

  private void startCluster(int nodesPerRegion, String leaderRegion) {
    var nodes = TestNodes.createNodes(nodesPerRegion, nodesPerRegion, nodesPerRegion);
    var placement = new Placement(InitialMembership.createProposal(nodes, SHARD_COUNT));
    for (NodeConfig node : nodes) {
      liveNodes.put(node.name(), NodeStatus.newBuilder().setReady(true));
      planners.put(
          node.name(),
          new HandoverPlanner(
              node.name(),
              () -> placement,
              name -> publishedStatuses.getOrDefault(name, NodeStatus.getDefaultInstance()),
              (_, name) -> !laggingNodeNames.contains(name),
              nowNanos));
    }
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      placement.getReplicaNames(shard).stream()
          .filter(name -> name.startsWith(leaderRegion))
          .forEach(leaderNames::add);
    }
  }

  private void startBalancedCluster() {
    startCluster(1, "a");
    runWithDelays(60, Map.of());
    handoverCount = 0;
  }

  private static ServerDelays createDelays(int threadLagMillis, int commitMillis) {
    return ServerDelays.newBuilder()
        .setThreadLagMillis(threadLagMillis)
        .setCommitLatencyMillis(commitMillis)
        .build();
  }

  /** The servers that {@code delays} lacks are fast. */
  private void runWithDelays(int seconds, Map<String, ServerDelays> delays) {
    for (int second = 0; second < seconds; second++) {
      liveNodes.forEach(
          (name, status) -> {
            SlownessDetector detector =
                detectors.computeIfAbsent(name, _ -> new SlownessDetector());
            detector.recordSample(
                delays.getOrDefault(name, FAST),
                List.copyOf(
                    Maps.filterKeys(publishedStatuses, peer -> !peer.equals(name)).values()));
            detector.fillStatus(status);
          });
      runForSeconds(1);
    }
  }

  private void failForSeconds(String nodeName, int seconds) {
    NodeStatus.Builder status = liveNodes.remove(nodeName);
    Collections.replaceAll(leaderNames, nodeName, "a1");
    runForSeconds(seconds);
    liveNodes.put(nodeName, status);
  }

  private void runForSeconds(int seconds) {
    long endNanos = nowNanos + SECONDS.toNanos(seconds);
    for (; nowNanos < endNanos; nowNanos += LeaderBalancer.TICK_INTERVAL.toNanos()) {
      publishedStatuses.clear();
      liveNodes.forEach(
          (name, status) -> {
            status.clearLeaderTerms().putAllLeaderTerms(Maps.toMap(listShards(name), _ -> 1L));
            publishedStatuses.put(name, status.build());
          });
      for (String name : liveNodes.keySet()) {
        planners.get(name).planHandover(listShards(name), nowNanos).ifPresent(this::applyHandover);
      }
    }
  }

  private void applyHandover(HandoverPlanner.Handover handover) {
    leaderNames.set(handover.shard(), handover.successorName());
    handoverCount++;
  }

  private List<Integer> listShards(String leaderName) {
    return IntStream.range(0, SHARD_COUNT)
        .filter(shard -> leaderNames.get(shard).equals(leaderName))
        .boxed()
        .toList();
  }

  private List<Integer> listLeaderCounts() {
    return liveNodes.keySet().stream().map(name -> listShards(name).size()).toList();
  }
}
