package dev.baton.core.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.protocol.QueuedSignal;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.TaskProgress;
import dev.baton.protocol.UpdateRecord;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The signal and effect records of tasks, which expire with their histories. A task's progress
 * lists its first few records and signals, so most signals and expiries need no read of the store.
 */
public final class AttachmentTable {
  private static final int KEY_SUFFIX_BYTES = 1 + Integer.BYTES;
  private static final int SIGNAL_ID_HASH_BYTES = 12;
  private static final int SIGNAL_HASH_BYTES = SIGNAL_ID_HASH_BYTES + Long.BYTES;

  /** Bounds each of the two lists, which are on the heap and in every save of the task. */
  private static final int MAX_LIST_BYTES = 160;

  private static final byte[] RECEIPT_MARKER = {1};

  /** The relation of a signal to the saved one with the same name and ID. */
  public enum SignalMatch {
    ABSENT,
    SAME_VALUE,
    OTHER_VALUE
  }

  private final StateTransaction transaction;
  private final TaskTable tasks;

  AttachmentTable(StateTransaction transaction, TaskTable tasks) {
    this.transaction = transaction;
    this.tasks = tasks;
  }

  /** {@code key} must be that of a numbered record, which excludes the digest of a signal. */
  public void putValue(Task task, byte[] key, byte[] value) {
    transaction.putValue(Keyspace.INDEX, key, value);
    ByteString suffixes = findSuffixes(task);
    ByteString suffix = getSuffix(key);
    if (suffixes != null && suffixes.size() >= MAX_LIST_BYTES) {
      clearSuffixes(task);
    } else if (suffixes != null && findElement(suffixes, KEY_SUFFIX_BYTES, suffix) < 0) {
      putList(task, TaskProgress.ATTACHMENT_KEY_SUFFIXES_FIELD_NUMBER, suffixes.concat(suffix));
    }
  }

  public void deleteValue(Task task, byte[] key) {
    transaction.deleteValue(Keyspace.INDEX, key);
    ByteString suffixes = requireNonNullElse(findSuffixes(task), ByteString.EMPTY);
    int offset = findElement(suffixes, KEY_SUFFIX_BYTES, getSuffix(key));
    if (offset >= 0) {
      putList(
          task,
          TaskProgress.ATTACHMENT_KEY_SUFFIXES_FIELD_NUMBER,
          suffixes.substring(0, offset).concat(suffixes.substring(offset + KEY_SUFFIX_BYTES)));
    }
  }

  /** Returns the keys of the records of a task that has not expired. */
  public List<byte[]> listKeys(Task task) {
    ByteString suffixes = findSuffixes(task);
    if (suffixes == null) {
      return scanKeys(task.getInstance());
    }
    byte[] prefix = StateKeys.encodeAttachmentPrefix(task.getInstance());
    List<byte[]> keys = new ArrayList<>();
    for (int offset = 0; offset < suffixes.size(); offset += KEY_SUFFIX_BYTES) {
      keys.add(
          Bytes.concat(
              prefix, suffixes.substring(offset, offset + KEY_SUFFIX_BYTES).toByteArray()));
    }
    return keys;
  }

  /** Returns false if the task's own list shows that it has no record. */
  static boolean mayHaveRecords(Task task) {
    ByteString suffixes = findSuffixes(task);
    return suffixes == null || !suffixes.isEmpty();
  }

  /** Like {@link #listKeys}, but always reads the store. The task may have expired. */
  public List<byte[]> scanKeys(long instance) {
    byte[] prefix = StateKeys.encodeAttachmentPrefix(instance);
    List<byte[]> keys = new ArrayList<>();
    transaction.scanIndex(
        prefix, StateKeys.computePrefixEnd(prefix), (key, value) -> keys.add(key));
    return keys;
  }

  public ByteString readSignalValue(Task task, QueuedSignal signal) {
    byte[] key = StateKeys.encodeSignalValueKey(task.getInstance(), signal.getSequence());
    return ByteString.copyFrom(requireNonNull(transaction.getIndexValue(key)));
  }

  public SignalMatch matchSignal(Task task, SignalTask signal) {
    byte[] key = encodeSignalKey(task, signal);
    ByteString hashes = getSignalHashes(task);
    int offset = hashes.isEmpty() ? -1 : findElement(hashes, SIGNAL_HASH_BYTES, hashSignalId(key));
    if (offset >= 0) {
      return hashes.substring(offset + SIGNAL_ID_HASH_BYTES).startsWith(hashDigest(signal))
          ? SignalMatch.SAME_VALUE
          : SignalMatch.OTHER_VALUE;
    }
    byte[] digest =
        findSuffixes(task) != null ? null : prepareReceiptRead(task, key, this::readNow).get();
    if (digest == null) {
      return SignalMatch.ABSENT;
    }
    return Arrays.equals(digest, signal.getDigest().toByteArray())
        ? SignalMatch.SAME_VALUE
        : SignalMatch.OTHER_VALUE;
  }

  /** Remembers a signal for which {@link #matchSignal} has returned {@link SignalMatch#ABSENT}. */
  public void addSignal(Task task, SignalTask signal) {
    byte[] key = encodeSignalKey(task, signal);
    ByteString hashes = getSignalHashes(task);
    if (findSuffixes(task) != null && hashes.size() < MAX_LIST_BYTES) {
      putList(
          task,
          TaskProgress.SIGNAL_HASHES_FIELD_NUMBER,
          hashes.concat(hashSignalId(key).concat(hashDigest(signal))));
    } else {
      clearSuffixes(task);
      putReceipt(task, key, signal.getDigest().toByteArray());
    }
  }

