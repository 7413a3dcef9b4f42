package dev.baton.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow, busy and unequal servers under load, with seeded noise in every measurement. */
class SlowServerSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("baton.placement.seeds", 3);

  @SuppressWarnings("ImmutableEnumChecker") // The lambdas capture nothing.
  enum Fault {
    HALF_OF_CORES(server -> server.coreCount = 1),
    SLOW_DISK(server -> server.diskDelayMillis = 1_200),
    SLOW_LINKS(server -> server.linkDelayMillis = 1_200),
    SLOW_WORKERS(server -> server.workerDelayMillis = 1_200),
    SLOW_PROVIDER_PATH(server -> server.providerPathMillis = 2_000);

    final Consumer<SimulatedServer> injector;

    Fault(Consumer<SimulatedServer> injector) {
      this.injector = injector;
    }
  }

  @ParameterizedTest
  @EnumSource
  void takesOverFromSlowServerWithinFiveSecondsAndReturnsItsShards(Fault fault) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      PlacementSimulation cluster = startCluster(1, 24, 0.7, seed);
      SimulatedServer server = cluster.getServer("a1");

      fault.injector.accept(server);
      cluster.runForSeconds(120);
      assertThat(cluster.getTakeoverSeconds()).as("seed %d", seed).isLessThanOrEqualTo(5);
      assertThat(cluster.getStallCount()).as("seed %d", seed).isLessThanOrEqualTo(1);
      assertThat(cluster.getHandoverCount()).as("seed %d", seed).isBetween(5, 10);

      healServer(server);
      cluster.resetCounters();
      cluster.runForSeconds(20);
      assertThat(cluster.listLeaderCounts()).as("seed %d", seed).containsOnly(8);
      assertThat(cluster.getStallCount()).as("seed %d", seed).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void relievesOneSlowServerOfThirtySix(Fault fault) {
    PlacementSimulation cluster = startCluster(12, 360, 0.7, 1);

    fault.injector.accept(cluster.getServer("b7"));
    cluster.runForSeconds(15);

    assertThat(cluster.getTakeoverSeconds()).isLessThanOrEqualTo(5);
    assertThat(cluster.listShards("b7")).hasSizeLessThan(4);
    assertThat(cluster.getHandoverCount()).isLessThanOrEqualTo(14);
  }

  @ParameterizedTest
  @CsvSource({"0.75, 0.65, 4", "0.9, 0.7, 6"})
  void sizesShareOfSlowerMachineByItsCapacity(double load, double speed, int maxLeaderCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      PlacementSimulation cluster = startCluster(1, 24, load, seed);

      cluster.getServer("c1").speed = speed;
      cluster.runForSeconds(60);
      assertThat(cluster.listShards("c1")).as("seed %d", seed).hasSizeBetween(1, maxLeaderCount);

      cluster.resetCounters();
      cluster.runForSeconds(600);
      assertThat(cluster.getHandoverCount()).as("seed %d", seed).isLessThanOrEqualTo(4);
      assertThat(cluster.getStallCount()).as("seed %d", seed).isZero();
    }
  }

  @Test
  void dividesShardsOfFailedRegionByCapacityOfSurvivors() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      PlacementSimulation cluster = startCluster(1, 24, 0.65, seed);
      cluster.getServer("b1").speed = 0.72;

      cluster.stopServer("c1");
      cluster.runForSeconds(30);
      assertThat(cluster.listShards("b1")).as("seed %d", seed).hasSizeBetween(6, 10);

      cluster.resetCounters();
      cluster.runForSeconds(300);
      assertThat(cluster.getHandoverCount()).as("seed %d", seed).isLessThanOrEqualTo(2);
      assertThat(cluster.getStallCount()).as("seed %d", seed).isZero();
    }
  }

  @Test
  void keepsShardsOnSlowServerThatOnlySurvivorCannotCarry() {
    PlacementSimulation cluster = startCluster(1, 24, 0.7, 1);
    cluster.stopServer("b1");
    cluster.runForSeconds(10);

    cluster.getServer("c1").workerDelayMillis = 2_000;
    cluster.runForSeconds(120);

    assertThat(cluster.listShards("a1")).hasSizeBetween(12, 15);
    assertThat(cluster.getServer("a1").admittedShare).isGreaterThan(0.9);
  }

  @Test
  void carriesUnequalMachinesThroughLossOfRegion() {
    PlacementSimulation cluster = startCluster(6, 180, 0.6, 1);
    for (String name : new String[] {"b3", "c5"}) {
      cluster.getServer(name).speed = 0.62;
    }
    cluster.runForSeconds(10);

    for (int number = 1; number <= 6; number++) {
      cluster.stopServer("a" + number);
    }
    cluster.runForSeconds(30);
    assertThat(cluster.listServers()).allMatch(server -> server.admittedShare > 0.9);

    cluster.resetCounters();
    cluster.runForSeconds(30);
    assertThat(cluster.getStallCount()).isZero();
    assertThat(cluster.getHandoverCount()).isLessThanOrEqualTo(4);
  }

  @Test
  void triesServerThatIsSlowOnlyWhileItLeadsLessAndLessOften() {
    PlacementSimulation cluster = startCluster(1, 24, 0.6, 1);
    cluster.getServer("c1").workerCallsPerSecond = 1_300;
    cluster.runForSeconds(1_200);
    assertThat(cluster.listShards("c1")).hasSizeBetween(4, 6);

    cluster.resetCounters();
    cluster.runForSeconds(1_200);

    assertThat(cluster.getHandoverCount()).isLessThanOrEqualTo(12);
    assertThat(cluster.getStallCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void movesNothingInOverloadOfAllServers(int serversPerRegion) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      PlacementSimulation cluster =
          startCluster(serversPerRegion, 24 * serversPerRegion, 0.7, seed);

      // Region a has the most clients, so it saturates first.
      cluster
          .listServers()
          .forEach(server -> server.clientCores = server.name.startsWith("a") ? 0.3 : 0.1);
      for (int second = 0; second < 60; second++) {
        cluster.load = Math.min(1.2, cluster.load + 0.15);
        cluster.runForSeconds(1);
      }

      assertThat(cluster.getHandoverCount()).as("seed %d", seed).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"0.75, 0", "0.4, 100"})
  void movesNothingForOneSaturatedThreadWhilePeersAreBusy(double load, int peerDelayMillis) {
    PlacementSimulation cluster = startCluster(1, 24, load, 1);
    cluster.listServers().forEach(server -> server.threadDelayMillis = peerDelayMillis);

    cluster.getServer("b1").threadDelayMillis = 600;
    cluster.runForSeconds(3);

    assertThat(cluster.getHandoverCount()).isZero();
  }

  @Test
  void movesNothingForDelayedWorkersOfServerWithQueuesBelowFullUtilization() {
    PlacementSimulation cluster = startCluster(1, 24, 0.6, 1);
    cluster.noise = 0;
    SimulatedServer server = cluster.getServer("b1");
    server.clientCores = 0.5;
    server.threadDelayMillis = 100;
    cluster.runForSeconds(3);

    server.workerDelayMillis = 1_200;
    cluster.runForSeconds(5);

    assertThat(cluster.getHandoverCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.75})
  void movesNothingForJitterAndPauses(double load) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      PlacementSimulation cluster = startCluster(1, 24, load, seed);
      cluster.noise = 1;

      cluster.runForSeconds(1_800);

      assertThat(cluster.getHandoverCount()).as("seed %d", seed).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 21})
  void passesDelayThatFollowsItsShardOnLessAndLessOften(int shard) {
    PlacementSimulation cluster = startCluster(1, 24, 0.5, 1);

    for (int tick = 0; tick < 18_000; tick++) {
      for (SimulatedServer server : cluster.listServers()) {
        server.workerDelayMillis = cluster.listShards(server.name).contains(shard) ? 1_200 : 0;
      }
      cluster.runForSeconds(0.1);
      if (tick == 12_000) {
        cluster.resetCounters();
      }
    }

    // In the last 10 minutes, the preferred leader gets its shards and gives them away at most
    // once.
    assertThat(cluster.getHandoverCount()).isLessThanOrEqualTo(16);
  }

  @Test
  void reservesCongestedLinksForResultsOfOpenCalls() {
    PlacementSimulation cluster = startCluster(1, 24, 0.7, 1);
    cluster.getStatus("b1").getCallCountersBuilder().setOpenCallCount(2_500);

    cluster.getServer("b1").linkDelayMillis = 1_200;
    cluster.runForSeconds(0.4);
    assertThat(cluster.getDecision("a1").congestedPeers()).containsExactly("b1");
    cluster.runForSeconds(10);
    assertThat(cluster.getDecision("a1").congestedPeers()).containsExactly("b1");

    cluster.getStatus("b1").clearCallCounters();
    cluster.runForSeconds(1);
    assertThat(cluster.getDecision("a1").congestedPeers()).isEmpty();
  }

  @Test
  void movesNothingForDelayThatAllServersShare() {
    PlacementSimulation cluster = startCluster(1, 24, 0.5, 1);
    for (Fault fault : Fault.values()) {
      cluster.listServers().forEach(fault.injector);
      cluster.runForSeconds(30);
      cluster.listServers().forEach(SlowServerSimulationTest::healServer);
      cluster.runForSeconds(30);
    }

    assertThat(cluster.getHandoverCount()).isZero();
  }

  /** Only a server whose sampled connection is retransmitting measures the provider's delay. */
  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.7})
  void movesNothingForSlowProviderThatSomeServersOfEveryRegionMeasure(double slowFraction) {
    PlacementSimulation cluster = startCluster(12, 360, 0.7, 1);
    var random = new Random(1);

    for (int second = 0; second < 5; second++) {
      for (SimulatedServer server : cluster.listServers()) {
        server.providerPathMillis =
            random.nextDouble() < slowFraction ? random.nextInt(520, 930) : 20;
      }
      cluster.runForSeconds(1);
    }

    assertThat(cluster.getHandoverCount()).isZero();
  }

  @Test
  void evacuatesRegionWithSlowProviderPathAlthoughServerOfAnotherRegionHasOneToo() {
    PlacementSimulation cluster = startCluster(4, 96, 0.5, 1);
    List<SimulatedServer> slowServers =
        cluster.listServers().stream()
            .filter(server -> server.name.startsWith("a") || server.name.equals("b1"))
            .toList();

    slowServers.forEach(server -> server.providerPathMillis = 2_000);
    cluster.runForSeconds(5);

    assertThat(slowServers).allMatch(server -> cluster.listShards(server.name).isEmpty());
  }

  @Test
  void movesNothingForWorkerPauseOfTwoSeconds() {
    PlacementSimulation cluster = startCluster(1, 24, 0.7, 1);
    SimulatedServer server = cluster.getServer("a1");
    for (; server.workerDelayMillis < 2_000; server.workerDelayMillis += 100) {
      cluster.runForSeconds(0.1);
    }
    server.workerDelayMillis = 0;
    cluster.runForSeconds(10);

    assertThat(cluster.getHandoverCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void predictsUtilizationAfterLossOfRegion(int serversPerRegion) {
    PlacementSimulation cluster = startCluster(serversPerRegion, 24 * serversPerRegion, 0.6, 1);
    // The model has no clients that fail over.
    double predicted =
        cluster.takeSnapshot().computeTwoRegionUtilization().orElseThrow()
            / ClusterSnapshot.CLIENT_FAILOVER_FACTOR;
    assertThat(predicted).isCloseTo(0.72, within(0.03));

    for (int number = 1; number <= serversPerRegion; number++) {
      cluster.stopServer("a" + number);
    }
    cluster.runForSeconds(20);

    assertThat(cluster.takeSnapshot().computeTwoRegionUtilization().orElseThrow())
        .isCloseTo(predicted, within(0.03));
  }

  private static PlacementSimulation startCluster(
      int serversPerRegion, int shardCount, double load, int seed) {
    var cluster = new PlacementSimulation(serversPerRegion, shardCount, seed);
    cluster.load = load;
    cluster.noise = 0.3;
    cluster.runForSeconds(5);
    cluster.resetCounters();
    return cluster;
  }

  private static void healServer(SimulatedServer server) {
    server.coreCount = 2;
    server.diskDelayMillis = 0;
    server.linkDelayMillis = 0;
    server.workerDelayMillis = 0;
    server.providerPathMillis = 20;
  }
}
