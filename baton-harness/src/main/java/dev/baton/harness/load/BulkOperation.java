package dev.baton.harness.load;

import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;

/** Runs an asynchronous action for many tasks, with a limit on how many run at once. */
final class BulkOperation {
  private BulkOperation() {}

  /** {@code action} receives a task and a callback, which it must call later, when it is done. */
  static void runForEach(
      List<LiveTask> tasks, int concurrency, BiConsumer<LiveTask, Runnable> action) {
    Iterator<LiveTask> remainingTasks = tasks.iterator();
    for (int count = 0; count < concurrency; count++) {
      runNext(remainingTasks, action);
    }
  }

  private static void runNext(Iterator<LiveTask> tasks, BiConsumer<LiveTask, Runnable> action) {
    if (tasks.hasNext()) {
      action.accept(tasks.next(), () -> runNext(tasks, action));
    }
  }
}
