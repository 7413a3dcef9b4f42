package dev.baton.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Makes, on any thread, the reads that apply is about to make. The shard's thread then finds their
 * blocks in the store's cache, and does not wait for the disk.
 */
public final class IndexPrefetch {
  private IndexPrefetch() {}

  /**
   * Prefetches the expiry of the {@code taskCount} tasks after {@code expiredKey}, except those up
   * to {@code prefetchedKey}. Returns the next value of {@code prefetchedKey}.
   */
  public static byte[] prefetchExpiries(
      StateReader reader, byte[] expiredKey, byte[] prefetchedKey, int taskCount) {
    byte[][] lastKey = {prefetchedKey};
    int[] remainingCount = {taskCount};
    reader.scan(
        Keyspace.INDEX,
        StateKeys.computeSuccessor(expiredKey),
        new byte[] {StateKeys.HISTORY_EXPIRY + 1},
        (key, taskId) -> {
          if (Arrays.compareUnsigned(key, prefetchedKey) > 0) {
            prefetchExpiry(
                reader,
                new String(taskId, UTF_8),
                ByteBuffer.wrap(key).getLong(key.length - Long.BYTES));
            lastKey[0] = key;
          }
          return --remainingCount[0] > 0;
        });
    return lastKey[0];
  }

  private static void prefetchExpiry(StateReader reader, String taskId, long instance) {
    byte[] value = reader.get(Keyspace.INDEX, StateKeys.encodeArchiveKey(taskId));
    if (value != null && AttachmentTable.mayHaveRecords(Task.parseArchivedTask(value))) {
      byte[] prefix = StateKeys.encodeAttachmentPrefix(instance);
      reader.scan(
          Keyspace.INDEX, prefix, StateKeys.computePrefixEnd(prefix), (key, attachment) -> true);
    }
  }
}
