package dev.baton.simulation;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;

/** The properties that every run must have, besides those that the Raft simulation checks. */
enum Invariant {
  /** P1: an acknowledged start or signal is in the committed state. */
  DURABLE_ACKNOWLEDGEMENT,
  /** P2: a step takes effect at its provider at most once, under any key. */
  AT_MOST_ONCE,
  /** P2: a saved outcome is what happened at the provider, or in the local step. */
  TRUE_OUTCOME,
  /** P3: no send is admitted and no update applied under a superseded epoch. */
  FENCING,
  /** P4: a task's history only grows and its epoch only increases. */
  MONOTONIC_READS,
  /** P5: an isolated region acknowledges nothing. */
  MINORITY_REFUSAL,
  /** P6: once faults stop, every task finishes or has an unresolved effect that is listed. */
  RECOVERY,

  /** Log time never gains on real time, while at most one region's wall clock is wrong. */
  NO_EARLY_TIMER,
  /** An epoch that is not committed goes only to a worker that orders executions by term. */
  ORDERED_EXECUTIONS,
  /** An execution that matches a checkpoint has exactly the steps and results of the history. */
  SAFE_ADOPTION,
  /** A task's ID outlives its history, whatever the history retention becomes. */
  ID_RETENTION,
  /**
   * A terminated task sends nothing, and a cancelled one only compensations, uninterruptible
   * effects and resends.
   */
  NO_CALL_AFTER_STOP,
  /**
   * An attempt of a local step runs once, after its commit. A cancelled task starts no first
   * attempt, and later ones only of a step that it can compensate.
   */
  LOCAL_ATTEMPT,
  /** A signal reaches a second wait only after the first is withdrawn, and with the same value. */
  SINGLE_SIGNAL_DELIVERY,
  /** A child step starts one child, unless it is interrupted at once, and gets that child's end. */
  SINGLE_CHILD,

  /** When a cancelled task ends, each of its children has ended and has nothing to compensate. */
  CHILDREN_END_FIRST,

  /** A task's signal is saved once if its step succeeds, else never, and after its earlier ones. */
  ORDERED_TASK_SIGNALS,
  /** Every answer to one update is the same, and is committed. */
  STABLE_UPDATE_REPLY,

  /** An update reaches the task's code at most once, and none is dropped by a new run. */
  SINGLE_UPDATE_DELIVERY,

  /** Each due time starts one task, unless an overlap or an accepted data loss skips it. */
  ONE_TASK_PER_DUE_TIME,

  /** A client that follows the stops of any replicas learns of its task's end, or of its answer. */
  WAIT_WAKEUP,

  /** Only a failed compensation is skipped, and no attempt of it follows. */
  SAFE_SKIP,
  /** A terminated task has failed, and its state and steps stay as they are. */
  TERMINATION,
  /** A suspended task schedules no step until it is retried. */
  SUSPENSION,
  /**
   * The server itself retries only a task whose latest suspension is resumable, or that has timed
   * out with an open local step.
   */
  AUTOMATIC_RETRY,
  /** A reset discards no effect with an attempt, and no local step that needs its compensation. */
  SAFE_RESET,
  /** An operator's resend applies once for each attempt, however often it is repeated. */
  SINGLE_RESEND,
  /**
   * A task that survives a loss sends a later effect only after its release or that effect's
   * resend.
   */
  HOLD_UNTIL_RELEASE,
  /** An action with a condition applies only to a task that matches it at that moment. */
  CONDITIONAL_ACTION,
  /** Only a termination interrupts an uninterruptible step of a task that awaits it. */
  UNINTERRUPTIBLE_STEP,
  /** A task has the labels of its latest update, and exactly those find it. */
  CURRENT_LABELS,
  /** No payload or label of a deleted or expired task stays in the store. */
  PAYLOAD_ERASURE,
  /** Only a worker that asks for samples gets them, and no update of one reaches the log. */
  SAMPLE_ISOLATION,
  /** Every saved request follows from the saved results before it. */
  REPLAYABLE_HISTORY,
  /** Replicas that have applied the same entries have the same store. */
  DETERMINISTIC_APPLY;

  @FormatMethod
  void check(boolean holds, String format, Object... arguments) {
    if (!holds) {
      throw new IllegalStateException(
          name() + " is violated: " + String.format(Locale.ROOT, format, arguments));
    }
  }
}
