package dev.baton.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Hello;
import dev.baton.protocol.TaskType;
import dev.baton.server.membership.MembershipChanges;
import dev.baton.server.membership.Placement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Balancing, failures, drains and evacuations, at a light load unless a test sets another. */
class PlacementPolicyTest {
  private static final Hello WORKER =
      Hello.newBuilder().addTaskTypes(TaskType.newBuilder().setName("plan")).build();

  private final PlacementSimulation cluster = new PlacementSimulation(1, 24, 1);

  @BeforeEach
  void exchangeFirstStatuses() {
    cluster.runForSeconds(5);
  }

  @ParameterizedTest
  @CsvSource({"1, 24", "2, 24", "1, 384", "12, 360"})
  void spreadsLeadersWithFewestHandoversAndThenStops(int serversPerRegion, int shardCount) {
    var large = new PlacementSimulation(serversPerRegion, shardCount, 1);
    large.electLeaders(large.listAllShards(), "a");

    large.runForSeconds(15);

    assertThat(large.listLeaderCounts()).containsOnly(shardCount / 3 / serversPerRegion);
    assertThat(large.getHandoverCount()).isEqualTo(shardCount * 2 / 3);
  }

  @Test
  void spreadsLeadersOverSurvivorsAtOnceAndWithoutOvershoot() {
    cluster.load = 0.7;
    failServerInFavorOfRegionA("c1");

    cluster.runForSeconds(1);
    assertThat(cluster.listLeaderCounts()).containsExactly(12, 12);

    cluster.runForSeconds(30);
    assertThat(cluster.getHandoverCount()).isEqualTo(4);
  }

  @Test
  void passesNoShardOfTakeoverToSurvivorThatLags() {
    cluster.getServer("b1").addWork(8);
    cluster.runForSeconds(0.3);
    failServerInFavorOfRegionA("c1");

    cluster.runForSeconds(1);

    assertThat(cluster.listShards("a1")).hasSize(16);
  }

  @Test
  void countsRefusedHandoverOnce() {
    cluster.refusesHandovers = true;
    failServerInFavorOfRegionA("c1");
    cluster.runForSeconds(0.8);

    cluster.refusesHandovers = false;
    cluster.runForSeconds(1);

    assertThat(cluster.listLeaderCounts()).containsExactly(12, 12);
    assertThat(cluster.getHandoverCount()).isEqualTo(4);
  }

  @Test
  void movesNothingAfterEvenElectionsWhileStatusesAreStale() {
    cluster.load = 0.7;
    cluster.runForSeconds(30);
    cluster.stopServer("c1");

    cluster.runForSeconds(60);

    assertThat(cluster.listLeaderCounts()).containsExactly(12, 12);
    assertThat(cluster.getHandoverCount()).isZero();
  }

  @Test
  void levelsSmallSkewOnlyAfterTakeover() {
    List<Integer> shards = cluster.listShards("c1");
    cluster.stopServer("c1");
    cluster.electLeaders(shards.subList(0, 2), "a");

    cluster.runForSeconds(2.5);
    assertThat(cluster.listLeaderCounts()).containsExactly(13, 11);

    cluster.runForSeconds(30);
    assertThat(cluster.listLeaderCounts()).containsExactly(12, 12);
    assertThat(cluster.getHandoverCount()).isEqualTo(1);
  }

  @Test
  void exchangesNoShardsBetweenBalancedSurvivors() {
    cluster.stopServer("c1");
    cluster.electLeaders(cluster.listAllShards().subList(0, 12), "b");
    cluster.electLeaders(cluster.listAllShards().subList(12, 24), "a");

    cluster.runForSeconds(60);

    assertThat(cluster.getHandoverCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"24", "384"})
  void drainsInStepsAndEvenly(int shardCount) {
    var large = new PlacementSimulation(1, shardCount, 1);
    large.runForSeconds(1);
    large.getStatus("a1").setDraining(true).setReady(false);

    large.runForSeconds(1.6);
    assertThat(large.listShards("a1")).hasSize(shardCount / 6);

    large.runForSeconds(2);
    assertThat(large.listLeaderCounts()).containsExactly(0, shardCount / 2, shardCount / 2);
  }

  @Test
  void drainsToServerWhoseWorkersWarmUp() {
    cluster.listServers().forEach(server -> server.status.setWarmingUp(true));
    cluster.getStatus("a1").setDraining(true).setReady(false);

    cluster.runForSeconds(10);

    assertThat(cluster.listShards("a1")).isEmpty();
  }

