package dev.baton.harness.check;

import static dev.baton.harness.check.HistoryBuilder.REGION_A;
import static dev.baton.harness.check.HistoryBuilder.REGION_B;
import static dev.baton.harness.workload.TaskPlan.StepKind.CALL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.harness.record.StatusSummary;
import dev.baton.harness.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A slow host exposes no call, so it excuses neither a listed effect nor a late successor. */
class SlowHostRulesTest {
  private final HistoryBuilder history = new HistoryBuilder();
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"NO_EXPOSURE", "CALL_DELAY"})
  void reportsListedCallThatWasOpenAtTheFault(FaultImpact impact) throws IOException {
    history.addFault(impact, "a", 5, 30);
    history.startTask(4, CALL).sendCall(0, 4.2, 6).listEffect(0, 7).readCompletedStatus(9);

    assertThat(history.findViolatedRules(directory)).containsExactly(Rule.ONLY_EXPOSED_LISTED);
  }

  @ParameterizedTest
  @EnumSource(names = {"NO_EXPOSURE", "CALL_DELAY"})
  void countsSuccessorOfOpenCallTowardTakeover(FaultImpact impact) throws IOException {
    history.addFault(impact, "a", 5, 30);
    history
        .startTask(4, CALL, CALL)
        .sendCall(0, 4.2, 6)
        .sendCall(1, 12, 13)
        .readCompletedStatus(14);

    assertThat(history.createReport(directory, Expectations.NONE).figures().takeoverSeconds())
        .isEqualTo(7);
  }

  @Test
  void countsStaleCallThatSlowLinkDelayed() throws IOException {
    history.addFault(FaultImpact.CALL_DELAY, "a", 5, 30);
    sendStaleCall();

    Report report = history.createReport(directory, Expectations.NONE);

    assertThat(report.failures()).isEmpty();
    assertThat(report.counts()).containsEntry(Findings.Counter.DELAYED_STALE_CALLS, 1);
  }

  @Test
  void reportsStaleCallOfHostWhoseCallsAreNotDelayed() throws IOException {
    history.addFault(FaultImpact.NO_EXPOSURE, "a", 5, 30);
    history.addFault(FaultImpact.CALL_DELAY, "c", 5, 30);
    sendStaleCall();

    assertThat(history.findViolatedRules(directory)).containsExactly(Rule.CURRENT_EPOCH);
  }

  private void sendStaleCall() {
    history
        .startTask(6, CALL)
        .setOwner(REGION_B, 2)
        .readStatus(6.5, StatusSummary.State.RUNNING)
        .setOwner(REGION_A, 1)
        .sendCall(0, 7.2, 8)
        .setOwner(REGION_B, 2)
        .readCompletedStatus(9);
  }
}
