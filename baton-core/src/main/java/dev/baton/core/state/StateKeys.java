package dev.baton.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.protocol.GroupId;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.wire.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The keys of the state store. Numbers are big-endian, so that keys sort by them. */
public final class StateKeys {
  /** The tag of the queue of finished tasks whose history is retained. */
  public static final byte HISTORY_EXPIRY = 'E';

  /** The tag of format 3's queue of retained IDs, by the time at which their history expired. */
  public static final byte ID_EXPIRY = 'X';

  /** The tag of the queue of archived IDs, by their time in {@link #HISTORY_EXPIRY}. */
  public static final byte FINISH_TIME_ID_EXPIRY = 'Y';

  /** The same for the keys of {@link #encodeRememberedIdKey}, with several in each record. */
  public static final byte HASHED_ID_EXPIRY = 'Z';

  /** The tag of the tasks in {@link #HISTORY_EXPIRY} whose history an operator has deleted. */
  static final byte DELETION = 'R';

  // Keyspace.LIVE. A load depends on this order: groups, the shard, and then each task's parts.
  static final byte GROUP = 'G';
  static final byte SHARD = 'S';
  static final byte TASK = 'T';
  static final int TASK_PART_OFFSET = 1 + Long.BYTES;
  static final byte HEADER_PART = 0;
  static final byte PROGRESS_PART = 1;
  static final byte OPEN_STEP_PART = 2;

  // Keyspace.INDEX
  private static final byte ARCHIVE = 'A';
  private static final byte CONFLICT = 'C';
  private static final byte REMEMBERED_ID = 'D';
  private static final byte ATTACHMENT = 'I';
  private static final byte SEARCH = 'L';
  private static final byte MEMBERSHIP = 'M';
  static final byte MESSAGE = 'O';
  private static final byte RETAINED_CHILD = 'K';
  private static final byte SHARED_RECEIPT = 'J';
  static final byte SCHEDULE = 'P';
  static final byte SCHEDULE_DEFINITION = 'Q';
  private static final byte SIGNAL_DIGEST_PART = 0;
  private static final byte SIGNAL_VALUE_PART = 1;
  private static final byte SAVED_OUTCOME_PART = 2;
  private static final byte PROVISIONAL_DECLINE_PART = 3;
  private static final byte CHILD_START_PART = 8;
  private static final byte CHILD_REPORT_PART = 9;
  private static final byte UPDATE_PART = 4;

  /** Among 50 million remembered IDs, a new one collides with a probability below 1e-21. */
  private static final int ID_HASH_BYTES = 12;

  private StateKeys() {}

  static byte[] encodeShardKey() {
    return new byte[] {SHARD};
  }

  public static byte[] encodeMembershipKey() {
    return new byte[] {MEMBERSHIP};
  }

  static byte[] encodeMessageKey(long sequence) {
    return startKey(MESSAGE, sequence, 0).array();
  }

  static byte[] encodeGroupKey(GroupId id) {
    byte[] name = id.getType().getName().getBytes(UTF_8);
    return ByteBuffer.allocate(1 + 2 * Integer.BYTES + name.length)
        .put(GROUP)
        .putInt(id.getType().getVersion())
        .putInt(id.getRangeIndex())
        .put(name)
        .array();
  }

  static byte[] encodeTaskKey(long instance, byte part) {
    return startKey(TASK, instance, 1).put(part).array();
  }

  static byte[] encodeOpenStepKey(long instance, int stepIndex) {
    return encodeNumberedKey(TASK, instance, OPEN_STEP_PART, stepIndex);
  }

  public static byte[] encodeEventKey(long instance, int sequence) {
    return ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
        .putLong(instance)
        .putInt(sequence)
        .array();
  }

  /** Also orders live tasks, so that one cursor pages through live and archived tasks. */
  public static byte[] encodeArchiveKey(String taskId) {
    byte[] id = taskId.getBytes(UTF_8);
    return ByteBuffer.allocate(1 + Integer.BYTES + id.length)
        .put(ARCHIVE)
        .putInt(TaskHash.computeSlot(Slice.wrapArray(id)))
        .put(id)
        .array();
  }

  /** The key of a task whose history has expired. Its value is a prefix of the start's digest. */
  public static byte[] encodeRememberedIdKey(String taskId) {
    byte[] key = new byte[1 + ID_HASH_BYTES];
    key[0] = REMEMBERED_ID;
    Hashing.sha256().hashBytes(taskId.getBytes(UTF_8)).writeBytesTo(key, 1, ID_HASH_BYTES);
    return key;
  }

