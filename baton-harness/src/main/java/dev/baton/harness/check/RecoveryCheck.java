package dev.baton.harness.check;

import static dev.baton.harness.check.Times.MILLISECOND;
import static dev.baton.harness.check.Times.SECOND;

import dev.baton.harness.record.Event.Disposition;
import dev.baton.harness.record.StatusSummary;
import dev.baton.harness.record.StatusSummary.State;
import dev.baton.harness.workload.TaskPlan.StepKind;
import java.util.Locale;

/**
 * P6: every saved task runs or is listed with its unresolved effects, and nothing else is listed.
 */
record RecoveryCheck(FaultTimeline timeline, ExposureRules exposureRules) implements TaskCheck {
  private static final long MAX_RECOVERY_NANOS = 120 * SECOND;

  /**
   * Most runs end less than two minutes after a fault, and would never show a task that is stuck.
   * So a task must not have been idle for longer than this when its final status is read.
   */
  private static final long MAX_FINAL_IDLE_NANOS = 10 * SECOND;

  @Override
  public void checkTask(TaskHistory task, Findings findings) {
    for (CallHistory call : task.calls) {
      if (call.wasListed()) {
        boolean permitted = exposureRules.permitsListing(call) || isHeldByRestore(task, call);
        if (!permitted) {
          findings.addViolationGroup(Rule.ONLY_EXPOSED_LISTED, classifyListing(task, call));
        }
        findings.judgeRule(
            Rule.ONLY_EXPOSED_LISTED,
            permitted,
            task,
            () ->
                "%s was listed at %s, but no fault exposed it and no reply was lost"
                    .formatted(task.getStepName(call), task.formatTime(call.listedNanos)));
      }
    }
    if (task.finalStatus != null && task.finalStatus.read().summary().state() != State.NOT_FOUND) {
      checkProgress(task, task.finalStatus.read().summary(), findings);
    }
  }

  private boolean isHeldByRestore(TaskHistory task, CallHistory call) {
    return timeline.getFaults().stream()
        .anyMatch(
            fault ->
                fault.impact() == FaultImpact.RESTORE
                    && task.planned.timeNanos() < fault.startNanos()
                    && call.listedNanos > fault.healNanos());
  }

  private void checkProgress(TaskHistory task, StatusSummary status, Findings findings) {
    int nextStepIndex = findNextStepIndex(task, status);
    boolean stuck =
        status.state() == State.RUNNING
            && status.unresolvedMask() == 0
            && task.getFinalReadNanos() - findDueNanos(task, nextStepIndex) > MAX_FINAL_IDLE_NANOS;
    checkSignals(task, nextStepIndex, stuck, findings);
    boolean late = task.calls.stream().anyMatch(this::recoveredLate);
    findings.judgeRule(
        Rule.TASK_PROGRESSES,
        !stuck && !late && status.state() != State.FAILED,
        task,
        () ->
            late
                ? "a ready call was neither sent nor listed within 120 s"
                : "stopped in state=%s before stepIndex=%s"
                    .formatted(status.state(), nextStepIndex));
    if (stuck) {
      findings.addViolationGroup(Rule.TASK_PROGRESSES, classifyIdleTask(task, nextStepIndex));
    } else if (late || status.state() == State.FAILED) {
      findings.addViolationGroup(
          Rule.TASK_PROGRESSES,
          ViolationGroup.createSingle(late ? "call delayed by over 120 s" : "failed task"));
    }
  }

  /**
   * Returns the first step that was incomplete when the final read was sent. A slow reply can show
   * calls that arrived later.
   */
  private static int findNextStepIndex(TaskHistory task, StatusSummary status) {
    return task.calls.stream()
        .filter(
            call ->
                !call.arrivals.isEmpty() && call.getFirstArrivalNanos() > task.getFinalReadNanos())
        .mapToInt(call -> call.stepIndex)
        .reduce(Long.numberOfTrailingZeros(~status.completedMask()), Math::min);
  }

  private ViolationGroup classifyIdleTask(TaskHistory task, int nextStepIndex) {
    long readNanos = task.getFinalReadNanos();
    boolean resumed =
        task.calls.stream()
            .flatMap(call -> call.arrivals.stream())
            .anyMatch(arrival -> arrival.timeNanos() > readNanos);
    return new ViolationGroup(
        "idle " + describeNextStep(task, nextStepIndex),
        1,
        Times.computeSeconds(findDueNanos(task, nextStepIndex), readNanos),
        resumed ? 1 : 0);
  }

