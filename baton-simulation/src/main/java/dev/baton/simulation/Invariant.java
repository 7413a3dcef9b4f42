package dev.baton.simulation;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;

/** The properties of tasks that every run must have. Package {@code raft} checks the log's. */
enum Invariant {
  /** P1: an acknowledged command is in the committed state. */
  DURABLE_ACKNOWLEDGEMENT,

  /** A command that was refused as NO_QUORUM or OVERLOADED is not in the committed state. */
  DEFINITE_REFUSAL,
  /** P2: a step takes effect at its provider at most once, under any key. */
  AT_MOST_ONCE,
  /** P2: a saved outcome is what happened at the provider. */
  TRUE_OUTCOME,
  /** P3: each send has its own permit, and nothing acts under a superseded epoch. */
  FENCING,
  /** P4: a task's history only grows and its epoch only increases. */
  MONOTONIC_READS,
  /** P5: an isolated region acknowledges nothing. */
  MINORITY_REFUSAL,
  /** P6: once faults stop, every task finishes or has an unresolved effect that is listed. */
  RECOVERY,
  /** Log time never gains on real time, whatever one region's wall clocks show. */
  NO_EARLY_TIMER,
  /** A finished task can be read for the retention that is in force when it expires. */
  HISTORY_RETENTION,
  /** A task's ID starts no other task until the ID retention has passed since it finished. */
  ID_RETENTION,
  /** A suspended task, or one whose compensation failed, schedules no step until it is retried. */
  SUSPENSION,
  /** A terminated task has failed, and starts no further step or attempt. */
  TERMINATION,
  /** No attempt is admitted while its provider is paused. */
  PROVIDER_PAUSE,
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
