package dev.baton.core.state;

import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;

import dev.baton.protocol.Attribution;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.TaskProgress;
import dev.baton.protocol.TaskProgressOrBuilder;

/** Remembers which workers have suspended a task, and so which ones may still resume it. */
public final class Suspensions {
  /** Ends the retries of a task that workers in a restart loop keep suspending. */
  public static final int MAX_WORKER_COUNT = 32;

  /** The actor of the retries that no operator has requested. */
  public static final String ACTOR = "baton";

  private Suspensions() {}

  public static void recordSuspension(
      Task task, TaskProgress.Builder progress, boolean isResumable) {
    progress.setResumable(isResumable);
    if (!isResumable) {
      return;
    }
    if (progress.getSuspendedAtStepCount() != progress.getStepCount()) {
      progress.setSuspendedAtStepCount(progress.getStepCount()).clearSuspendingWorkerHashes();
    }
    if (isUntriedByOwner(task, progress)) {
      progress.addSuspendingWorkerHashes(hashOwner(task));
    }
  }

  /** Returns whether the task is suspended, and running its code again can repeat no effect. */
  public static boolean isResumable(Task task) {
    return task.getProgress().getState() == TASK_STATE_SUSPENDED
        && task.getProgress().buildMessage().getResumable();
  }

  public static boolean isUntriedByOwner(Task task) {
    return isResumable(task) && isUntriedByOwner(task, task.getProgress().buildMessage());
  }

  private static boolean isUntriedByOwner(Task task, TaskProgressOrBuilder progress) {
    return progress.getSuspendingWorkerHashesCount() < MAX_WORKER_COUNT
        && !progress.getSuspendingWorkerHashesList().contains(hashOwner(task));
  }

  public static RetryTask.Builder buildRetry(String reason) {
    return RetryTask.newBuilder()
        .setAttribution(Attribution.newBuilder().setActor(ACTOR).setReason(reason));
  }

  private static int hashOwner(Task task) {
    return task.getGroup().record.getOwner().getWorkerName().hashCode();
  }
}
