package dev.baton.harness.report;

import static dev.baton.harness.check.HistoryBuilder.NON_DEDUPLICATING_PROVIDER;
import static dev.baton.harness.check.HistoryBuilder.REGION_B;
import static dev.baton.harness.workload.TaskPlan.StepKind.CALL;
import static dev.baton.harness.workload.TaskPlan.StepKind.PARALLEL_CALL;
import static dev.baton.harness.workload.TaskPlan.StepKind.SIGNAL;
import static dev.baton.harness.workload.TaskPlan.StepKind.SLEEP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.harness.check.Expectations;
import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.check.HistoryBuilder;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.record.ReplyCode;
import dev.baton.harness.record.StatusSummary;
import dev.baton.harness.record.StepStatus;
import dev.baton.harness.report.Figures.Exposure;
import dev.baton.harness.report.Figures.Latency;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExposedCallDelayTest {
  private final HistoryBuilder history = new HistoryBuilder();
  @TempDir Path directory;

  @BeforeEach
  void crashRegionA() {
    history.addFault(FaultImpact.SERVER_CRASH, "a", 10, 35);
  }

  @Test
  void countsFromTheEndOfACallThatOutlastsTheFault() throws IOException {
    exposeCall(history.startTask(9, CALL, CALL), 15, 16)
        .sendCall(1, 16.5, 17)
        .readCompletedStatus(19);

    assertDelays(1, 1500);
  }

  @Test
  void countsFromTheFaultIfTheCallHadEnded() throws IOException {
    exposeCall(history.startTask(9, CALL, CALL), 9.9, 12)
        .sendCall(1, 12.5, 13)
        .readCompletedStatus(19);

    assertDelays(1, 2500);
  }

  @Test
  void subtractsTheSleepBeforeTheNextCall() throws IOException {
    exposeCall(history.startTask(9, CALL, SLEEP, CALL), 11, 12)
        .sendCall(2, 15.2, 16)
        .readCompletedStatus(19);

    assertDelays(1, 1200);
  }

  @Test
  void countsFromTheSignalBeforeTheNextCall() throws IOException {
    exposeCall(history.startTask(9, CALL, SIGNAL, CALL), 11, 12)
        .sendWrite(WriteKind.SIGNAL, 1, 14.9, REGION_B, ReplyCode.OK)
        .sendCall(2, 15.3, 16)
        .readCompletedStatus(19);

    assertDelays(1, 300);
  }

  @Test
  void countsFromTheEndOfTheLastParallelCall() throws IOException {
    exposeCall(history.startTask(9, CALL, PARALLEL_CALL, CALL).sendCall(1, 9.2, 14), 11, 12)
        .listEffect(1, 11)
        .queryOutcome(1, 14.5)
        .sendCall(2, 14.6, 16)
        .readCompletedStatus(19);

    assertDelays(2, 600);
  }

  @Test
  void countsUntilTheFinalReadIfTheNextCallNeverArrives() throws IOException {
    history
        .startTask(9, CALL, CALL)
        .sendCall(0, 9.2, 11)
        .listEffect(0, 11)
        .readFinalStatus(
            18,
            StatusSummary.State.RUNNING,
            HistoryBuilder.createStep(0, StepStatus.State.UNRESOLVED));

    assertDelays(1, 7000);
  }

  @Test
  void leavesOutLastCallsAndCallsThatNeedAnOperator() throws IOException {
    exposeCall(history.startTask(9, CALL), 11, 12).readCompletedStatus(19);
    startUndeduplicatedTask()
        .listEffect(0, 11)
        .sendWrite(WriteKind.OPERATOR_DECISION, 0, 16, REGION_B, ReplyCode.OK)
        .setOwner(REGION_B, 2)
        .sendCall(1, 16.5, 17)
        .readFinalStatus(
            19,
            StatusSummary.State.COMPLETED,
            HistoryBuilder.createStep(0, StepStatus.State.NOT_APPLIED),
            HistoryBuilder.createStep(1, StepStatus.State.SUCCEEDED));

    Exposure exposure = computeExposure();

    assertThat(exposure.reconciledCount()).isOne();
    assertThat(exposure.operatorCount()).isOne();
    assertThat(exposure.callDelay().count()).isZero();
  }

  @Test
  void reportsProvidersWithDeduplicationSeparately() throws IOException {
    exposeCall(history.startTask(9, CALL, CALL), 11, 11.4)
        .sendCall(1, 11.5, 17)
        .readCompletedStatus(19);
    exposeCall(startUndeduplicatedTask(), 11, 11.8).sendCall(1, 11.9, 17).readCompletedStatus(19);

    Report report = history.createReport(directory, Expectations.NONE);
    report.writeJson(directory.resolve("report.json"));

    JsonNode exposure =
        new ObjectMapper()
            .readTree(directory.resolve("report.json").toFile())
            .at("/figures/transitions/0/exposure");
    assertThat(exposure.at("/call_delay/count").asInt()).isEqualTo(2);
    assertThat(exposure.at("/deduplicated_call_delay/count").asInt()).isOne();
    assertThat(report.formatText()).containsPattern("<fault> of a +2 +500/900 +500/500\n");
  }

  private HistoryBuilder.Task startUndeduplicatedTask() {
    return history
        .planTask(9, NON_DEDUPLICATING_PROVIDER, CALL, CALL)
        .sendStart(9, REGION_B, ReplyCode.OK);
  }

  /** Region a sends the task's first call, and region b finds its outcome. */
  private static HistoryBuilder.Task exposeCall(
      HistoryBuilder.Task task, double endSeconds, double querySeconds) {
    return task.sendCall(0, 9.2, endSeconds)
        .setOwner(REGION_B, 2)
        .listEffect(0, 11)
        .queryOutcome(0, querySeconds);
  }

  private void assertDelays(int expectedCount, double expectedMillis) throws IOException {
    Latency delay = computeExposure().callDelay();
    assertThat(delay.count()).isEqualTo(expectedCount);
    assertThat(delay.p50Millis()).isCloseTo(expectedMillis, withinPercentage(0.2));
    assertThat(delay.maxMillis()).isCloseTo(expectedMillis, withinPercentage(0.2));
  }

  private Exposure computeExposure() throws IOException {
    return history
        .createReport(directory, Expectations.NONE)
        .figures()
        .transitions()
        .getFirst()
        .exposure();
  }
}
