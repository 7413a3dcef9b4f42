package dev.baton.core.state;

import dev.baton.protocol.OpenStepRecord;

/**
 * Bounds the time at which an uncertain attempt can reach its provider. Deadlines are in log time,
 * which never gains on real time and survives a change of leader. See
 * journal/operator-decisions.md.
 */
public final class DeliveryDeadlines {
  /** The gateway's TCP_USER_TIMEOUT, and the retransmission timeout that precedes it. */
  private static final long MAX_RETRANSMISSION_MILLIS = 11_000;

  private DeliveryDeadlines() {}

  /** Returns for how long a call can arrive if its sender can write for {@code writeMillis}. */
  public static long computeDeliveryMillis(long writeMillis) {
    // The margin is for clocks whose rates differ by 10%.
    return (writeMillis + MAX_RETRANSMISSION_MILLIS) * 11 / 10;
  }

  /** Returns the log time after which no ended attempt can arrive, which may have passed. */
  public static long getDeadlineMillis(OpenStep step) {
    OpenStepRecord record = step.getRecord();
    return step.mayHaveApplied()
        ? Math.max(record.getUnreportedUntilMillis(), record.getUnansweredUntilMillis())
        : 0;
  }
}
