package dev.baton.core.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.SearchIndex;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StateTransaction;
import dev.baton.core.state.StoredValues;
import dev.baton.core.state.Task;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.ExpireTasks;
import dev.baton.protocol.ShardRecord;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Removes the history of finished tasks after their retention, and later their IDs. */
final class ExpiryApplier {
  private static final int MAX_TASKS_PER_COMMAND = 64;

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

    Map<ByteString, String> dueHistories =
        takeDueTasks(
            StateKeys.HISTORY_EXPIRY,
            record.getHistoryExpiryCursor(),
            command.getHistoryRetentionMillis());
    dueHistories.forEach(
        (queueKey, taskId) -> {
          record.setHistoryExpiryCursor(queueKey);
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
        ? CommandResults.OK
        : CommandResults.DUPLICATE;
  }

  /**
   * Removes the head of a queue, and returns its task IDs by key. The scan ends before the current
   * time, so it cannot miss a key that the current entry has added.
   */
  private Map<ByteString, String> takeDueTasks(
      byte queue, ByteString cursor, long retentionMillis) {
    Map<ByteString, String> taskIds = new LinkedHashMap<>();
    byte[] fromKey = StateKeys.computeResumeKey(new byte[] {queue}, cursor);
    byte[] toKey =
        StateKeys.encodeExpiryKey(queue, Math.max(0, state.getTimeMillis() - retentionMillis), 0);
    if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
      state
          .getStore()
          .scan(
              Keyspace.INDEX,
              fromKey,
              toKey,
              (key, value) -> {
                transaction.deleteValue(Keyspace.INDEX, key);
                taskIds.put(ByteString.copyFrom(key), new String(value, UTF_8));
                return taskIds.size() < MAX_TASKS_PER_COMMAND;
              });
    }
    return taskIds;
  }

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
    if (task.getProgress().getConflictCount() > 0) {
      state.getTasks().queueForExpiry(task, state.getTimeMillis());
      return;
    }
    for (int sequence = 0; sequence < task.getProgress().getEventCount(); sequence++) {
      transaction.deleteValue(
          Keyspace.HISTORY, StateKeys.encodeEventKey(task.getInstance(), sequence));
    }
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
  }
}