  /**
   * The record in {@link #HASHED_ID_EXPIRY} for keys of {@link #encodeRememberedIdKey}. Its key
   * ends with the first hash, and its value holds the others.
   */
  public static Mutation encodeIdExpiry(long timeMillis, List<byte[]> rememberedIdKeys) {
    byte[] key =
        startKey(HASHED_ID_EXPIRY, timeMillis, ID_HASH_BYTES)
            .put(rememberedIdKeys.getFirst(), 1, ID_HASH_BYTES)
            .array();
    ByteBuffer value = ByteBuffer.allocate((rememberedIdKeys.size() - 1) * ID_HASH_BYTES);
    rememberedIdKeys.stream().skip(1).forEach(idKey -> value.put(idKey, 1, ID_HASH_BYTES));
    return new Mutation(Keyspace.INDEX, key, value.array());
  }

  /** Returns the keys that expire with a record of {@link #HASHED_ID_EXPIRY}. */
  public static List<byte[]> decodeIdExpiry(ByteString key, byte[] value) {
    ByteString firstHash = key.substring(1 + Long.BYTES);
    ByteBuffer hashes = ByteBuffer.wrap(Bytes.concat(firstHash.toByteArray(), value));
    List<byte[]> idKeys = new ArrayList<>();
    while (hashes.hasRemaining()) {
      byte[] idKey = new byte[1 + ID_HASH_BYTES];
      idKey[0] = REMEMBERED_ID;
      hashes.get(idKey, 1, ID_HASH_BYTES);
      idKeys.add(idKey);
    }
    return idKeys;
  }

  public static byte[] encodeSlotPrefix(int slot) {
    return ByteBuffer.allocate(1 + Integer.BYTES).put(ARCHIVE).putInt(slot).array();
  }

  /** Returns a slot before which every archive key is lower than {@code fromKey}. */
  public static int findFirstSlot(byte[] fromKey) {
    return fromKey[0] == ARCHIVE
        ? ByteBuffer.wrap(Arrays.copyOf(fromKey, 1 + Integer.BYTES)).getInt(1)
        : 0;
  }

  /** Returns whether apply reads {@code indexKey} only by itself, if at all. */
  static boolean isUnscannedKey(byte[] indexKey) {
    return indexKey[0] == ARCHIVE || indexKey[0] == REMEMBERED_ID || indexKey[0] == SEARCH;
  }

  /** Returns the tags of {@link Keyspace#INDEX} whose records grow with the finished tasks. */
  public static byte[] listArchiveTags() {
    return new byte[] {
      ARCHIVE,
      REMEMBERED_ID,
      HISTORY_EXPIRY,
      ATTACHMENT,
      SEARCH,
      DELETION,
      ID_EXPIRY,
      FINISH_TIME_ID_EXPIRY,
      HASHED_ID_EXPIRY
    };
  }

  public static byte[] encodeArchivePrefix() {
    return new byte[] {ARCHIVE};
  }

  /** See {@link SearchIndex}. */
  public static byte[] encodeSearchPrefix(String term) {
    return startKey(SEARCH, Hashing.farmHashFingerprint64().hashString(term, UTF_8).asLong(), 0)
        .array();
  }

  public static byte[] encodeSearchTag() {
    return new byte[] {SEARCH};
  }

  /** Also orders unresolved effects, so that both listings have the same cursors. */
  public static byte[] encodeConflictKey(long instance, int stepIndex) {
    return startKey(CONFLICT, instance, Integer.BYTES).putInt(stepIndex).array();
  }

  public static byte[] encodeConflictPrefix() {
    return new byte[] {CONFLICT};
  }

  /** The prefix of a task's signal and effect records, which expire with its history. */
  public static byte[] encodeAttachmentPrefix(long instance) {
    return startKey(ATTACHMENT, instance, 0).array();
  }

  /** The prefix of the signal and effect records of all tasks. */
  public static byte[] encodeAttachmentTag() {
    return new byte[] {ATTACHMENT};
  }

  /**
   * Returns whether the record with {@code indexKey} holds a payload, which must not outlast it.
   */
  public static boolean isPayloadKey(byte[] indexKey) {
    if (indexKey[0] == MESSAGE || indexKey[0] == SCHEDULE_DEFINITION) {
      return true;
    }
    return indexKey.length > TASK_PART_OFFSET
        && (indexKey[0] == ATTACHMENT || indexKey[0] == SHARED_RECEIPT)
        && (indexKey[TASK_PART_OFFSET] == SIGNAL_VALUE_PART
            || indexKey[TASK_PART_OFFSET] == UPDATE_PART
            || indexKey[TASK_PART_OFFSET] == PROVISIONAL_DECLINE_PART
            || indexKey[TASK_PART_OFFSET] == CHILD_START_PART
            || indexKey[TASK_PART_OFFSET] == CHILD_REPORT_PART);
  }

