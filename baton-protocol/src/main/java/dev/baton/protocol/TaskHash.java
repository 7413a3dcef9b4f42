package dev.baton.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.baton.protocol.wire.Slice;

/** The 32-bit hash slot of a task ID. Each shard holds one contiguous range of slots. */
public final class TaskHash {
  private TaskHash() {}

  public static int computeSlot(String taskId) {
    return Hashing.murmur3_32_fixed().hashString(RunIds.parseTaskId(taskId), UTF_8).asInt();
  }

  /** {@code taskId} is in UTF-8. */
  public static int computeSlot(Slice taskId) {
    if (RunIds.mayBeRunId(taskId)) {
      return computeSlot(taskId.decodeText());
    }
    return Hashing.murmur3_32_fixed()
        .hashBytes(taskId.getArray(), taskId.getOffset(), taskId.getLength())
        .asInt();
  }

  public static int getShard(int slot, int shardCount) {
    return (int) ((Integer.toUnsignedLong(slot) * shardCount) >>> Integer.SIZE);
  }

  /** Returns the lowest slot of {@code shard}. */
  public static int getFirstSlot(int shard, int shardCount) {
    return (int) Math.ceilDiv((long) shard << Integer.SIZE, shardCount);
  }
}