  /** A saved step waits for a server, and an unsaved one for a worker. */
  private static String describeNextStep(TaskHistory task, int stepIndex) {
    if (stepIndex == task.plan.getStepCount()) {
      return "after the last step";
    }
    return (task.findFinalStep(stepIndex) == null ? "before an unsaved " : "in a saved ")
        + task.plan.getKind(stepIndex).name().toLowerCase(Locale.ROOT);
  }

  private static ViolationGroup classifyListing(TaskHistory task, CallHistory call) {
    return ViolationGroup.createSingle(
        "listed with reason=%s, %s"
            .formatted(
                call.listingReason,
                call.getFirstArrivalNanos() > call.listedNanos
                    ? "not sent"
                    : "sent by " + task.getRegionName(call.arrivals.getFirst().regionIndex())));
  }

  /** A signal is lost if the task waits for it long after it was acknowledged. */
  private static void checkSignals(
      TaskHistory task, int nextStepIndex, boolean stuck, Findings findings) {
    for (int stepIndex = 0; stepIndex < task.plan.getStepCount(); stepIndex++) {
      boolean lost = stuck && stepIndex == nextStepIndex && task.findFinalStep(stepIndex) != null;
      if (task.plan.getKind(stepIndex) == StepKind.SIGNAL && (lost || stepIndex < nextStepIndex)) {
        findings.judgeRule(
            Rule.SIGNAL_KEPT,
            !lost,
            task,
            () ->
                task.plan.getStepName(nextStepIndex)
                    + " was acknowledged, but the task still waits for it");
      }
    }
  }

  /** Returns the latest time at which the step after the completed ones can have become due. */
  private long findDueNanos(TaskHistory task, int nextStepIndex) {
    long readNanos = task.getFinalReadNanos();
    long dueNanos = Math.max(task.savedNanos, timeline.findQuorumLossEnd(readNanos));
    int stageEnd = task.plan.findStageEnd(nextStepIndex);
    for (CallHistory call : task.calls) {
      dueNanos = Math.max(dueNanos, call.findLastActivityNanos(readNanos));
      if (nextStepIndex <= call.stepIndex && call.stepIndex < stageEnd) {
        dueNanos = Math.max(dueNanos, findSendableNanos(call, readNanos));
        dueNanos = Math.max(dueNanos, findBackoffEndNanos(call));
      }
    }
    if (nextStepIndex == task.plan.getStepCount()) {
      return dueNanos;
    }
    return switch (task.plan.getKind(nextStepIndex)) {
      case SLEEP -> dueNanos + task.plan.getWaitMillis(nextStepIndex) * MILLISECOND;
      case SIGNAL -> Math.max(dueNanos, task.getSignalAcknowledgedNanos(nextStepIndex));
      case CALL, PARALLEL_CALL -> dueNanos;
    };
  }

  /** With exponential backoff the next retry may wait as long as all earlier ones together. */
  private static long findBackoffEndNanos(CallHistory call) {
    if (call.arrivals.isEmpty() || call.arrivals.getLast().disposition() != Disposition.REJECTED) {
      return Times.BEFORE_RUN;
    }
    return 2 * call.arrivals.getLast().timeNanos() - call.getFirstArrivalNanos();
  }

  private boolean recoveredLate(CallHistory call) {
    long recoveredNanos = Math.min(call.getFirstArrivalNanos(), call.listedNanos);
    for (CallHistory predecessor : call.predecessors) {
      recoveredNanos = Math.min(recoveredNanos, predecessor.listedNanos);
    }
    return Times.hasHappened(recoveredNanos)
        && recoveredNanos - findSendableNanos(call, recoveredNanos) > MAX_RECOVERY_NANOS;
  }

  private long findSendableNanos(CallHistory call, long timeNanos) {
    long outageEndNanos =
        Math.max(
            timeline.findQuorumLossEnd(timeNanos),
            timeline.findProviderOutageEnd(call.provider, timeNanos));
    long sendableNanos = Math.max(call.readyNanos, outageEndNanos + call.sleepNanos);
    for (CallHistory predecessor : call.predecessors) {
      sendableNanos =
          Math.max(sendableNanos, predecessor.findLastActivityNanos(timeNanos) + call.sleepNanos);
    }
    return sendableNanos;
  }
}
