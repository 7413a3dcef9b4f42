package dev.baton.core.apply;

import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.ExpiryQueues;
import dev.baton.core.state.SearchIndex;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StateTransaction;
import dev.baton.core.state.StoredValues;
import dev.baton.core.state.Task;
import dev.baton.protocol.CommandResult;
<<<<<<< HEAD
import dev.baton.protocol.EffectSummary;
||||||| 866e7f8
=======
import dev.baton.protocol.DeletePayloads;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
import dev.baton.protocol.ExpireTasks;
import dev.baton.protocol.ShardRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Removes the history of finished tasks after their retention, and later their IDs. */
final class ExpiryApplier {
  private static final int MAX_TASKS_PER_COMMAND = 64;

  /** The IDs of one such interval share a record of their queue, and expire together. */
  private static final long ID_BATCH_MILLIS = 1_000;

  private record RememberedId(ByteString key, long queuedAtMillis) {}

  private final ShardState state;
  private final StateTransaction transaction;

  ExpiryApplier(ShardState state) {
    this.state = state;
    this.transaction = state.getTransaction();
  }

  /** Returns OK if more tasks may be due, and DUPLICATE otherwise. */
  CommandResult applyExpiry(ExpireTasks command) {
    ShardRecord.Builder record = state.editRecord();
    state.getOwnership().removeUnusedGroups(record.getLastTerm());

    // The IDs come first, so an ID outlasts the command that expires its history.
    Map<ByteString, byte[]> dueIds =
        takeDueTasks(StateKeys.ID_EXPIRY, record.getIdExpiryCursor(), getIdDelayMillis(command));
    dueIds.forEach(
        (queueKey, value) -> {
          record.setIdExpiryCursor(queueKey);
          StateKeys.decodeIdExpiry(queueKey, value)
              .forEach(key -> transaction.deleteValue(Keyspace.INDEX, key));
        });
    Map<ByteString, byte[]> dueHistories =
        takeDueTasks(
            StateKeys.HISTORY_EXPIRY,
            record.getHistoryExpiryCursor(),
            command.getHistoryRetentionMillis());
    List<RememberedId> rememberedIds = new ArrayList<>();
    dueHistories.forEach(
        (queueKey, taskId) -> {
          record.setHistoryExpiryCursor(queueKey);
<<<<<<< HEAD
          expireHistory(requireNonNull(state.getTasks().findTask(taskId)), queueKey);
        });
    // The history retention under which these keys were queued is unknown, so none is deducted.
    long remainingIdRetentionMillis =
        state.isFormat3()
            ? Math.max(0, command.getIdRetentionMillis() - command.getHistoryRetentionMillis())
            : command.getIdRetentionMillis();
    int idCount =
        expireIds(
                takeDueTasks(
                    StateKeys.ID_EXPIRY, record.getIdExpiryCursor(), remainingIdRetentionMillis),
                record::setIdExpiryCursor)
            + expireIds(
                takeDueTasks(
                    StateKeys.FINISH_TIME_ID_EXPIRY,
                    record.getFinishTimeIdExpiryCursor(),
                    command.getIdRetentionMillis()),
                record::setFinishTimeIdExpiryCursor);
    return Math.max(dueHistories.size(), idCount) >= MAX_TASKS_PER_COMMAND
||||||| 866e7f8
          expireHistory(requireNonNull(state.getTasks().findTask(taskId)));
        });

    long remainingIdRetentionMillis =
        Math.max(0, command.getIdRetentionMillis() - command.getHistoryRetentionMillis());
    Map<ByteString, String> dueIds =
        takeDueTasks(StateKeys.ID_EXPIRY, record.getIdExpiryCursor(), remainingIdRetentionMillis);
    dueIds.forEach(
        (queueKey, taskId) -> {
          record.setIdExpiryCursor(queueKey);
          transaction.deleteValue(Keyspace.INDEX, StateKeys.encodeArchiveKey(taskId));
        });
    return Math.max(dueHistories.size(), dueIds.size()) == MAX_TASKS_PER_COMMAND
=======
          expireHistory(new String(taskId, UTF_8), queueKey, rememberedIds);
        });
    Multimaps.index(rememberedIds, id -> id.queuedAtMillis() / ID_BATCH_MILLIS)
        .asMap()
        .values()
        .forEach(this::queueIds);
    if (!dueHistories.isEmpty()) {
      state.prefetchExpiries();
    }
    return Math.max(dueHistories.size(), dueIds.size()) == MAX_TASKS_PER_COMMAND
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
        ? CommandResults.OK
        : CommandResults.DUPLICATE;
  }

  /** Removes the head of a queue, and returns its values by key. */
  private Map<ByteString, byte[]> takeDueTasks(
      byte queue, ByteString cursor, long retentionMillis) {
    Map<ByteString, byte[]> records =
        ExpiryQueues.readDueRecords(
            transaction::scanIndex,
            queue,
            cursor,
            state.getTimeMillis() - retentionMillis,
            MAX_TASKS_PER_COMMAND);
    records.keySet().forEach(key -> transaction.deleteValue(Keyspace.INDEX, key.toByteArray()));
    return records;
  }

