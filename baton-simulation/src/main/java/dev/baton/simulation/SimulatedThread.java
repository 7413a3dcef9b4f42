package dev.baton.simulation;

import dev.baton.simulation.raft.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/** Runs actions in order, unless it is paused or its process has ended. */
final class SimulatedThread implements Executor {
  private final Deque<Runnable> backlog = new ArrayDeque<>();
  private final Scheduler scheduler;
  private long pausedUntilMillis;
  private boolean isStopped;

  SimulatedThread(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  void schedule(long delayMillis, Runnable action) {
    scheduler.scheduleTask(
        delayMillis,
        () -> {
          backlog.add(action);
          runBacklog();
        });
  }

  void repeat(long intervalMillis, Runnable action) {
    schedule(
        intervalMillis,
        () -> {
          action.run();
          repeat(intervalMillis, action);
        });
  }

  void pause(long durationMillis) {
    pausedUntilMillis = Math.max(pausedUntilMillis, scheduler.getNowMillis() + durationMillis);
    scheduler.scheduleTask(durationMillis, this::runBacklog);
  }

  void stop() {
    isStopped = true;
  }

  boolean isStopped() {
    return isStopped;
  }

  private void runBacklog() {
    while (!isStopped && !backlog.isEmpty() && scheduler.getNowMillis() >= pausedUntilMillis) {
      backlog.remove().run();
    }
  }
}
