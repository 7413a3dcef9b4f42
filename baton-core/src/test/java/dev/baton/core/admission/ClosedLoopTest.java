package dev.baton.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.admission.ClusterModel.Figures;
import dev.baton.core.admission.ClusterModel.Traffic;
import dev.baton.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The overload targets, in the {@link ClusterModel}. */
final class ClosedLoopTest {
  private final ClusterModel model = new ClusterModel();

  @Test
  void refusesNothingOfBaseLoadOnThreeRegionsOrOnTwo() {
    assertThat(model.runPhase(Traffic.BASE, 120).lastRefusalSeconds()).isZero();

    model.multiplyCapacity(0.8);
    assertThat(model.runPhase(Traffic.BASE, 120).lastRefusalSeconds()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"3, 1, 0", "14, 1, 0", "1, 14, 0", "1, 1, 6000", "5, 5, 3000"})
  void keepsTheCpuBusyAndTheUsualWorkOfEveryClassUnderSurge(
      double startMultiple, double readMultiple, double signalsPerSecond) {
    Figures surge =
        model.runPhase(new Traffic(startMultiple, readMultiple, signalsPerSecond, 0), 45);

    assertThat(surge.cpuRatio()).isGreaterThan(0.95);
    assertThat(surge.callMultiple()).isGreaterThan(startMultiple > 5 ? 1.15 : 0.95);
    assertThat(surge.startMultiple()).isGreaterThan(0.95);
    assertThat(surge.readMultiple()).isGreaterThan(0.8);
    assertThat(surge.p99DelayMillis()).isLessThan(700);
    assertThat(model.runPhase(Traffic.BASE, 60).lastRefusalSeconds()).isLessThan(10);
  }

  @Test
  void keepsRunningTasksPromptWhenRegionFailsAfterLongSurge() {
    model.runPhase(new Traffic(3, 1, 0, 0), 300);
    model.multiplyCapacity(0.75);

    Figures outage = model.runPhase(new Traffic(3, 1, 0, 0), 120);

    assertThat(outage.p99DelayMillis()).isLessThan(1_000);
    assertThat(outage.callMultiple()).isGreaterThan(0.9);
  }

  @Test
  void servesReadsAndShortensTheQueueWhileRunningTasksExceedTheCapacity() {
    model.multiplyCapacity(0.6);
    model.runPhase(Traffic.BASE, 20);

    Figures overload = model.runPhase(Traffic.BASE, 120);

    assertThat(overload.cpuRatio()).isGreaterThan(0.95);
    assertThat(overload.readMultiple()).isGreaterThan(0.95);
    assertThat(overload.p99DelayMillis()).isLessThan(300);
    model.multiplyCapacity(1 / 0.6);
    assertThat(model.runPhase(Traffic.BASE, 30).lastRefusalSeconds()).isLessThan(10);
  }

  @Test
  @ExpectedFailure("T-deep-overload")
  void keepsTheQueueShorterThanARequestTimeoutWhileRunningTasksFarExceedTheCapacity() {
    model.multiplyCapacity(0.4);
    model.runPhase(Traffic.BASE, 20);

    assertThat(model.runPhase(Traffic.BASE, 60).p99DelayMillis()).isLessThan(1_750);
  }

  @Test
  void limitsTasksThatFirstSleepByTheirLaterCalls() {
    assertThat(model.runPhase(new Traffic(10, 1, 0, 60_000), 45).startMultiple()).isLessThan(4);

    assertThat(model.runPhase(Traffic.BASE, 120).p99DelayMillis()).isLessThan(1_500);
  }
}
