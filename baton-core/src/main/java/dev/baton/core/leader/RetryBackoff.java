package dev.baton.core.leader;

import static dev.baton.protocol.StepState.STEP_STATE_ACCEPTED;

import dev.baton.core.leader.WaitingCalls.Ticket;
import dev.baton.core.port.SendPermit;
import dev.baton.protocol.OpenStepRecord;
import java.util.SplittableRandom;

/** The exponential delay before a call's next attempt or status query. */
record RetryBackoff(SplittableRandom jitter) {
  private static final long INITIAL_BACKOFF_MILLIS = 100;
  private static final int MAX_BACKOFF_EXPONENT = 10;

  // The backoff is capped at a tenth of the step's age, within these bounds.
  private static final long MIN_BACKOFF_CAP_MILLIS = 3_000;
  private static final long MAX_BACKOFF_CAP_MILLIS = 60_000;

  private static final int PROGRESS_AGE_DIVISOR = 6;

  /**
   * Returns the delay after a provider has answered that the call is in progress. The rest of a
   * call tends to grow with its age, so this delays its outcome by a sixth of its duration at most.
   */
  long computeProgressDelayMillis(Ticket ticket, long nowMillis) {
    OpenStepRecord record = ticket.step.getRecord();
    if (record.getState() == STEP_STATE_ACCEPTED) {
      return computeDelayMillis(ticket, nowMillis); // The provider has announced a long wait.
    }
    long delayMillis =
        Math.clamp(
            (nowMillis - record.getUncertainSinceMillis()) / PROGRESS_AGE_DIVISOR,
            2 * INITIAL_BACKOFF_MILLIS,
            MAX_BACKOFF_CAP_MILLIS);
    return Math.max(
        jitter.nextLong(delayMillis * 3 / 4, delayMillis), record.getRetryAtMillis() - nowMillis);
  }

  long computeDelayMillis(Ticket ticket, long nowMillis) {
    OpenStepRecord record = ticket.step.getRecord();
    int failureCount = record.getAttemptCount() + ticket.queryCount;
    long delayMillis = 0;
    // A change of the owner or the leader says nothing about the provider.
    if (failureCount > (record.getReason().equals(SendPermit.REVOCATION_REASON) ? 1 : 0)) {
      long capMillis =
          Math.clamp(
              (nowMillis - record.getScheduledAtMillis()) / 10,
              MIN_BACKOFF_CAP_MILLIS,
              MAX_BACKOFF_CAP_MILLIS);
      long backoffMillis =
          Math.min(
              INITIAL_BACKOFF_MILLIS << Math.min(failureCount - 1, MAX_BACKOFF_EXPONENT),
              capMillis);
      delayMillis = jitter.nextLong(backoffMillis / 2, backoffMillis);
    }
    return Math.max(delayMillis, record.getRetryAtMillis() - nowMillis);
  }
}