  public @Nullable UpdateRecord findUpdate(Task task, String name, String updateId) {
    return prepareUpdateRead(task, name, updateId, this::readNow).get();
  }

  /** Returns a read for any thread. {@code reader} prepares the read of one key. */
  public static Supplier<@Nullable UpdateRecord> prepareUpdateRead(
      Task task,
      String name,
      String updateId,
      Function<byte[], Supplier<byte @Nullable []>> reader) {
    Supplier<byte @Nullable []> read =
        prepareReceiptRead(
            task, StateKeys.encodeUpdateKey(task.getFirstInstance(), name, updateId), reader);
    return () -> {
      byte[] value = read.get();
      return value == null ? null : StoredValues.parseValue(UpdateRecord.parser(), value);
    };
  }

  public void putUpdate(Task task, String name, String updateId, UpdateRecord record) {
    if (findSuffixes(task) != null) {
      clearSuffixes(task);
    }
    putReceipt(
        task,
        StateKeys.encodeUpdateKey(task.getFirstInstance(), name, updateId),
        record.toByteArray());
  }

  /** Lets {@code nextRun} answer a queued update, whose record then expires with that run. */
  public void moveUpdate(Task earlierRun, Task nextRun, String name, String updateId) {
    UpdateRecord record = requireNonNull(findUpdate(earlierRun, name, updateId));
    transaction.deleteValue(
        Keyspace.INDEX, StateKeys.encodeUpdateKey(earlierRun.getInstance(), name, updateId));
    putUpdate(
        nextRun, name, updateId, record.toBuilder().setInstance(nextRun.getInstance()).build());
  }

  /** Deletes a record of {@link #listKeys} when the task's history expires. */
  public void expireValue(Task task, byte[] key) {
    transaction.deleteValue(Keyspace.INDEX, key);
    if (StateKeys.isReceiptKey(key) && task.getFirstInstance() != task.getInstance()) {
      transaction.deleteValue(
          Keyspace.INDEX, StateKeys.encodeSharedReceiptKey(task.getFirstInstance(), key));
    }
  }

  /**
   * A receipt is the record of a signal or an update, and {@code key} has the first run's instance.
   * A later run saves it under a key that its successors find, and lists it by a marker of its own.
   */
  private void putReceipt(Task task, byte[] key, byte[] value) {
    if (task.getFirstInstance() == task.getInstance()) {
      transaction.putValue(Keyspace.INDEX, key, value);
    } else {
      transaction.putValue(
          Keyspace.INDEX, StateKeys.encodeSharedReceiptKey(task.getFirstInstance(), key), value);
      transaction.putValue(
          Keyspace.INDEX, StateKeys.replaceInstance(key, task.getInstance()), RECEIPT_MARKER);
    }
  }

  private static Supplier<byte @Nullable []> prepareReceiptRead(
      Task task, byte[] key, Function<byte[], Supplier<byte @Nullable []>> reader) {
    Supplier<byte @Nullable []> firstRunRead = reader.apply(key);
    if (task.getFirstInstance() == task.getInstance()) {
      return firstRunRead;
    }
    Supplier<byte @Nullable []> sharedRead =
        reader.apply(StateKeys.encodeSharedReceiptKey(task.getFirstInstance(), key));
    return () -> {
      byte[] value = sharedRead.get();
      return value != null ? value : firstRunRead.get();
    };
  }

  private Supplier<byte @Nullable []> readNow(byte[] key) {
    return () -> transaction.getIndexValue(key);
  }

  /** Returns null if the task has no list, so that only a scan finds its records. */
  private static @Nullable ByteString findSuffixes(Task task) {
    WireReader field =
        task.getProgress().findField(TaskProgress.ATTACHMENT_KEY_SUFFIXES_FIELD_NUMBER);
    return field.isPresent() ? field.getSlice().copyByteString() : null;
  }

  private static ByteString getSignalHashes(Task task) {
    return task.getProgress()
        .findField(TaskProgress.SIGNAL_HASHES_FIELD_NUMBER)
        .getSlice()
        .copyByteString();
  }

  private void putList(Task task, int fieldNumber, ByteString list) {
    tasks.editProgress(task).putBytes(fieldNumber, Slice.wrapArray(list.toByteArray()));
  }

  private void clearSuffixes(Task task) {
    tasks.editProgress(task).editMessage(TaskProgress.Builder::clearAttachmentKeySuffixes);
  }

  private static byte[] encodeSignalKey(Task task, SignalTask signal) {
    return StateKeys.encodeSignalDigestKey(
        task.getFirstInstance(), signal.getName(), signal.getSignalId());
  }

  private static ByteString hashSignalId(byte[] key) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(key).asBytes(), 0, SIGNAL_ID_HASH_BYTES);
  }

  private static ByteString hashDigest(SignalTask signal) {
    return ByteString.copyFrom(
        Hashing.farmHashFingerprint64().hashBytes(signal.getDigest().toByteArray()).asBytes());
  }

  private static ByteString getSuffix(byte[] key) {
    return ByteString.copyFrom(key, StateKeys.TASK_PART_OFFSET, KEY_SUFFIX_BYTES);
  }

  /** Returns the offset of the element of {@code list} that starts with {@code prefix}, or -1. */
  private static int findElement(ByteString list, int elementBytes, ByteString prefix) {
    for (int offset = 0; offset < list.size(); offset += elementBytes) {
      if (list.substring(offset).startsWith(prefix)) {
        return offset;
      }
    }
    return -1;
  }
}
