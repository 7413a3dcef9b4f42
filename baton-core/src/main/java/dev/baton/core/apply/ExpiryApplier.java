package dev.baton.core.apply;

import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.SearchIndex;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StateTransaction;
import dev.baton.core.state.StoredValues;
import dev.baton.core.state.Task;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.DeletePayloads;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.ExpireTasks;
import dev.baton.protocol.ShardRecord;
import dev.baton.protocol.TaskProgress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Removes the history of finished tasks after their retention, and later their IDs.
 *
 * <p>An ID is remembered as a hash. It keeps its archive key instead in formats 3 to 6, and if the
 * task has an outcome that a gateway may still contradict, which is removed with the ID.
 */
final class ExpiryApplier {
  static final int MAX_RECORDS_PER_QUEUE = 64;

  /** Each of these records has up to {@link #MAX_RECORDS_PER_QUEUE} IDs. */
  private static final int MAX_HASHED_ID_RECORD_COUNT = 8;

  /** The hashed IDs of one such interval share a record of their queue, and expire together. */
  private static final long ID_BATCH_MILLIS = 1_000;

  /** For how long after "not applied" a finished task stays live, at most the history retention. */
  private static final long LATE_SUCCESS_WAIT_MILLIS = 3_600_000;

  private record HashedId(ByteString key, long finishedAtMillis) {}

  private final ShardState state;
  private final StateTransaction transaction;

  ExpiryApplier(ShardState state) {
    this.state = state;
    this.transaction = state.getTransaction();
  }

  /** Returns OK if more tasks may be due, and DUPLICATE otherwise. */
  CommandResult applyExpiry(ExpireTasks command) {
    state.getOwnership().removeUnusedGroups(state.getRecord().getLastTerm());
    long waitMillis = Math.min(LATE_SUCCESS_WAIT_MILLIS, command.getHistoryRetentionMillis());
    for (Task task : state.getTasks().getTasksAwaitingLateSuccess()) {
      if (state.getTimeMillis() - task.getProgress().buildMessage().getDeclaredNotAppliedAtMillis()
          >= waitMillis) {
        state
            .getTasks()
            .editProgress(task)
            .editMessage(TaskProgress.Builder::clearDeclaredNotAppliedAtMillis);
      }
    }
    // The IDs come first, so an ID outlasts the command that expires its history.
    int idRecordCount = expireArchivedIds(command);
    int hashedIdRecordCount = expireHashedIds(command.getIdRetentionMillis());
    int historyCount = expireHistories(command.getHistoryRetentionMillis());
    return Math.max(historyCount, idRecordCount) >= MAX_RECORDS_PER_QUEUE
            || hashedIdRecordCount >= MAX_HASHED_ID_RECORD_COUNT
        ? CommandResults.OK
        : CommandResults.DUPLICATE;
  }

  /** The task stays in the history's queue, so that its ID expires at the usual time. */
  CommandResult applyDeletion(DeletePayloads command) {
    Task task = state.getTasks().findTask(command.getTaskId());
    if (task == null) {
      return CommandResults.rejectUnknownTask(command.getTaskId());
    }
    if (task.isExpired()) {
      return CommandResults.DUPLICATE;
    }
    if (!task.isFinished()) {
      return CommandResults.rejectTaskState("delete the payloads of", task);
    }
    List<Task> runs = listRetainedRuns(task);
    if (!task.getOpenSteps().isEmpty() || runs.stream().anyMatch(ExpiryApplier::hasConflict)) {
      return CommandResults.buildRejection(
          RESULT_CODE_INVALID_TASK_STATE,
          "Cannot delete the payloads of the task with id=%s while it has an open or conflicted effect.",
          task.getId());
    }
    if (task.isRetainedByParent()) {
      return CommandResults.buildRejection(
          RESULT_CODE_INVALID_TASK_STATE,
          "Cannot delete the payloads of the task with id=%s while its parent can compensate it.",
          task.getId());
    }
    if (task.awaitsLateSuccess()) {
      // This archives the task.
      state
          .getTasks()
          .editProgress(task)
          .editMessage(TaskProgress.Builder::clearDeclaredNotAppliedAtMillis);
      state.getTasks().finishCommand(state.getTimeMillis());
    }
    for (Task run : runs) {
      removeHistory(run);
      state.getTasks().expireTask(run);
      transaction.putValue(
          Keyspace.INDEX, StateKeys.encodeDeletionKey(run.getInstance()), new byte[0]);
    }
    return CommandResults.OK;
  }

