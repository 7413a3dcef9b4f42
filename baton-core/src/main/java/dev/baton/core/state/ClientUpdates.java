package dev.baton.core.state;

import dev.baton.protocol.UpdateRecord;
import dev.baton.protocol.UpdateReply;
import dev.baton.protocol.UpdateRules;
import org.jspecify.annotations.Nullable;

/**
 * Derives the reply to a client's update. Invariant: once there is a reply, it never changes. A
 * task that has ended saves no further answer, and never leaves that state.
 */
public final class ClientUpdates {
  private ClientUpdates() {}

  public static boolean hasEnded(Task task) {
    return task.isFinished() || task.getProgress().getCompensating();
  }

  /** Returns null while the update is pending. */
  public static @Nullable UpdateReply findReply(UpdateRecord record, Task task) {
    return findReply(record, task.getInstance(), hasEnded(task));
  }

  /** As {@link #findReply(UpdateRecord, Task)}, for any thread. */
  public static @Nullable UpdateReply findReply(
      UpdateRecord record, long instance, boolean hasEnded) {
    if (record.hasReply()) {
      return record.getReply();
    }
    return hasEnded || record.getInstance() < instance ? UpdateRules.TASK_ENDED : null;
  }
}
