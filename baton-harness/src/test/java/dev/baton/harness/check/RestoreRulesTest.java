package dev.baton.harness.check;

import static dev.baton.harness.check.HistoryBuilder.createStep;
import static dev.baton.harness.record.StatusSummary.State.COMPLETED;
import static dev.baton.harness.record.StatusSummary.State.NOT_FOUND;
import static dev.baton.harness.record.StatusSummary.State.RUNNING;
import static dev.baton.harness.workload.TaskPlan.StepKind.CALL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.harness.record.StepStatus;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The backup starts at 5 s, the disks are lost at 10 s, and the restore starts at 12 s. */
class RestoreRulesTest {
  private final HistoryBuilder history = new HistoryBuilder();
  @TempDir Path directory;

  @BeforeEach
  void addFaults() {
    history.addFault(FaultImpact.BACKUP, "a", 5, 6);
    history.addFault(FaultImpact.RESTORE, "a", 10, 12);
  }

  @Test
  void permitsLossOfWritesAfterTheBackup() throws IOException {
    history.startTask(7, CALL).sendCall(0, 7.2, 8).readFinalStatus(14, NOT_FOUND);
    history
        .startTask(1, CALL)
        .sendCall(0, 7, 8)
        .readStatus(9, COMPLETED, createStep(0, StepStatus.State.SUCCEEDED))
        .readStatus(13, RUNNING, createStep(0, StepStatus.State.UNRESOLVED))
        .readCompletedStatus(15);

    assertThat(history.findViolatedRules(directory)).isEmpty();
  }

  @Test
  void reportsLossOfTaskFromBeforeTheBackup() throws IOException {
    history.startTask(1, CALL).readFinalStatus(14, NOT_FOUND);

    assertThat(history.findViolatedRules(directory))
        .contains(Rule.START_KEPT, Rule.RESTORED_TASK_COMPLETES);
  }

  @Test
  void reportsCallThatIsRepeatedAfterTheRestore() throws IOException {
    history.startTask(1, CALL).sendCall(0, 7, 8).sendCall(0, 13, 14).readCompletedStatus(15);

    assertThat(history.findViolatedRules(directory)).containsExactly(Rule.APPLIED_ONCE);
  }

  @Test
  void reportsTaskThatStaysHeld() throws IOException {
    history
        .startTask(1, CALL)
        .readFinalStatus(30, RUNNING, createStep(0, StepStatus.State.UNRESOLVED));

    assertThat(history.findViolatedRules(directory)).contains(Rule.RESTORED_TASK_COMPLETES);
  }
}
