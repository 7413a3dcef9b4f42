package dev.baton.core.apply;

import dev.baton.core.state.OpenStep;
import dev.baton.core.state.Task;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.TaskSpecification;

/** Learns of state changes as they are applied. It must not change the replicated state. */
public interface ApplyObserver {
  /** The observer of a replica that does not lead. */
  ApplyObserver NONE = new ApplyObserver() {};

  /** Called for each command of an entry, in order, directly after it was applied. */
  default void onCommandApplied(CommandResult result) {}

  default void onTaskStarted(Task task, TaskSpecification specification) {}

  default void onStateChanged(Task task) {}

  /** The task had steps before the owner epoch or the term of the update that is being applied. */
  default void onOwnerChanged(Task task) {}

  /** The task's execution is obsolete. It must be replayed if the task is active. */
  default void onExecutionInvalidated(Task task) {}

  default void onStepCompleted(
      Task task, int stepIndex, StepKind kind, int attemptCount, Completion completion) {}

  /** An effect or query has no open attempt, and needs another attempt or a status query. */
  default void onCallWaiting(OpenStep step) {}

  /** Answers the scheduling of a local effect, or its worker's request for another attempt. */
  default void onLocalPermit(OpenStep step, boolean isGranted) {}

  /** The remaining compensations no longer wait for {@code step}. */
  default void onCompensationDeferred(OpenStep step) {}

  default void onCallClosed(OpenStep step) {}

  /** A schedule has advanced without starting a task. */
  default void onScheduleSkipped() {}
}