  /** Returns {@code task} and its earlier runs. */
  private List<Task> listRetainedRuns(Task task) {
    List<Task> runs = new ArrayList<>();
    for (Task run = task; run != null; ) {
      runs.add(run);
      String runId = run.findPreviousRunId();
      run = runId == null ? null : state.getTasks().findRetainedTask(runId);
    }
    return runs;
  }

  /** Returns the number of records that it has removed from the queues. */
  private int expireArchivedIds(ExpireTasks command) {
    ShardRecord.Builder record = state.editRecord();
    long retentionMillis = command.getIdRetentionMillis();
    // The history retention under which format 3 queued an ID is unknown, so none is deducted.
    long remainingRetentionMillis =
        state.isFormat3()
            ? Math.max(0, retentionMillis - command.getHistoryRetentionMillis())
            : retentionMillis;
    return takeDueRecords(
            StateKeys.ID_EXPIRY,
            record.getIdExpiryCursor(),
            record::setIdExpiryCursor,
            remainingRetentionMillis,
            MAX_RECORDS_PER_QUEUE,
            this::expireArchivedId)
        + takeDueRecords(
            StateKeys.FINISH_TIME_ID_EXPIRY,
            record.getFinishTimeIdExpiryCursor(),
            record::setFinishTimeIdExpiryCursor,
            retentionMillis,
            MAX_RECORDS_PER_QUEUE,
            this::expireArchivedId);
  }

  /** Returns the number of records that it has removed from the queue. */
  private int expireHashedIds(long retentionMillis) {
    ShardRecord.Builder record = state.editRecord();
    return takeDueRecords(
        StateKeys.HASHED_ID_EXPIRY,
        record.getHashedIdExpiryCursor(),
        record::setHashedIdExpiryCursor,
        retentionMillis,
        MAX_HASHED_ID_RECORD_COUNT,
        (queueKey, value) -> deleteValues(StateKeys.decodeIdExpiry(queueKey, value)));
  }

  private void expireArchivedId(ByteString queueKey, byte[] taskId) {
    transaction.deleteValue(Keyspace.INDEX, StateKeys.encodeArchiveKey(new String(taskId, UTF_8)));
    if (!state.isFormat3()) {
      deleteValues(state.getAttachments().scanKeys(StateKeys.decodeExpiryInstance(queueKey)));
    }
  }

  /** Returns the number of records that it has removed from the queue. */
  private int expireHistories(long retentionMillis) {
    ShardRecord.Builder record = state.editRecord();
    List<HashedId> hashedIds = new ArrayList<>();
    int historyCount =
        takeDueRecords(
            StateKeys.HISTORY_EXPIRY,
            record.getHistoryExpiryCursor(),
            record::setHistoryExpiryCursor,
            retentionMillis,
            MAX_RECORDS_PER_QUEUE,
            (queueKey, taskId) -> expireHistory(new String(taskId, UTF_8), queueKey, hashedIds));
    Multimaps.index(hashedIds, id -> id.finishedAtMillis() / ID_BATCH_MILLIS)
        .asMap()
        .values()
        .forEach(this::queueHashedIds);
    if (historyCount > 0) {
      state.prefetchExpiries();
    }
    return historyCount;
  }

