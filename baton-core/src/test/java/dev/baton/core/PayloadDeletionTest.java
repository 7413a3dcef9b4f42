package dev.baton.core;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.Command;
import dev.baton.protocol.DeletePayloads;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.TerminateTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PayloadDeletionTest extends ShardFixture {
  private static final ByteString SECRET = ByteString.copyFromUtf8("passport-4711");
  private static final Command DELETION =
      Command.newBuilder()
          .setDeletePayloads(DeletePayloads.newBuilder().setTaskId(TASK_ID))
          .build();

  @Test
  void removesEveryPayloadAlsoInTheEntryThatFinishesTheTask() {
    StartTask.Builder start = buildStart(TASK_ID);
    start.getSpecificationBuilder().setInput(SECRET).putLabels("name", SECRET.toStringUtf8());
    executeCommand(Command.newBuilder().setStartTask(start));
    submitSignal("saved");
    settle();
    assertThat(countStoredSecrets()).isEqualTo(3);

    submitSignal("unsaved");
    shard.submitCommand(
        Command.newBuilder()
            .setTerminateTask(TerminateTask.newBuilder().setTaskId(TASK_ID))
            .build(),
        unused -> {});
    assertThat(deletePayloads()).isEqualTo(RESULT_CODE_OK);

    assertThat(countStoredSecrets()).isZero();
    assertThat(queryTask(TASK_ID).getCode()).isEqualTo(RESULT_CODE_TASK_NOT_FOUND);
    assertThat(deletePayloads()).isEqualTo(RESULT_CODE_DUPLICATE);
  }

  @Test
  void remembersTheIdForItsWholeRetention() {
    finishAndDeleteTask();

    assertThat(startTask(TASK_ID)).isEqualTo(RESULT_CODE_DUPLICATE);
    runFor(ID_RETENTION.minusMinutes(1));
    assertThat(startTask(TASK_ID)).isEqualTo(RESULT_CODE_DUPLICATE);
    runFor(Duration.ofMinutes(30));
    assertThat(startTask(TASK_ID)).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void refusesWhileTheTaskRunsOrAnEffectIsOpenOrConflicted() {
    RecordingGateway.Call call = startEffect(RecordingGateway.PLAIN);
    assertThat(deletePayloads()).isEqualTo(RESULT_CODE_INVALID_TASK_STATE);

    changeState(TASK_ID, 1, TASK_STATE_COMPLETED);
    assertThat(deletePayloads()).isEqualTo(RESULT_CODE_INVALID_TASK_STATE);

    executeCommand(buildResolution(OUTCOME_NOT_APPLIED));
    call.completeWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    assertThat(deletePayloads()).isEqualTo(RESULT_CODE_INVALID_TASK_STATE);
    assertThat(listEffects(true)).hasSize(1);
  }

  @Test
  void listsAConflictThatArrivesAfterTheDeletion() {
    RecordingGateway.Call call = startEffect(RecordingGateway.PLAIN);
    executeCommand(buildResolution(OUTCOME_NOT_APPLIED));
    changeState(TASK_ID, 1, TASK_STATE_COMPLETED);
    assertThat(deletePayloads()).isEqualTo(RESULT_CODE_OK);

    call.completeWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();

    assertThat(listEffects(true)).hasSize(1);
    assertThat(queryTask(TASK_ID).getCode()).isEqualTo(RESULT_CODE_TASK_NOT_FOUND);
  }

  @Test
  void replicaThatCatchesUpNeitherRequestsNorKeepsTheHistory() {
    byte[] cursor = HistoryCatalog.getEndCursor(store);
    finishAndDeleteTask();
    byte[] copiedKey = StateKeys.encodeEventKey(1, 0);
    store.write(
        store.getAppliedIndex(),
        List.of(new Mutation(Keyspace.HISTORY, copiedKey, SECRET.toByteArray())));

    List<HistoryCatalog.FinishedHistory> histories = new ArrayList<>();
    HistoryCatalog.scanFinishedHistories(
        store, cursor, (unused, history) -> histories.add(history));
    List<byte[]> expiredKeys = new ArrayList<>();
    HistoryCatalog.scanExpiredEvents(store, expiredKeys::add);

    assertThat(histories).isEmpty();
    assertThat(expiredKeys).containsExactly(copiedKey);
  }

  private void finishAndDeleteTask() {
    startTask(TASK_ID);
    changeState(TASK_ID, 0, TASK_STATE_COMPLETED);
    assertThat(deletePayloads()).isEqualTo(RESULT_CODE_OK);
    shard.saveState();
  }

  private ResultCode deletePayloads() {
    return executeCommand(DELETION.toBuilder());
  }

  private void submitSignal(String name) {
    var signal = SignalTask.newBuilder().setTaskId(TASK_ID).setName(name).setValue(SECRET);
    shard.submitCommand(Command.newBuilder().setSignalTask(signal).build(), unused -> {});
  }

  private long countStoredSecrets() {
    shard.saveState();
    List<byte[]> values = new ArrayList<>();
    for (Keyspace keyspace : Keyspace.values()) {
      store.scan(keyspace, new byte[0], new byte[] {-1}, (key, value) -> values.add(value));
    }
    return values.stream().filter(value -> Bytes.indexOf(value, SECRET.toByteArray()) >= 0).count();
  }
}
