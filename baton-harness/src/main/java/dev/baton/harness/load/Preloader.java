package dev.baton.harness.load;

import dev.baton.harness.load.RequestSender.RetryPolicy;
import dev.baton.harness.record.Event.TaskOrigin;
import dev.baton.harness.workload.PlanGenerator;
import dev.baton.harness.workload.TaskPlan;
import dev.baton.harness.workload.WorkloadSettings;
import java.time.Duration;

/**
 * Starts the waiting tasks and then the partly finished ones, evenly over the preload duration.
 * This is setup, not measurement, so it slows down if the cluster does.
 */
final class Preloader {
  private static final int MIN_CONCURRENCY = 32;

  private final WorkloadSettings settings;
  private final PlanGenerator plans;
  private final TaskStarter starter;
  private final RequestSender sender;
  private final long startNanos = System.nanoTime();
  private final int totalCount;
  private final int concurrency;
  private int sentCount;
  private int answeredCount;

  Preloader(
      WorkloadSettings settings, PlanGenerator plans, TaskStarter starter, RequestSender sender) {
    this.settings = settings;
    this.plans = plans;
    this.starter = starter;
    this.sender = sender;
    this.totalCount = settings.waitingTaskCount() + settings.preloadedTaskCount();
    // Keeps the pace as long as a start takes at most half a second.
    this.concurrency =
        Math.max(
            MIN_CONCURRENCY, (int) (totalCount * 0.5e9 / settings.preloadDuration().toNanos()));
  }

  boolean isFinished() {
    return answeredCount == totalCount;
  }

  /** Returns the part of the steady-state population that has been saved. */
  double getLoadedFraction() {
    return isFinished()
        ? 1
        : Math.max(0.0, answeredCount - settings.waitingTaskCount())
            / Math.max(1, settings.preloadedTaskCount());
  }

  void startDueTasks(long nowNanos) {
    Duration elapsed = Duration.ofNanos(nowNanos - startNanos);
    double dueCount =
        (double) totalCount * elapsed.toNanos() / settings.preloadDuration().toNanos();
    while (sentCount < Math.min(totalCount, dueCount) && sentCount - answeredCount < concurrency) {
      LiveTask task =
          starter.createTask(
              drawPlan(elapsed), TaskOrigin.PRELOAD, plans.drawRegionIndex(), nowNanos);
      starter.sendStart(
          task, sender.pickAvailableRegion(), RetryPolicy.UNTIL_ANSWERED, () -> answeredCount++);
      sentCount++;
    }
  }

  private TaskPlan drawPlan(Duration elapsed) {
    if (sentCount >= settings.waitingTaskCount()) {
      return plans.drawPartlyFinishedPlan();
    }
    Duration dueAfter = settings.waitingTasksDueAfter();
    return dueAfter == null
        ? plans.drawWaitingPlan()
        : plans.drawSingleCallPlan((int) dueAfter.minus(elapsed).toMillis());
  }
}
