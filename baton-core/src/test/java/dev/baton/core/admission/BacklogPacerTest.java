package dev.baton.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.EvictingQueue;
import dev.baton.protocol.ServerLoad;
import dev.baton.protocol.StageDelay;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Queue;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs a {@link BacklogPacer} in front of a fluid model of a server: one queue with a fixed
 * capacity. A release costs half a call at once, and the rest when the provider replies. A reply
 * can lead to further calls that nothing paces.
 */
final class BacklogPacerTest {
  private static final double TICK_SECONDS = 0.01;
  private static final double CAPACITY_PER_SECOND = 3_000;

  private final BacklogPacer pacer = new BacklogPacer(0);
  private double foregroundPerSecond = 0.2 * CAPACITY_PER_SECOND;
  private double latencySeconds = 1;
  private double nextCallProbability;

  /** The CPU that is in use when the bottleneck, such as one thread, is saturated. */
  private double saturatedCpuRatio = 1;

  private final Queue<Double> delaysSeconds = EvictingQueue.create(100);
  private final AdmissionController controller = new AdmissionController();

  /** Whether the modelled server only applies the calls that an idle leader releases. */
  private boolean isFollower;

  private long nowNanos;
  private double openCallCount;
  private double queuedWork;
  private double cpuRatio;
  private double maxDelaySeconds;
  private double completedWork;

  @ParameterizedTest
  @CsvSource({
    // usual share, foreground share, latency, next call probability, CPU at saturation
    "0.5, 0.2, 1, 0, 1",
    "0.5, 0.2, 1, 0, 0.2",
    "0.5, 0.2, 10, 0, 1",
    "0.05, 0.7, 1, 0.2, 1",
    "0, 0.7, 1, 0.7, 1",
    "0, 0.1, 1, 0.7, 1",
    "0, 0.1, 0.1, 0.7, 0.2"
  })
  void fillsTheCapacityWithinADelayOfOneSecond(
      double usualShare, double foregroundShare, double latency, double probability, double cpu) {
    foregroundPerSecond = foregroundShare * CAPACITY_PER_SECOND;
    latencySeconds = latency;
    nextCallProbability = probability;
    saturatedCpuRatio = cpu;
    runUsualLoad(usualShare * CAPACITY_PER_SECOND);
    runBacklog(120, second -> false);

    runBacklog(15, second -> true);
    double utilization = runBacklog(60, second -> true);

    assertThat(utilization).isGreaterThan(0.9);
    assertThat(maxDelaySeconds).isLessThan(1);
  }

  @Test
  void followsAFollowerThatIsSlowerThanTheLeader() {
    isFollower = true;
    runUsualLoad(0.5 * CAPACITY_PER_SECOND);

    double utilization = runBacklog(60, second -> true);

    assertThat(utilization).isGreaterThan(0.9);
    assertThat(maxDelaySeconds).isLessThan(1);
  }

  @Test
  void savesUpNoRateWhileAProviderFlaps() {
    runUsualLoad(0.5 * CAPACITY_PER_SECOND);

    double utilization = runBacklog(120, second -> second % 10 >= 5);

    assertThat(utilization).isGreaterThan(0.5);
    assertThat(maxDelaySeconds).isLessThan(1);
  }

  @Test
  void resumesAtTheUsualRateAfterAnOutage() {
    runUsualLoad(0.5 * CAPACITY_PER_SECOND);
    runBacklog(600, second -> false);

    assertThat(runBacklog(1, second -> true)).isBetween(0.5, 1.0);
  }

  private void runUsualLoad(double callsPerSecond) {
    double dueCount = 0;
    for (int tick = 0; tick < 60 / TICK_SECONDS; tick++) {
      updateLimit(/* hasBacklog= */ false);
      int releasedCount = 0;
      for (dueCount += callsPerSecond * TICK_SECONDS; dueCount >= 1; dueCount--) {
        pacer.recordRelease();
        releasedCount++;
      }
      serveWork(releasedCount);
    }
  }

  /** Returns the used fraction of the capacity. */
  private double runBacklog(int secondCount, IntPredicate isProviderUp) {
    completedWork = 0;
    for (int tick = 0; tick < secondCount / TICK_SECONDS; tick++) {
      updateLimit(/* hasBacklog= */ true);
      int releasedCount = 0;
      while (isProviderUp.test((int) (tick * TICK_SECONDS)) && pacer.canRelease()) {
        pacer.recordRelease();
        releasedCount++;
      }
      serveWork(releasedCount);
    }
    return completedWork / secondCount / CAPACITY_PER_SECOND;
  }

  private void updateLimit(boolean hasBacklog) {
    nowNanos += (long) (TICK_SECONDS * 1e9);
    DoubleSummaryStatistics lastSecond =
        delaysSeconds.stream().mapToDouble(delay -> 1_000 * delay).summaryStatistics();
    double standingSeconds = delaysSeconds.stream().skip(75).reduce(Math::min).orElse(0.0);
    ServerLoad load =
        ServerLoad.newBuilder()
            .setCpuUsedMillicores((int) (1_000 * cpuRatio))
            .setCpuAvailableMillicores(1_000)
            .setShardThreads(
                StageDelay.newBuilder()
                    .setStandingMillis((int) (1_000 * standingSeconds))
                    .setMeanMillis((int) lastSecond.getAverage()))
            .build();
    controller.setPeerLoads(isFollower ? List.of(load) : List.of(), /* peerCount= */ 1);
    controller.updateLoad(isFollower ? ServerLoad.getDefaultInstance() : load, nowNanos);
    pacer.updateLimit(controller.getAllowance(), hasBacklog, nowNanos);
  }

  private void serveWork(int releasedCount) {
    double replyCount = openCallCount * TICK_SECONDS / latencySeconds;
    double sentCount = releasedCount + nextCallProbability * replyCount;
    openCallCount += sentCount - replyCount;
    queuedWork += foregroundPerSecond * TICK_SECONDS + (sentCount + replyCount) / 2;
    double servedWork = Math.min(queuedWork, CAPACITY_PER_SECOND * TICK_SECONDS);
    queuedWork -= servedWork;
    completedWork += servedWork;
    cpuRatio += saturatedCpuRatio * servedWork / CAPACITY_PER_SECOND - cpuRatio * TICK_SECONDS;
    delaysSeconds.add(queuedWork / CAPACITY_PER_SECOND);
    maxDelaySeconds = Math.max(maxDelaySeconds, queuedWork / CAPACITY_PER_SECOND);
  }
}
