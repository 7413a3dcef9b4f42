package dev.baton.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Hello;
import dev.baton.protocol.TaskType;
import dev.baton.server.membership.MembershipChanges;
import dev.baton.server.membership.Placement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Balancing, failures, drains and evacuations, at a light load unless a test says otherwise. */
class PlacementPolicyTest {
  private static final double LIGHT_LOAD = 0.05;

  private PlacementSimulation simulation = new PlacementSimulation(1, 1, LIGHT_LOAD);

  @Test
  void spreadsLeadersWithTheFewestHandoversAndThenStops() {
    simulation.moveAllLeadersTo("a");
    simulation.runForSeconds(60);
    assertThat(simulation.listLeaderCounts()).containsOnly(8);
    assertThat(simulation.moveCount).isEqualTo(16);
  }

  @Test
  void spreadsLeadersOverSeveralServersInEachRegion() {
    simulation = new PlacementSimulation(1, 2, LIGHT_LOAD);
    simulation.moveAllLeadersTo("b");
    simulation.runForSeconds(60);
    assertThat(simulation.listLeaderCounts()).hasSize(6).containsOnly(4);
  }

  @Test
  void spreadsLeadersOverSurvivorsAtOnceAndWithoutOvershoot() {
    simulation.runForSeconds(10);
    simulation.getServer("c1").isRunning = false;
    simulation.runForSeconds(1.5);
    assertThat(simulation.listLeaderCounts()).containsExactly(12, 12, 0);

    simulation.runForSeconds(30);
    assertThat(simulation.moveCount).isEqualTo(8 + 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a1", "b1"})
  void spreadsLeadersOverSurvivorsByCapacityAndThenStops(String smallerName) {
    simulation.load = 1;
    simulation.listServers().forEach(server -> server.cpuCapacity = 1.6);
    // With 12 shards this server would need 106% of its CPU.
    simulation.getServer(smallerName).cpuCapacity = 0.8;
    simulation.runForSeconds(30);
    assertThat(simulation.moveCount).isZero();

    long failureNanos = simulation.nowNanos;
    simulation.getServer("c1").isRunning = false;
    simulation.runForSeconds(30);
    assertThat(simulation.listShards(smallerName)).hasSize(8);

    int moveCount = simulation.moveCount;
    simulation.runForSeconds(60);
    assertThat(simulation.moveCount).isEqualTo(moveCount);
    assertThat(simulation.stalls)
        .allMatch(stall -> stall.endNanos() < failureNanos + PlacementSimulation.toNanos(2));

    simulation.getServer("c1").isRunning = true;
    simulation.runForSeconds(60);
    assertThat(simulation.listLeaderCounts()).containsOnly(8);
  }

  @Test
  void givesSmallerOfSeveralSurvivorsNoFurtherShard() {
    simulation = new PlacementSimulation(1, 2, 1);
    simulation.listServers().forEach(server -> server.cpuCapacity = 1.6);
    simulation.getServer("a1").cpuCapacity = 0.8;
    simulation.runForSeconds(30);
    simulation.getServer("c1").isRunning = false;
    simulation.getServer("c2").isRunning = false;
    simulation.runForSeconds(30);
    assertThat(simulation.listShards("a1")).hasSize(4);

    int moveCount = simulation.moveCount;
    simulation.runForSeconds(60);
    assertThat(simulation.moveCount).isEqualTo(moveCount);
  }

  @Test
  void sharesTakeoverWithSurvivorThatHasJustReturned() {
    simulation.runForSeconds(10);
    failForSeconds("b1", 10);
    simulation.runForSeconds(1);
    simulation.getServer("c1").isRunning = false;
    simulation.runForSeconds(2);
    assertThat(simulation.listLeaderCounts()).containsExactly(12, 12, 0);
  }

  @Test
  void pacesTheHandoversOfDrainingServer() {
    simulation.getServer("a1").baseStatus.setDraining(true).setReady(false);
    simulation.runForSeconds(2);
    assertThat(simulation.listShards("a1")).hasSize(4);

    simulation.runForSeconds(2);
    assertThat(simulation.listLeaderCounts()).containsExactly(0, 12, 12);
  }

  @Test
  void relievesTwoServersInSuccessionWhileProviderAnswersTheThird() {
    simulation.runForSeconds(10);
    simulation.getServer("b1").isProviderReachable = false;
    simulation.runForSeconds(1.5);
    assertThat(simulation.listLeaderCounts()).containsExactly(12, 0, 12);

    simulation.getServer("a1").isProviderReachable = false;
    simulation.runForSeconds(1.5);
    assertThat(simulation.listLeaderCounts()).containsExactly(0, 0, 24);
  }

  @Test
  void withholdsLeadersFromFlappingServer() {
    simulation.runForSeconds(10);
    failForSeconds("c1", 15);
    simulation.runForSeconds(15);
    assertThat(simulation.listLeaderCounts()).containsOnly(8);

    for (int uptimeSeconds : new int[] {15, 15, 19}) {
      failForSeconds("c1", 15);
      simulation.runForSeconds(uptimeSeconds);
      assertThat(simulation.listShards("c1")).isEmpty();
    }
    simulation.runForSeconds(15);
    failForSeconds("c1", 15);
    simulation.runForSeconds(75);
    assertThat(simulation.listShards("c1")).isEmpty();

    simulation.runForSeconds(20);
    assertThat(simulation.listLeaderCounts()).containsOnly(8);
  }

  @Test
  void returnsShardsPromptlyAfterFailuresThatAreMinutesApart() {
    for (int failureCount = 0; failureCount < 3; failureCount++) {
      simulation.runForSeconds(130);
      failForSeconds("c1", 10);
    }
    simulation.runForSeconds(15);
    assertThat(simulation.listLeaderCounts()).containsOnly(8);
  }

  @Test
  void returnsShardsMoreSlowlyToBusyServer() {
    simulation.load = 1;
    simulation.runForSeconds(10);
    failForSeconds("c1", 10);
    simulation.runForSeconds(10);
    assertThat(simulation.listShards("c1")).hasSizeBetween(1, 3);

    simulation.runForSeconds(20);
    assertThat(simulation.listLeaderCounts()).containsOnly(8);
  }

  @Test
  void returnsNoShardWhileWorkersWarmUp() {
    simulation.runForSeconds(10);
    failForSeconds("c1", 10);
    simulation.getServer("c1").baseStatus.setWarmingUp(true);
    simulation.runForSeconds(15);
    assertThat(simulation.listShards("c1")).isEmpty();

    simulation.getServer("c1").baseStatus.setWarmingUp(false);
    simulation.runForSeconds(15);
    assertThat(simulation.listLeaderCounts()).containsOnly(8);
  }

  @Test
  void skipsLaggingFollower() {
    simulation.laggingNodeNames.add("b1");
    simulation.moveAllLeadersTo("a");
    simulation.runForSeconds(60);
    assertThat(simulation.listLeaderCounts()).containsExactly(12, 0, 12);
  }

  @Test
  void returnsCaughtUpShardsBeforeServerIsReady() {
    simulation.runForSeconds(10);
    List<Integer> caughtUpShards = simulation.listShards("c1").subList(0, 3);
    failForSeconds("c1", 10);
    simulation.getServer("c1").baseStatus.setReady(false).addAllCaughtUpShards(caughtUpShards);
    simulation.runForSeconds(30);
    assertThat(simulation.listShards("c1")).isEqualTo(caughtUpShards);
  }

  @Test
  void skipsServerWithoutWorkers() {
    Hello worker = Hello.newBuilder().addTaskTypes(TaskType.newBuilder().setName("plan")).build();
    simulation.getServer("a1").baseStatus.addWorkers(worker);
    simulation.getServer("c1").baseStatus.addWorkers(worker);
    simulation.moveAllLeadersTo("a");
    simulation.runForSeconds(60);
    assertThat(simulation.listLeaderCounts()).containsExactly(12, 0, 12);
  }

  @Test
  void balancesOnlyWhileMajorityOfDisksIsFast() {
    simulation.getServer("a1").syncSeconds = 0.7;
    simulation.getServer("c1").syncSeconds = 0.7;
    simulation.moveAllLeadersTo("a");
    simulation.runForSeconds(60);
    assertThat(simulation.moveCount).isZero();
  }

  @Test
  void keepsEvacuatedRegionWithoutLeadersExceptDuringAnotherOutage() {
    var membership = simulation.placement.membership();
    simulation.placement = new Placement(MembershipChanges.evacuateLeaders(membership, "a"));
    simulation.runForSeconds(30);
    assertThat(simulation.listLeaderCounts()).containsExactly(0, 12, 12);
    assertThat(simulation.moveCount).isEqualTo(8);

    failForSeconds("c1", 5);
    assertThat(simulation.listLeaderCounts()).containsExactly(12, 12, 0);
    simulation.runForSeconds(30);
    assertThat(simulation.listLeaderCounts()).containsExactly(0, 12, 12);

    simulation.placement = new Placement(membership);
    simulation.runForSeconds(30);
    assertThat(simulation.listLeaderCounts()).containsOnly(8);
  }

  private void failForSeconds(String nodeName, int seconds) {
    simulation.getServer(nodeName).isRunning = false;
    simulation.runForSeconds(seconds);
    simulation.getServer(nodeName).isRunning = true;
  }
}