  public static byte[] encodeSignalDigestKey(long instance, String name, String signalId) {
    return encodeReceiptKey(instance, SIGNAL_DIGEST_PART, name, signalId);
  }

  static byte[] encodeUpdateKey(long instance, String name, String updateId) {
    return encodeReceiptKey(instance, UPDATE_PART, name, updateId);
  }

  /** Returns whether an attachment's key is that of a signal's digest or of an update. */
  static boolean isReceiptKey(byte[] attachmentKey) {
    return attachmentKey[TASK_PART_OFFSET] == SIGNAL_DIGEST_PART
        || attachmentKey[TASK_PART_OFFSET] == UPDATE_PART;
  }

  /** Returns the key that all runs of a task but its first share for one signal or update. */
  static byte[] encodeSharedReceiptKey(long firstInstance, byte[] receiptKey) {
    return replacePrefix(receiptKey, SHARED_RECEIPT, firstInstance);
  }

  static byte[] replaceInstance(byte[] attachmentKey, long instance) {
    return replacePrefix(attachmentKey, ATTACHMENT, instance);
  }

  private static byte[] replacePrefix(byte[] key, byte tag, long instance) {
    return ByteBuffer.wrap(key.clone()).put(tag).putLong(instance).array();
  }

  private static byte[] encodeReceiptKey(long instance, byte part, String name, String id) {
    return Bytes.concat(
        encodeNumberedKey(ATTACHMENT, instance, part, name.length()), (name + id).getBytes(UTF_8));
  }

  public static byte[] encodeSignalValueKey(long instance, int sequence) {
    return encodeNumberedKey(ATTACHMENT, instance, SIGNAL_VALUE_PART, sequence);
  }

  public static byte[] encodeSavedOutcomeKey(long instance, int stepIndex) {
    return encodeNumberedKey(ATTACHMENT, instance, SAVED_OUTCOME_PART, stepIndex);
  }

  public static boolean isSavedOutcomeKey(byte[] indexKey) {
    return indexKey[0] == ATTACHMENT && indexKey[TASK_PART_OFFSET] == SAVED_OUTCOME_PART;
  }

  public static byte[] encodeProvisionalDeclineKey(OpenStep step) {
    return encodeNumberedKey(
        ATTACHMENT, step.getTask().getInstance(), PROVISIONAL_DECLINE_PART, step.getIndex());
  }

  /** The start of an open step's child, which is sent again after a data loss. */
  public static byte[] encodeChildStartKey(OpenStep step) {
    return encodeNumberedKey(
        ATTACHMENT, step.getTask().getInstance(), CHILD_START_PART, step.getIndex());
  }

  /** The final report of a child to its parent. */
  public static byte[] encodeChildReportKey(long instance) {
    return encodeNumberedKey(ATTACHMENT, instance, CHILD_REPORT_PART, 0);
  }

  public static byte[] encodeRetainedChildKey(long parentInstance, String childTaskId) {
    byte[] id = childTaskId.getBytes(UTF_8);
    return startKey(RETAINED_CHILD, parentInstance, id.length).put(id).array();
  }

  public static byte[] encodeExpiryKey(byte queue, long timeMillis, long instance) {
    return startKey(queue, timeMillis, Long.BYTES).putLong(instance).array();
  }

  public static byte[] encodeDeletionKey(long instance) {
    return startKey(DELETION, instance, 0).array();
  }

  public static long decodeExpiryInstance(ByteString expiryKey) {
    return expiryKey.substring(1 + Long.BYTES).asReadOnlyByteBuffer().getLong();
  }

  public static long decodeExpiryTimeMillis(ByteString expiryKey) {
    return expiryKey.substring(1).asReadOnlyByteBuffer().getLong();
  }

  /** Returns the lowest key above {@code key}. */
  public static byte[] computeSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Returns the lowest key that starts with {@code prefix} and is above {@code cursor}. */
  public static byte[] computeResumeKey(byte[] prefix, ByteString cursor) {
    byte[] successor = computeSuccessor(cursor.toByteArray());
    return Arrays.compareUnsigned(successor, prefix) > 0 ? successor : prefix;
  }

  /** Returns the lowest key above all keys that start with {@code prefix}. */
  public static byte[] computePrefixEnd(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return end;
  }

  private static byte[] encodeNumberedKey(byte tag, long instance, byte part, int number) {
    return startKey(tag, instance, 1 + Integer.BYTES).put(part).putInt(number).array();
  }

  private static ByteBuffer startKey(byte tag, long number, int remainingBytes) {
    return ByteBuffer.allocate(1 + Long.BYTES + remainingBytes).put(tag).putLong(number);
  }
}
