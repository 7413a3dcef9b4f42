package dev.baton.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Handovers between the survivors of a region's loss. */
class RegionOutageSimulationTest {
  private static final int SERVERS_PER_REGION = 4;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void returnsNoShardSoonAfterServerHasGivenItAway(int seed) {
    PlacementSimulation cluster = startCluster(SERVERS_PER_REGION, 0.65, seed);
    for (int number = 1; number <= SERVERS_PER_REGION; number++) {
      cluster.stopServer("b" + number);
    }
    cluster.runForSeconds(10);
    List<Integer> formerShards = new ArrayList<>(cluster.listShards("a2"));
    cluster.getServer("a2").coreCount = 1;
    cluster.runForSeconds(3);
    formerShards.removeAll(cluster.listShards("a2"));
    assertThat(formerShards).hasSizeGreaterThan(1);

    cluster.getServer("a2").coreCount = 2;
    cluster.runForSeconds(15);
    assertThat(cluster.listShards("a2")).doesNotContainAnyElementsOf(formerShards);

    cluster.runForSeconds(30);
    assertThat(cluster.listLeaderCounts()).allMatch(count -> count >= 5 && count <= 7);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void relievesSlowSurvivorThroughOtherRegionIfOnlyItsOwnHasSpareCapacity(int seed) {
    PlacementSimulation cluster = startCluster(SERVERS_PER_REGION, 0.75, seed);
    cluster.getServer("a1").speed = 0.88;
    cluster.getServer("a2").speed = 1.3;
    cluster.getServer("a3").speed = 1.3;
    cluster.runForSeconds(20);

    for (int number = 1; number <= SERVERS_PER_REGION; number++) {
      cluster.stopServer("b" + number);
    }
    cluster.runForSeconds(20);
    assertThat(cluster.listShards("a1")).hasSizeLessThan(6);
    assertThat(cluster.listShards("a2").size() + cluster.listShards("a3").size()).isGreaterThan(12);

    cluster.resetCounters();
    cluster.runForSeconds(60);
    assertThat(cluster.getHandoverCount()).isLessThanOrEqualTo(2);
  }

  @Test
  void returnsShardsToRecoveredServerAtOnceIfOnlyOtherSurvivorLeadsAll() {
    PlacementSimulation cluster = startCluster(1, 0.6, 1);
    cluster.getServer("a1").diskDelayMillis = 1_200;
    cluster.runForSeconds(3);
    assertThat(cluster.listShards("a1")).isEmpty();

    cluster.getServer("a1").diskDelayMillis = 0;
    cluster.stopServer("b1");
    cluster.electLeaders(cluster.listAllShards(), "c");
    cluster.runForSeconds(8);

    assertThat(cluster.listShards("c1")).hasSizeLessThanOrEqualTo(8);
  }

  private static PlacementSimulation startCluster(int serversPerRegion, double load, int seed) {
    var cluster = new PlacementSimulation(serversPerRegion, 12 * serversPerRegion, seed);
    cluster.load = load;
    cluster.noise = 0.3;
    cluster.runForSeconds(30);
    cluster.resetCounters();
    return cluster;
  }
}
