package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.ServerLoad;
import dev.baton.server.membership.InitialMembership;
import dev.baton.server.membership.Placement;
import dev.baton.server.membership.TestNodes;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Seven servers with 8 cores: three in region a, three in region b, and one in region c. */
class CapacityTrackerTest {
  private final CapacityTracker tracker = new CapacityTracker();
  private final Map<String, Integer> millicoresByName = new HashMap<>();
  private Placement placement =
      new Placement(InitialMembership.createProposal(TestNodes.createNodes(3, 3, 1), 63));

  /** With 21 replicas and 9 leaders, a server of region a or b uses 61% of its CPU. */
  private int shardMicrocores = 125_000;

  private boolean isRegionCReady = true;
  private long nowNanos;

  @Test
  void lowersShareOfSaturatedServerAfterTenMinutesAndRestoresItAfterAnHour() {
    millicoresByName.put("a2", 4_000);
    runForMinutes(10);
    assertThat(placement.getCapacityPercent("a2")).isEqualTo(100);
    runForMinutes(1);
    assertThat(placement.getCapacityPercent("a2")).isEqualTo(50);

    millicoresByName.clear();
    runForMinutes(60);
    assertThat(placement.getCapacityPercent("a2")).isEqualTo(50);
    runForMinutes(1);
    assertThat(placement.getCapacityPercent("a2")).isEqualTo(100);
  }

  @Test
  void keepsShareOfSmallServerThatHasSpareCpu() {
    shardMicrocores = 20_000;
    millicoresByName.put("a2", 4_000);

    assertSharesStayUnchangedForMinutes(120);
  }

  @Test
  void keepsSharesInOverloadAndOfOnlyServerOfRegion() {
    shardMicrocores = 300_000;
    millicoresByName.put("c1", 2_000);

    assertSharesStayUnchangedForMinutes(120);
  }

  @Test
  void keepsSharesForShortLossesOfCpuAndDuringOutage() {
    for (int lossCount = 0; lossCount < 5; lossCount++) {
      millicoresByName.put("a2", 2_000);
      assertSharesStayUnchangedForMinutes(8);
      millicoresByName.clear();
      assertSharesStayUnchangedForMinutes(1);
    }

    millicoresByName.put("a2", 2_000);
    isRegionCReady = false;
    assertSharesStayUnchangedForMinutes(120);
  }

  private void assertSharesStayUnchangedForMinutes(int minutes) {
    Placement initial = placement;
    runForMinutes(minutes);
    assertThat(placement).isEqualTo(initial);
  }

  private void runForMinutes(int minutes) {
    for (int minute = 0; minute < minutes; minute++) {
      Map<String, Integer> shares =
          tracker.selectShares(new ClusterSnapshot(placement, this::createStatus), nowNanos);
      placement = new Placement(CapacityTracker.applyShares(placement.membership(), shares));
      nowNanos += MINUTES.toNanos(1);
    }
  }

  private NodeStatus createStatus(String name) {
    return NodeStatus.newBuilder()
        .setReady(isRegionCReady || !name.equals("c1"))
        .setShardMicrocores(shardMicrocores)
        .setLoad(
            ServerLoad.newBuilder()
                .setCpuAvailableMillicores(millicoresByName.getOrDefault(name, 8_000)))
        .build();
  }
}