<<<<<<< HEAD
  /** Returns the number of removed IDs. */
  private int expireIds(Map<ByteString, String> dueIds, Consumer<ByteString> cursorSetter) {
    dueIds.forEach(
        (queueKey, taskId) -> {
          cursorSetter.accept(queueKey);
          transaction.deleteValue(Keyspace.INDEX, StateKeys.encodeArchiveKey(taskId));
          if (!state.isFormat3()) {
            deleteAttachments(StateKeys.decodeExpiryInstance(queueKey), (key, value) -> true);
          }
        });
    return dueIds.size();
  }

  private void expireHistory(Task task, ByteString queueKey) {
||||||| 866e7f8
  private void expireHistory(Task task) {
=======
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
    if (!task.getOpenSteps().isEmpty() || task.getProgress().getConflictCount() > 0) {
      return CommandResults.buildRejection(
          RESULT_CODE_INVALID_TASK_STATE,
          "Cannot delete the payloads of the task with id=%s while it has an open or conflicted effect.",
          task.getId());
    }
    removeHistory(task);
    transaction.putValue(
        Keyspace.INDEX, StateKeys.encodeDeletionKey(task.getInstance()), new byte[0]);
    return CommandResults.OK;
  }

  private void removeHistory(Task task) {
    transaction.deleteHistory(task);
    SearchIndex.removeTask(transaction, task);
    state.getAttachments().deleteAll(task);
    state.getTasks().expireTask(task);
  }

  private void expireHistory(String taskId, ByteString queueKey, List<RememberedId> rememberedIds) {
    long instance = StateKeys.decodeExpiryInstance(queueKey);
    Task task = requireNonNull(state.getTasks().findTask(taskId));
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    if (task.getProgress().getConflictCount() > 0) {
      state.getTasks().queueForExpiry(task, state.getTimeMillis());
      return;
    }
    if (task.isExpired()) {
      transaction.deleteValue(Keyspace.INDEX, StateKeys.encodeDeletionKey(instance));
    } else {
      removeHistory(task);
    }
<<<<<<< HEAD
    SearchIndex.removeTask(transaction, task);
    deleteAttachments(
        task.getInstance(), (key, value) -> state.isFormat3() || !mayBeContradicted(key, value));
    state.getTasks().expireTask(task);
    transaction.putValue(
        Keyspace.INDEX,
        state.isFormat3()
            ? StateKeys.encodeExpiryKey(
                StateKeys.ID_EXPIRY, state.getTimeMillis(), task.getInstance())
            : StateKeys.encodeExpiryKey(
                StateKeys.FINISH_TIME_ID_EXPIRY,
                StateKeys.decodeExpiryTimeMillis(queueKey),
                task.getInstance()),
        task.getId().getBytes(UTF_8));
  }

  /** Returns whether the attachment is an outcome for which a gateway may still report a result. */
  private static boolean mayBeContradicted(byte[] key, byte[] value) {
    if (!StateKeys.isSavedOutcomeKey(key)) {
      return false;
    }
    EffectSummary saved = StoredValues.parseValue(EffectSummary.parser(), value);
    return saved.getIsResolvedExternally()
        && saved.getAttemptCount() > 0
        && saved.getReason().isEmpty();
  }

  private void deleteAttachments(long instance, BiPredicate<byte[], byte[]> filter) {
    byte[] prefix = StateKeys.encodeAttachmentPrefix(instance);
    state
        .getStore()
        .scan(
            Keyspace.INDEX,
            prefix,
            StateKeys.computePrefixEnd(prefix),
            (key, value) -> {
              if (filter.test(key, value)) {
                transaction.deleteValue(Keyspace.INDEX, key);
              }
              return true;
            });
||||||| 866e7f8
    SearchIndex.removeTask(transaction, task);
    byte[] prefix = StateKeys.encodeAttachmentPrefix(task.getInstance());
    state
        .getStore()
        .scan(
            Keyspace.INDEX,
            prefix,
            StateKeys.computePrefixEnd(prefix),
            (key, value) -> {
              transaction.deleteValue(Keyspace.INDEX, key);
              return true;
            });
    state.getTasks().expireTask(task);
    transaction.putValue(
        Keyspace.INDEX,
        StateKeys.encodeExpiryKey(StateKeys.ID_EXPIRY, state.getTimeMillis(), task.getInstance()),
        task.getId().getBytes(UTF_8));
=======
    if (state.isApplyingFormat3()) {
      transaction.putValue(
          Keyspace.INDEX,
          StateKeys.encodeExpiryKey(StateKeys.ID_EXPIRY, state.getTimeMillis(), instance),
          taskId.getBytes(UTF_8));
      return;
    }
    rememberedIds.add(
        new RememberedId(
            ByteString.copyFrom(state.getTasks().rememberId(taskId, task.getHeader().getDigest())),
            StateKeys.decodeExpiryTime(queueKey)));
  }

  /** Queues {@code ids} under the latest of their times, so that none expires early. */
  private void queueIds(Collection<RememberedId> ids) {
    Mutation queueRecord =
        StateKeys.encodeIdExpiry(
            List.copyOf(ids).getLast().queuedAtMillis(),
            ids.stream().map(id -> id.key().toByteArray()).toList());
    byte[] key = queueRecord.key();
    transaction.putValue(Keyspace.INDEX, key, requireNonNull(queueRecord.value()));
    // The cursor may have passed this key: in its millisecond, or at a later key of format 3.
    if (Arrays.compareUnsigned(key, state.getRecord().getIdExpiryCursor().toByteArray()) <= 0) {
      state.editRecord().setIdExpiryCursor(ByteString.copyFrom(key, 0, 1 + Long.BYTES));
    }
  }

  /**
   * An ID is queued under the time at which its task finished, so its expiry does not depend on the
   * retention of histories. Format 3 queued it under the time at which the history expired.
   */
  private long getIdDelayMillis(ExpireTasks command) {
    return state.isApplyingFormat3()
        ? Math.max(0, command.getIdRetentionMillis() - command.getHistoryRetentionMillis())
        : command.getIdRetentionMillis();
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }
}