  /**
   * Removes the head of a queue, passes its records to {@code visitor}, and returns their count.
   */
  private int takeDueRecords(
      byte queue,
      ByteString cursor,
      Consumer<ByteString> cursorSetter,
      long retentionMillis,
      int maxRecordCount,
      BiConsumer<ByteString, byte[]> visitor) {
    Map<ByteString, byte[]> records = new LinkedHashMap<>();
    byte[] fromKey = StateKeys.computeResumeKey(new byte[] {queue}, cursor);
    byte[] toKey =
        StateKeys.encodeExpiryKey(queue, Math.max(0, state.getTimeMillis() - retentionMillis), 0);
    if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
      transaction.scanIndex(
          fromKey,
          toKey,
          (key, value) -> {
            records.put(ByteString.copyFrom(key), value);
            return records.size() < maxRecordCount;
          });
    }
    records.forEach(
        (key, value) -> {
          transaction.deleteValue(Keyspace.INDEX, key.toByteArray());
          cursorSetter.accept(key);
          visitor.accept(key, value);
        });
    return records.size();
  }

  private void expireHistory(String taskId, ByteString queueKey, List<HashedId> hashedIds) {
    Task task = requireNonNull(state.getTasks().findTask(taskId));
    if (hasConflict(task)) {
      state.getTasks().queueForExpiry(task, state.getTimeMillis());
      return;
    }
    long instance = StateKeys.decodeExpiryInstance(queueKey);
    boolean keepsOutcomes;
    if (task.isExpired()) {
      transaction.deleteValue(Keyspace.INDEX, StateKeys.encodeDeletionKey(instance));
      keepsOutcomes = !state.getAttachments().scanKeys(instance).isEmpty();
    } else {
      keepsOutcomes = removeHistory(task);
    }
    long finishedAtMillis = StateKeys.decodeExpiryTimeMillis(queueKey);
    if (keepsOutcomes || state.isBeforeFormat7()) {
      if (!task.isExpired()) {
        state.getTasks().expireTask(task);
      }
      transaction.putValue(
          Keyspace.INDEX,
          state.isFormat3()
              ? StateKeys.encodeExpiryKey(StateKeys.ID_EXPIRY, state.getTimeMillis(), instance)
              : StateKeys.encodeExpiryKey(
                  StateKeys.FINISH_TIME_ID_EXPIRY, finishedAtMillis, instance),
          taskId.getBytes(UTF_8));
    } else {
      byte[] key = state.getTasks().rememberId(taskId, task.getDigest());
      hashedIds.add(new HashedId(ByteString.copyFrom(key), finishedAtMillis));
    }
  }

  private static boolean hasConflict(Task task) {
    return task.getProgress().findField(TaskProgress.CONFLICT_COUNT_FIELD_NUMBER).getInt() > 0;
  }

  /** Returns whether the task keeps an outcome that a gateway may still contradict. */
  private boolean removeHistory(Task task) {
    transaction.deleteHistory(task);
    SearchIndex.removeTask(transaction, task);
    boolean keepsOutcomes = false;
    for (byte[] key : state.getAttachments().listKeys(task)) {
      if (!state.isFormat3() && mayBeContradicted(key)) {
        keepsOutcomes = true;
      } else {
        state.getAttachments().expireValue(task, key);
      }
    }
    return keepsOutcomes;
  }

  /** Returns whether the attachment is an outcome for which a gateway may still report a result. */
  private boolean mayBeContradicted(byte[] key) {
    if (!StateKeys.isSavedOutcomeKey(key)) {
      return false;
    }
    EffectSummary saved =
        StoredValues.parseValue(
            EffectSummary.parser(), requireNonNull(transaction.getIndexValue(key)));
    return (saved.getIsResolvedExternally() || saved.hasResentAfterAttempt())
        && saved.getAttemptCount() > 0
        && saved.getReason().isEmpty();
  }

  /** Queues {@code ids} under the latest of their times, so that none expires early. */
  private void queueHashedIds(Collection<HashedId> ids) {
    Mutation queueRecord =
        StateKeys.encodeIdExpiry(
            List.copyOf(ids).getLast().finishedAtMillis(),
            ids.stream().map(id -> id.key().toByteArray()).toList());
    byte[] key = queueRecord.key();
    transaction.putValue(Keyspace.INDEX, key, requireNonNull(queueRecord.value()));
    // The keys of one millisecond are ordered by hash, so the cursor may have passed this one.
    ShardRecord.Builder record = state.editRecord();
    if (Arrays.compareUnsigned(key, record.getHashedIdExpiryCursor().toByteArray()) <= 0) {
      record.setHashedIdExpiryCursor(ByteString.copyFrom(key, 0, 1 + Long.BYTES));
    }
  }

  private void deleteValues(List<byte[]> keys) {
    keys.forEach(key -> transaction.deleteValue(Keyspace.INDEX, key));
  }
}
