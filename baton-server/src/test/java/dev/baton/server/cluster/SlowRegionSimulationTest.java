package dev.baton.server.cluster;

import static dev.baton.server.cluster.PlacementSimulation.toNanos;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Degrades regions at the peak load. */
class SlowRegionSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("baton.placement.seedCount", 2);

  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  enum Degradation {
    QUARTER_OF_THE_CORES("threads", server -> server.cpuCapacity = 0.25),
    ONE_CORE_FOR_THE_WORKERS("workers", server -> server.workerCapacity = 0.1),
    SLOW_SYNCS("log writes", server -> server.syncSeconds = 0.3),
    THIRD_OF_THE_DISK_THROUGHPUT("log writes", server -> server.diskCapacity = 0.2 / 3),
    PACKET_LOSS("commits|replicas", server -> server.lossRatio = 0.1),
    LINK_DELAY("commits", server -> server.extraRoundTripSeconds = 0.3),
    HALF_OF_THE_BANDWIDTH("commits", server -> server.linkCapacity = 0.05),
    PROVIDER_DELAY("round trip to provider", server -> server.providerRoundTripSeconds = 2);

    final String causePattern;
    final Consumer<SimulatedServer> injector;

    Degradation(String causePattern, Consumer<SimulatedServer> injector) {
      this.causePattern = causePattern;
      this.injector = injector;
    }
  }

  @ParameterizedTest
  @EnumSource
  void takesOverWithinFiveSecondsAndWithoutSecondStall(Degradation degradation) {
    runWithEachSeed(
        1,
        simulation -> {
          long faultNanos = simulation.nowNanos;
          degradation.injector.accept(simulation.getServer("a1"));
          assertThat(runUntilSlow(simulation, "a1")).containsPattern(degradation.causePattern);
          simulation.runForSeconds(5 - (simulation.nowNanos - faultNanos) / 1e9);
          assertThat(simulation.listShards("a1")).isEmpty();

          simulation.runForSeconds(85);
          repairServer(simulation.getServer("a1"));
          simulation.runForSeconds(130);

          assertThat(simulation.stalls)
              .allMatch(stall -> stall.endNanos() < faultNanos + toNanos(5));
          assertThat(simulation.listLeaderCounts()).containsOnly(8);
        });
  }

  @Test
  void takesOverFromLeaderThatCannotHandOver() {
    runWithEachSeed(
        1,
        simulation -> {
          simulation.getServer("a1").ignoresHandovers = true;
          simulation.getServer("a1").extraRoundTripSeconds = 0.3;
          simulation.runForSeconds(5);
          assertThat(simulation.listLeaderCounts()).containsExactly(0, 12, 12);
        });
  }

  @Test
  void suspendsReplicationToRejectedLeaderOnlyWhileItHasOpenCallsAndIsNotNeeded() {
    var simulation = new PlacementSimulation(1, 1, 1);
    SimulatedServer slowServer = simulation.getServer("a1");
    simulation.runForSeconds(10);
    slowServer.baseStatus.getCallCountersBuilder().setOpenCallCount(1);
    slowServer.extraRoundTripSeconds = 1;
    simulation.runForSeconds(10);
    assertThat(simulation.isReplicationSuspended("b1", "a1")).isTrue();

    simulation.getServer("c1").isRunning = false;
    simulation.runForSeconds(0.1);
    assertThat(simulation.isReplicationSuspended("b1", "a1")).isFalse();

    simulation.getServer("c1").isRunning = true;
    simulation.runForSeconds(0.1);
    assertThat(simulation.isReplicationSuspended("b1", "a1")).isTrue();
    slowServer.baseStatus.getCallCountersBuilder().setOpenCallCount(0);
    simulation.runForSeconds(1);
    assertThat(simulation.isReplicationSuspended("b1", "a1")).isFalse();
  }

  @Test
  void slowLeaderSendsNoEntriesOnlyWhileOthersCanReplaceIt() {
    var simulation = new PlacementSimulation(1, 1, 1);
    simulation.runForSeconds(10);
    simulation.getServer("a1").extraRoundTripSeconds = 1;
    runUntilSlow(simulation, "a1");
    assertThat(simulation.isReplicationSuspended("a1", "b1")).isTrue();

    simulation.getServer("c1").isRunning = false;
    simulation.runForSeconds(0.1);
    assertThat(simulation.isReplicationSuspended("a1", "b1")).isFalse();
  }

  @Test
  void takesOverFromSlowRegionWithSeveralServers() {
    runWithEachSeed(
        2,
        simulation -> {
          simulation.getServer("a1").syncSeconds = 0.3;
          simulation.getServer("a2").syncSeconds = 0.3;
          simulation.runForSeconds(3);
          assertThat(simulation.listLeaderCounts()).startsWith(0, 0).allMatch(count -> count <= 7);
        });
  }

  @Test
  void returnsShardsOneAtATime() {
    runWithEachSeed(
        1,
        simulation -> {
          simulation.getServer("a1").syncSeconds = 0.3;
          simulation.runForSeconds(10);
          repairServer(simulation.getServer("a1"));
          for (int second = 0; second < 70; second++) {
            int previousCount = simulation.listShards("a1").size();
            simulation.runForSeconds(1);
            assertThat(simulation.listShards("a1").size() - previousCount).isBetween(0, 1);
          }
          assertThat(simulation.listLeaderCounts()).containsOnly(8);
        });
  }

  @Test
  void movesNothingInThirtyMinutesOfJitterAndLoss() {
    var simulation = new PlacementSimulation(1, 1, 1);
    for (SimulatedServer server : simulation.listServers()) {
      server.jitterSeconds = 0.02;
      server.lossRatio = 0.01;
    }
    simulation.runForSeconds(30 * 60);
    assertThat(simulation.moveCount).isZero();
  }

  @Test
  void movesNothingWhenOneRegionIsOnlyTheFirstToBeOverloaded() {
    runWithEachSeed(
        1,
        simulation -> {
          simulation.getServer("a1").cpuCapacity = 0.92;
          for (; simulation.load < 3; simulation.load += 0.03) {
            simulation.runForSeconds(1);
          }
          simulation.runForSeconds(30);
          assertThat(simulation.moveCount).isZero();
        });
  }

  @Test
  void movesNothingForShortDelayOfTwoSeconds() {
    runWithEachSeed(
        1,
        simulation -> {
          simulation.getServer("a1").syncSeconds = 0.25;
          simulation.runForSeconds(2);
          repairServer(simulation.getServer("a1"));
          simulation.runForSeconds(10);
          assertThat(simulation.moveCount).isZero();
        });
  }

  @Test
  void leavesUnreachableProviderForSaturatedPeersOnlyAfterFourSeconds() {
    var simulation = new PlacementSimulation(1, 1, 1.25);
    simulation.runForSeconds(10);
    simulation.getServer("a1").isProviderReachable = false;
    simulation.runForSeconds(3);
    assertThat(simulation.moveCount).isZero();

    simulation.runForSeconds(3);
    assertThat(simulation.listShards("a1")).isEmpty();
  }

  @Test
  void movesNothingWhenSurgeSaturatesOnlyTheRegionWithMostClients() {
    runWithEachSeed(
        1,
        simulation -> {
          simulation.getServer("a1").extraCpuUtilization = 0.4;
          simulation.runForSeconds(8);
          assertThat(simulation.getStatus("a1").getDelayed()).isTrue();
          simulation.getServer("a1").extraCpuUtilization = 0;
          simulation.runForSeconds(30);
          assertThat(simulation.moveCount).isZero();
        });
  }

  @Test
  void takesOverFromSaturatedServerWhoseDelayKeepsGrowing() {
    runWithEachSeed(
        1,
        simulation -> {
          simulation.getServer("a1").extraCpuUtilization = 3;
          simulation.runForSeconds(15);
          assertThat(simulation.listLeaderCounts()).containsExactly(0, 12, 12);
        });
  }

  @Test
  void movesNothingWhenProviderIsSlowOrUnreachableForEverybody() {
    runWithEachSeed(
        1,
        simulation -> {
          for (SimulatedServer server : simulation.listServers()) {
            server.providerRoundTripSeconds = 2;
            simulation.runForSeconds(0.2);
          }
          simulation.runForSeconds(30);
          simulation.listServers().forEach(server -> server.isProviderReachable = false);
          simulation.runForSeconds(30);
          assertThat(simulation.moveCount).isZero();
        });
  }

  @Test
  void givesTheOnlyHealthySurvivorNoMoreThanItCanCarry() {
    runWithEachSeed(
        1,
        simulation -> {
          simulation.getServer("c1").isRunning = false;
          simulation.runForSeconds(20);
          simulation.getServer("a1").cpuCapacity = 0.25;
          simulation.runForSeconds(60);
          assertThat(simulation.listLeaderCounts()).containsExactly(12, 12, 0);
        });
  }

  @Test
  void relievesSlowSurvivorWhenTheOtherHasSpareCapacity() {
    var simulation = new PlacementSimulation(1, 1, 0.2);
    simulation.getServer("c1").isRunning = false;
    simulation.runForSeconds(20);
    simulation.getServer("a1").providerRoundTripSeconds = 2;
    simulation.runForSeconds(3);
    assertThat(simulation.listLeaderCounts()).containsExactly(0, 24, 0);
  }

  private static String runUntilSlow(PlacementSimulation simulation, String name) {
    long deadlineNanos = simulation.nowNanos + toNanos(5);
    while (simulation.getStatus(name).getSlowCause().isEmpty()
        && simulation.nowNanos < deadlineNanos) {
      simulation.runForSeconds(0.1);
    }
    return simulation.getStatus(name).getSlowCause();
  }

  private static void repairServer(SimulatedServer server) {
    server.cpuCapacity = server.workerCapacity = server.diskCapacity = server.linkCapacity = 1;
    server.syncSeconds = server.extraRoundTripSeconds = server.lossRatio = 0;
    server.providerRoundTripSeconds = 0.02;
  }

  private static void runWithEachSeed(int nodesPerRegion, Consumer<PlacementSimulation> scenario) {
    for (long seed : LongStream.rangeClosed(1, SEED_COUNT).toArray()) {
      var simulation = new PlacementSimulation(seed, nodesPerRegion, 1);
      simulation.runForSeconds(10);
      try {
        scenario.accept(simulation);
      } catch (AssertionError e) {
        throw new AssertionError("seed=" + seed + ": " + e.getMessage(), e);
      }
    }
  }
}