  @Test
  void evacuatesTwoServersInSuccessionWhileProviderRespondsToThird() {
    cluster.getStatus("c1").addRespondingProviders("card");

    cluster.getStatus("b1").addUnreachableProviders("card");
    cluster.runForSeconds(1);
    assertThat(cluster.listLeaderCounts()).containsExactly(12, 0, 12);
    cluster.runForSeconds(60);
    assertThat(cluster.getHandoverCount()).isEqualTo(8);

    cluster.getStatus("a1").addUnreachableProviders("card");
    cluster.runForSeconds(2);
    assertThat(cluster.listLeaderCounts()).containsExactly(0, 0, 24);
  }

  @Test
  void keepsLeadersWhenProviderIsDownForEveryServer() {
    cluster.listServers().forEach(server -> server.status.addRespondingProviders("hotel"));

    cluster.getStatus("b1").addUnreachableProviders("card");
    cluster.runForSeconds(10);
    cluster.getStatus("a1").addUnreachableProviders("card");
    cluster.getStatus("c1").addUnreachableProviders("card");
    cluster.runForSeconds(60);

    assertThat(cluster.getHandoverCount()).isZero();
  }

  @Test
  void givesShardsToSlowServerThatAloneReachesProvider() {
    cluster.getServer("c1").linkDelayMillis = 2_000;
    cluster.runForSeconds(60);
    cluster.getStatus("c1").addRespondingProviders("card");
    cluster.getStatus("a1").addUnreachableProviders("card");
    cluster.getStatus("b1").addUnreachableProviders("card");
    cluster.resetCounters();

    cluster.runForSeconds(60);

    assertThat(cluster.listLeaderCounts()).containsExactly(0, 0, 24);
    assertThat(cluster.getHandoverCount()).isEqualTo(24);
  }

  @ParameterizedTest
  @CsvSource({"1, 24, 0.01", "1, 24, 0.75", "12, 360, 0.75"})
  void returnsShardsInStepsWithinSecondsOfRestart(
      int serversPerRegion, int shardCount, double load) {
    var large = new PlacementSimulation(serversPerRegion, shardCount, 1);
    int share = shardCount / 3 / serversPerRegion;
    large.load = load;
    large.runForSeconds(3);
    large.stopServer("c1");
    large.runForSeconds(10);
    large.resetCounters();
    large.startServer("c1");

    large.runForSeconds(2);
    assertThat(large.listShards("c1")).hasSizeBetween(1, share / 2);

    large.runForSeconds(7);
    assertThat(large.listShards("c1")).hasSize(share);
    assertThat(large.getStallCount()).isZero();
  }

  @Test
  void pausesReturnWhileNewServerIsDelayed() {
    cluster.stopServer("c1");
    cluster.runForSeconds(10);
    cluster.startServer("c1");
    cluster.runForSeconds(2);
    cluster.getServer("c1").workerDelayMillis = 120;
    int leaderCount = cluster.listShards("c1").size();

    cluster.runForSeconds(30);
    assertThat(cluster.listShards("c1")).hasSizeBetween(leaderCount, leaderCount + 1);

    cluster.getServer("c1").workerDelayMillis = 0;
    cluster.runForSeconds(10);
    assertThat(cluster.listLeaderCounts()).containsOnly(8);
  }

  @Test
  void returnsNoShardToPausingServerThatLostAnElection() {
    cluster.getServer("c1").schedulingDelayMillis = 110;
    cluster.electLeaders(cluster.listShards("c1"), "a");

    for (int tick = 0; tick < 100; tick++) {
      cluster.runForSeconds(0.1);
      assertThat(cluster.listShards("c1")).isEmpty();
    }
  }

  @Test
  void withholdsLeadersFromFlappingServer() {
    failForSeconds("c1", 15);
    cluster.runForSeconds(8);
    for (int uptimeSeconds : new int[] {15, 35, 75, 75}) {
      failForSeconds("c1", 15);
      cluster.runForSeconds(uptimeSeconds);
      assertThat(cluster.listShards("c1")).isEmpty();
    }

    cluster.runForSeconds(30);

    assertThat(cluster.listLeaderCounts()).containsOnly(8);
  }

