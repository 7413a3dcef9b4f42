package dev.baton.core;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Command;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.UpdateTask;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each replica must end a cancelled task by the rules of the entry's format. */
class CancellationFormatTest extends ShardFixture {
  @ParameterizedTest
  @CsvSource({"3, TASK_STATE_COMPLETED", "4, TASK_STATE_COMPENSATING"})
  void appliesACompletionWithADroppedEffect(int formatVersion, TaskState expectedState) {
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ofHours(1)));
    cancelTask();
    var update =
        buildUpdate(TASK_ID, 1, buildEffect(RecordingGateway.PLAIN)).toBuilder()
            .setStateChange(StateChanged.newBuilder().setState(TASK_STATE_COMPLETED));
    LogEntry last = committedEntries.getLast();

    commitEntry(
        last.toBuilder()
            .setFormatVersion(formatVersion)
            .setSequence(last.getSequence() + 1)
            .clearCommands()
            .addCommands(
                Command.newBuilder().setUpdateTask(UpdateTask.newBuilder().setUpdate(update)))
            .build());

    assertThat(getSnapshot(TASK_ID).getSummary().getState()).isEqualTo(expectedState);
  }
}
