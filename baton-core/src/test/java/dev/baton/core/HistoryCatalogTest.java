package dev.baton.core;

import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.core.state.HistoryCatalog.FinishedHistory;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Command;
import dev.baton.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryCatalogTest extends ShardFixture {
  @Test
  void separatesLiveFromFinishedHistories() {
    byte[] cursor = HistoryCatalog.getEndCursor(store);
    startTask("live");
    finishTask(TASK_ID);

    assertThat(HistoryCatalog.listLiveInstances(store)).containsExactly(1);
    assertThat(listFinishedHistories(cursor))
        .containsExactly(new FinishedHistory(TASK_ID, 2, 2, true));
    assertThat(listExpiredEventKeys()).isEmpty();
  }

  @Test
  void neverReportsATaskWithMissingEventsAsUnknown() {
    byte[] cursor = HistoryCatalog.getEndCursor(store);
    finishTask(TASK_ID);

    writeEvent(StateKeys.encodeEventKey(1, 1), null);

    assertThat(listFinishedHistories(cursor))
        .containsExactly(new FinishedHistory(TASK_ID, 1, 2, false));
    assertThat(queryTask(TASK_ID).getCode()).isEqualTo(RESULT_CODE_NO_QUORUM);
  }

  @Test
  void findsOnlyTheEventsOfExpiredTasks() {
    startTask("live");
    finishTask("expired");
    runFor(HISTORY_RETENTION.plusMinutes(1));
    finishTask(TASK_ID);
    byte[] expiredKey = StateKeys.encodeEventKey(2, 0);

    writeEvent(expiredKey, new byte[0]);
    writeEvent(StateKeys.encodeEventKey(4, 0), new byte[0]); // A task that is yet to start.

    assertThat(listExpiredEventKeys()).containsExactly(expiredKey);
  }

  @Test
  void findsFinishedTaskWhoseConflictWasAcknowledged() {
    RecordingGateway.Call call = startEffect(PLAIN);
    executeCommand(buildResolution(Outcome.OUTCOME_NOT_APPLIED));
    changeState(TASK_ID, 1, TASK_STATE_COMPLETED);
    assertThat(listConflictedInstances()).isEmpty();

    call.completeWith(AttemptStatus.ATTEMPT_STATUS_SUCCEEDED);
    settle();
    Command.Builder acknowledgement = buildResolution(Outcome.OUTCOME_UNSPECIFIED);
    acknowledgement.getResolveEffectBuilder().setAcknowledgeConflict(true);
    executeCommand(acknowledgement);

    assertThat(listConflictedInstances()).containsExactly(1L);
  }

  private List<Long> listConflictedInstances() {
    shard.saveState();
    return HistoryCatalog.listConflictedHistories(store).stream()
        .map(FinishedHistory::instance)
        .toList();
  }

  private void finishTask(String taskId) {
    startTask(taskId);
    changeState(taskId, 0, TASK_STATE_COMPLETED);
    shard.saveState();
  }

  private void writeEvent(byte[] key, byte[] value) {
    store.write(store.getAppliedIndex(), List.of(new Mutation(Keyspace.HISTORY, key, value)));
  }

  private List<FinishedHistory> listFinishedHistories(byte[] cursor) {
    List<FinishedHistory> histories = new ArrayList<>();
    HistoryCatalog.scanFinishedHistories(store, cursor, (key, history) -> histories.add(history));
    return histories;
  }

  private List<byte[]> listExpiredEventKeys() {
    List<byte[]> keys = new ArrayList<>();
    HistoryCatalog.scanExpiredEvents(store, keys::add);
    return keys;
  }
}