  @Test
  void returnsShardsPromptlyAfterFailuresThatAreMinutesApart() {
    for (int failureCount = 0; failureCount < 4; failureCount++) {
      cluster.runForSeconds(130);
      failForSeconds("c1", 10);
    }

    cluster.runForSeconds(10);

    assertThat(cluster.listLeaderCounts()).containsOnly(8);
  }

  @Test
  void countsNoFailureOfPeerWhileItHasNoMajorityItself() {
    cluster.listServers().forEach(server -> server.status.setReady(false));
    cluster.runForSeconds(3);
    cluster.listServers().forEach(server -> server.status.setReady(true));
    cluster.runForSeconds(10);

    failForSeconds("c1", 3);
    cluster.runForSeconds(10);

    assertThat(cluster.listLeaderCounts()).containsOnly(8);
  }

  @Test
  void sharesTakeoverWithFlappingSurvivor() {
    failForSeconds("b1", 5);
    cluster.runForSeconds(1);
    failForSeconds("b1", 5);
    cluster.runForSeconds(1);
    assertThat(cluster.listShards("b1")).isEmpty();

    failServerInFavorOfRegionA("c1");
    cluster.runForSeconds(2);

    assertThat(cluster.listLeaderCounts()).containsExactly(12, 12);
  }

  @Test
  void movesEachShardOnceWhenServersBecomeReadyAtDifferentTimes() {
    cluster.electLeaders(cluster.listAllShards(), "a");
    cluster.getStatus("c1").setWarmingUp(true);
    cluster.runForSeconds(6);
    cluster.getStatus("c1").setWarmingUp(false);

    cluster.runForSeconds(60);

    assertThat(cluster.listLeaderCounts()).containsOnly(8);
    assertThat(cluster.getHandoverCount()).isEqualTo(16);
  }

  @Test
  void skipsLaggingFollower() {
    cluster.electLeaders(cluster.listAllShards(), "a");
    cluster.laggingNodeNames.add("b1");

    cluster.runForSeconds(60);

    assertThat(cluster.listLeaderCounts()).containsExactly(12, 0, 12);
  }

  @Test
  void returnsCaughtUpShardsBeforeServerIsReady() {
    List<Integer> caughtUpShards = cluster.listShards("c1").subList(0, 3);
    cluster.getStatus("c1").setReady(false);
    failForSeconds("c1", 1);
    cluster.runForSeconds(30);
    assertThat(cluster.listShards("c1")).isEmpty();

    cluster.getStatus("c1").addAllCaughtUpShards(caughtUpShards);
    cluster.resetCounters();
    cluster.runForSeconds(30);

    assertThat(cluster.listShards("c1")).isEqualTo(caughtUpShards);
    assertThat(cluster.getHandoverCount()).isEqualTo(caughtUpShards.size());
  }

  @Test
  void returnsNoShardWhileBacklogsUseCpu() {
    cluster.load = 0.5;
    List<Integer> shards = cluster.listShards("c1");
    cluster.getStatus("c1").setReady(false);
    cluster.getServer("c1").clientCores = 1.3;
    failForSeconds("c1", 1);
    cluster.runForSeconds(5);

    cluster.getStatus("c1").addAllCaughtUpShards(shards);
    cluster.runForSeconds(90);
    assertThat(cluster.listShards("c1")).isEmpty();

    cluster.getStatus("c1").setReady(true).clearCaughtUpShards();
    cluster.getServer("c1").clientCores = 0;
    cluster.runForSeconds(10);
    assertThat(cluster.listLeaderCounts()).containsOnly(8);
  }

  @Test
  void keepsShardsOfSecondFailureOnServerThatStillCompiles() {
    cluster.load = 0.6;
    cluster.runForSeconds(10);
    cluster.getStatus("c1").setReady(false);
    cluster.getServer("c1").clientCores = 1.1;
    failForSeconds("c1", 10);
    cluster.runForSeconds(10);
    cluster.getStatus("c1").setReady(true);
    cluster.runForSeconds(0.3);

    cluster.getServer("c1").clientCores = 0.6;
    cluster.stopServer("b1");
    cluster.electLeaders(cluster.listAllShards().subList(0, 12), "a");
    cluster.electLeaders(cluster.listAllShards().subList(12, 24), "c");
    cluster.resetCounters();
    cluster.runForSeconds(6);

    assertThat(cluster.getHandoverCount()).isZero();
  }

