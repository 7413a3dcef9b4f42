package dev.baton.core.state;

import com.google.common.hash.Hashing;
import dev.baton.protocol.Checkpoint;
import dev.baton.protocol.DataLoss;
import java.util.List;

/** Describes a task so that a worker can tell whether its execution of it is still current. */
public final class Checkpoints {
  private Checkpoints() {}

  public static Checkpoint.Builder buildCheckpoint(ShardState state, Task task) {
    return Checkpoint.newBuilder()
        .setHistoryId(computeHistoryId(state, task))
        .setUpdateStamp(task.getUpdateStamp())
        .setStepCount(task.getProgress().getStepCount())
        .setCompletedCount(task.getCompletedStepCount());
  }

  /** A history only grows while this value stays the same. */
  public static long computeHistoryId(ShardState state, Task task) {
    List<DataLoss> losses = state.getRecord().getDataLossesList();
    return Hashing.murmur3_128()
        .newHasher()
        .putLong(task.getStartedAtMillis())
        .putInt(losses.size())
        .putLong(losses.isEmpty() ? 0 : losses.getLast().getTimeMillis())
        .hash()
        .asLong();
  }
}
