package dev.baton.core;

import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.WaitWithdrawal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests the queued signals that a worker receives before the commit of their waits. */
class QueuedSignalTest extends ShardFixture {
  private ExecutionId firstExecution;

  @BeforeEach
  void startSignalledTask() {
    startTask(TASK_ID);
    firstExecution = worker.getExecution(TASK_ID);
  }

  @Test
  void consumesAllQueuedSignalsInOrderWithOneCommit() {
    List<String> values = IntStream.range(0, 300).mapToObj(String::valueOf).toList();
    values.forEach(value -> sendSignal(value, value));
    int entryCount = committedEntries.size();

    for (int index = 0; index < values.size(); index++) {
      submitWait(index);
      assertThat(listSpeculativeValues()).hasSize(index + 1);
    }
    settle();

    assertThat(listSpeculativeValues()).isEqualTo(values);
    assertThat(listSavedValues()).isEqualTo(values);
    assertThat(committedEntries).hasSize(entryCount + 1);
    assertThat(worker.getExecution(TASK_ID)).isEqualTo(firstExecution);
  }

  @Test
  void replaysATaskWhoseWaitConsumesASignalBeforeItsWithdrawal() {
    scheduleStep(TASK_ID, 0, buildSignalWait("wait-0"));
    sendSignal("a", "1");

    submitUpdate(
        buildUpdate(TASK_ID, 1, buildSignalWait("wait-1")).toBuilder()
            .addWithdrawnWaits(WaitWithdrawal.newBuilder().setStepIndex(0))
            .build());
    settle();

    assertThat(listSavedValues()).containsExactly("1");
    assertThat(worker.getExecution(TASK_ID)).isNotEqualTo(firstExecution);
  }

  @Test
  void showsNoSignalToAWaitBeyondTheQueue() {
    sendSignal("a", "1");

    submitWait(0);
    submitWait(1);
    settle();
    sendSignal("b", "2");

    assertThat(listSpeculativeValues()).containsExactly("1");
    assertThat(listSavedValues()).containsExactly("1", "2");
    assertThat(worker.getExecution(TASK_ID)).isEqualTo(firstExecution);
  }

  @Test
  void rejectsTheStepsThatFollowASignalWhoseWaitIsCancelled() {
    sendSignal("a", "1");
    sendSignal("b", "2");
    scheduleStep(TASK_ID, 0, buildSignalWait("wait-0"));
    shard.submitCommand(
        Command.newBuilder().setCancelTask(CancelTask.newBuilder().setTaskId(TASK_ID)).build(),
        result -> {});

    submitWait(1);
    submitUpdate(
        buildUpdate(TASK_ID, 2, buildEffect(RecordingGateway.PLAIN).setUninterruptible(true)));
    settle();

    assertThat(listSpeculativeValues()).containsExactly("1", "2");
    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED, OUTCOME_NOT_APPLIED);
    assertThat(gateway.calls).isEmpty();
    assertThat(worker.getExecution(TASK_ID).getGeneration())
        .isGreaterThan(firstExecution.getGeneration());
  }

  @Test
  void keepsAShownSignalQueuedIfItsWaitIsNeverCommitted() {
    sendSignal("a", "1");
    submitWait(0);

    takeOver();
    scheduleStep(TASK_ID, 0, buildSignalWait("wait-0"));

    assertThat(listSavedValues()).containsExactly("1");
  }

  private void submitWait(int stepIndex) {
    submitUpdate(buildUpdate(TASK_ID, stepIndex, buildSignalWait("wait-" + stepIndex)));
  }

  private List<String> listSpeculativeValues() {
    return worker.notifications.stream()
        .filter(TaskNotification::hasSpeculative)
        .map(notification -> notification.getSpeculative().getResult().getValue().toStringUtf8())
        .toList();
  }

  private List<String> listSavedValues() {
    return getResults(TASK_ID).stream().map(result -> result.getValue().toStringUtf8()).toList();
  }
}