  @Test
  void keepsShardsOfSecondFailureOnServerThatHasCompiledSinceItsReturn() {
    cluster.load = 0.5;
    cluster.runForSeconds(10);
    failForSeconds("c1", 10);
    cluster.getServer("c1").clientCores = 0.7;
    cluster.runForSeconds(25);
    assertThat(cluster.listLeaderCounts()).containsOnly(8);

    cluster.stopServer("b1");
    cluster.resetCounters();
    cluster.runForSeconds(3);

    assertThat(cluster.getHandoverCount()).isZero();
  }

  @Test
  void returnsNoShardWhileWorkersWarmUp() {
    failForSeconds("c1", 10);
    cluster.getStatus("c1").setWarmingUp(true);

    cluster.runForSeconds(60);
    assertThat(cluster.listLeaderCounts()).containsExactly(12, 12, 0);

    cluster.getStatus("c1").setWarmingUp(false);
    cluster.runForSeconds(10);
    assertThat(cluster.listLeaderCounts()).containsOnly(8);
  }

  @Test
  void returnsNoShardToServerWithSlowDisk() {
    cluster.getServer("c1").diskDelayMillis = 900;
    failForSeconds("c1", 1);

    cluster.runForSeconds(60);
    assertThat(cluster.listLeaderCounts()).containsExactly(12, 12, 0);
    assertThat(cluster.getHandoverCount()).isZero();

    cluster.getServer("c1").diskDelayMillis = 0;
    cluster.runForSeconds(60);
    assertThat(cluster.listLeaderCounts()).containsOnly(8);
  }

  @Test
  void balancesOnlyWhileMajorityOfDisksIsFast() {
    cluster.getServer("a1").diskDelayMillis = 900;
    cluster.getServer("c1").diskDelayMillis = 900;
    cluster.runForSeconds(1);
    cluster.electLeaders(cluster.listAllShards(), "a");

    cluster.runForSeconds(60);
    assertThat(cluster.getHandoverCount()).isZero();

    cluster.getServer("a1").diskDelayMillis = 0;
    cluster.getServer("c1").diskDelayMillis = 0;
    cluster.runForSeconds(60);
    assertThat(cluster.listLeaderCounts()).containsOnly(8);
  }

  @Test
  void evacuatesLeaderThatNoWorkerReaches() {
    cluster.getStatus("a1").addWorkers(WORKER);
    cluster.getStatus("c1").addWorkers(WORKER);

    cluster.runForSeconds(3);
    assertThat(cluster.getHandoverCount()).as("while the worker may still be connecting").isZero();

    cluster.runForSeconds(60);
    assertThat(cluster.listLeaderCounts()).containsExactly(12, 0, 12);
    assertThat(cluster.getHandoverCount()).isEqualTo(8);
  }

  @Test
  void skipsServerWithoutWorkers() {
    cluster.getStatus("a1").addWorkers(WORKER);
    cluster.getStatus("c1").addWorkers(WORKER);
    cluster.electLeaders(cluster.listAllShards(), "a");

    cluster.runForSeconds(60);

    assertThat(cluster.listLeaderCounts()).containsExactly(12, 0, 12);
  }

  @Test
  void keepsEvacuatedRegionWithoutLeadersExceptDuringAnotherOutage() {
    var membership = cluster.placement.membership();
    cluster.placement = new Placement(MembershipChanges.evacuateLeaders(membership, "a"));
    cluster.runForSeconds(60);
    assertThat(cluster.listLeaderCounts()).containsExactly(0, 12, 12);
    assertThat(cluster.getHandoverCount()).isEqualTo(8);

    cluster.stopServer("c1");
    cluster.runForSeconds(30);
    assertThat(cluster.listLeaderCounts()).containsExactly(12, 12);

    cluster.startServer("c1");
    cluster.runForSeconds(30);
    assertThat(cluster.listLeaderCounts()).containsExactly(0, 12, 12);

    cluster.placement = new Placement(membership);
    cluster.runForSeconds(15);
    assertThat(cluster.listLeaderCounts()).containsOnly(8);
  }

  private void failServerInFavorOfRegionA(String name) {
    List<Integer> shards = cluster.listShards(name);
    cluster.stopServer(name);
    cluster.electLeaders(shards, "a");
  }

  private void failForSeconds(String name, int seconds) {
    cluster.stopServer(name);
    cluster.runForSeconds(seconds);
    cluster.startServer(name);
  }
}
