package dev.baton.harness.load;

import static dev.baton.harness.record.StatusSummary.containsStep;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.harness.record.Event;
import dev.baton.harness.workload.TaskPlan;
import dev.baton.harness.workload.TaskPlan.StepKind;

/** How far a task has come, as its provider calls and acknowledged signals show. */
final class LiveTask {
  private static final int NOT_STARTED = -1;

  final int taskIndex;
  final int homeRegionIndex;
  final TaskPlan plan;
  private int stageStart = NOT_STARTED;
  private int callerRegionIndex = Event.UNKNOWN_REGION;
  private long arrivedMask;
  private long completedMask;
  private long readyNanos;

  LiveTask(int taskIndex, int homeRegionIndex, TaskPlan plan) {
    this.taskIndex = taskIndex;
    this.homeRegionIndex = homeRegionIndex;
    this.plan = plan;
  }

  /** Returns the index of the first step of the current stage. */
  int getStageStart() {
    return stageStart;
  }

  /** Returns the region that sent the task's latest call. */
  int getCallerRegionIndex() {
    return callerRegionIndex;
  }

  boolean isStarted() {
    return stageStart != NOT_STARTED;
  }

  boolean isFinished() {
    return stageStart == plan.getStepCount();
  }

  boolean awaitsSignal() {
    return isStarted() && !isFinished() && plan.getKind(stageStart) == StepKind.SIGNAL;
  }

  boolean awaitsWithheldSignal() {
    return awaitsSignal() && plan.getWaitMillis(stageStart) == TaskPlan.WITHHELD_SIGNAL_MILLIS;
  }

  boolean isOverdue(long nowNanos) {
    return isStarted()
        && !isFinished()
        && plan.isCall(stageStart)
        && !containsStep(arrivedMask | completedMask, stageStart)
        && nowNanos - readyNanos > SECONDS.toNanos(1);
  }

  void markStarted(long nowNanos) {
    enterStage(0, nowNanos);
  }

  void markFinished() {
    stageStart = plan.getStepCount();
  }

  void markArrived(int stepIndex, int regionIndex) {
    arrivedMask |= 1L << stepIndex;
    callerRegionIndex = regionIndex;
  }

  /** Returns whether the task has moved to another stage. */
  boolean markCompleted(int stepIndex, long nowNanos) {
    completedMask |= 1L << stepIndex;
    int previousStageStart = stageStart;
    while (!isFinished() && isStageCompleted()) {
      enterStage(plan.findStageEnd(stageStart), nowNanos);
    }
    return stageStart != previousStageStart;
  }

  private boolean isStageCompleted() {
    long stageMask = ((1L << (plan.findStageEnd(stageStart) - stageStart)) - 1) << stageStart;
    return (completedMask & stageMask) == stageMask;
  }

  /** A sleep is invisible to clients and providers, so it only postpones the next stage. */
  private void enterStage(int stepIndex, long nowNanos) {
    stageStart = stepIndex;
    readyNanos = nowNanos;
    if (!isFinished() && plan.getKind(stageStart) == StepKind.SLEEP) {
      readyNanos += MILLISECONDS.toNanos(plan.getWaitMillis(stageStart++));
    }
  }
}
