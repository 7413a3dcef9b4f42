package dev.baton.core.leader;

import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.Suspensions;
import dev.baton.core.state.Task;
import dev.baton.protocol.Command;
import dev.baton.protocol.TaskFilter;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Retries a task that its code has suspended once on each other worker process that comes to own
 * it. A deployment or a rollback replaces the processes, and nothing is retried while they stay.
 */
final class SuspensionResumer {
  static final int BATCH_SIZE = 5;
  static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private static final long SCAN_INTERVAL_NANOS = SECONDS.toNanos(2);

  /** A worker with a longer queue is still loading its tasks, or is overloaded. */
  private static final long MAX_QUEUEING_DELAY_MILLIS = 100;

  private final LeaderContext context;
  private final OwnerNotifier owners;
  private final Queue<Task> candidates = new ArrayDeque<>();
  private long nextRunNanos;
  private int pendingCommandCount;

  SuspensionResumer(LeaderContext context, OwnerNotifier owners) {
    this.context = context;
    this.owners = owners;
    nextRunNanos = context.getNanos();
  }

  void proposeRetries() {
    long nowNanos = context.getNanos();
    if (pendingCommandCount > 0 || nowNanos - nextRunNanos < 0) {
      return;
    }
    if (candidates.isEmpty()) {
      context.state().getTasks().getHaltedTasks().stream()
          .filter(this::isDue)
          .forEach(candidates::add);
    } else {
      proposeBatch();
    }
    nextRunNanos = nowNanos + (candidates.isEmpty() ? SCAN_INTERVAL_NANOS : BATCH_INTERVAL_NANOS);
  }

  /** A candidate that is no longer due is dropped. A later scan can find it again. */
  private void proposeBatch() {
    while (pendingCommandCount < BATCH_SIZE && !candidates.isEmpty()) {
      Task task = candidates.remove();
      if (isDue(task)) {
        pendingCommandCount++;
        var retry =
            Suspensions.buildRetry(
                    "Worker "
                        + task.getGroup().getRecord().getOwner().getWorkerName()
                        + " has not suspended the task.")
                .setTaskId(task.getId())
                .setCondition(TaskFilter.newBuilder().setState(TASK_STATE_SUSPENDED));
        context
            .proposals()
            .addCommand(
                Command.newBuilder().setRetryTask(retry).build(), result -> pendingCommandCount--);
      }
    }
  }

  private boolean isDue(Task task) {
    WorkerSession owner = owners.findOwner(task.getGroup());
    return owner != null
        && Suspensions.isUntriedByOwner(task)
        && owner.getQueueingDelayMillis() <= MAX_QUEUEING_DELAY_MILLIS;
  }
}
