package dev.baton.core.leader;

import dev.baton.core.state.TimerQueue;

/**
 * The rate at which a shard's timers fire under any short delay, because they are the usual work of
 * running tasks. It is a token bucket for a multiple of the recent rate. The excess is a backlog.
 *
 * <p>The upper half of the timer share scales this bucket's rate, and the lower half the backlog's.
 * So timers that must wait for capacity fire oldest first.
 */
final class PunctualTimerBudget {
  /** Longer than a takeover, so that the timers that it has delayed are no backlog. */
  static final long MAX_LATENESS_MILLIS = 3_000;

  private static final double USUAL_RATE_MULTIPLE = 1.5;
  private static final double TIME_CONSTANT_SECONDS = 10;
  private static final double MIN_COUNT = 32;
  private static final long SAMPLE_PERIOD_MILLIS = 1_000;

  /** A higher estimate more likely comes from a burst. */
  private static final int MAX_ESTIMATED_RATE_PER_SECOND = 256;

  /** The part of the usual rate that fires at a timer share of 0. */
  private static final double MIN_BACKLOG_FRACTION = 0.4;

  private double timerShare = 1;
  private double usualRatePerSecond;
  private double tokenCount;
  private long updatedAtMillis;

  /** Estimates the usual rate from the timers that are due within a second of {@code nowMillis}. */
  PunctualTimerBudget(TimerQueue timers, long nowMillis) {
    usualRatePerSecond =
        (double)
            timers.listDueTimers(nowMillis + SAMPLE_PERIOD_MILLIS).reversed().stream()
                .takeWhile(timer -> timer.getDueAtMillis() > nowMillis - SAMPLE_PERIOD_MILLIS)
                .limit(MAX_ESTIMATED_RATE_PER_SECOND)
                .count();
    tokenCount = MIN_COUNT + 2 * usualRatePerSecond;
    updatedAtMillis = nowMillis;
  }

  /** {@code newTimerShare} is from the allowance. Below 1, the usual rate does not change. */
  void refillTokens(double newTimerShare, long nowMillis) {
    timerShare = newTimerShare;
    double elapsedSeconds = (nowMillis - updatedAtMillis) / 1e3;
    updatedAtMillis = nowMillis;
    usualRatePerSecond *= timerShare < 1 ? 1 : Math.exp(-elapsedSeconds / TIME_CONSTANT_SECONDS);
    double ratePerSecond = MIN_COUNT + USUAL_RATE_MULTIPLE * usualRatePerSecond;
    // The excess of a new term's tokens over one second's rate decays.
    tokenCount =
        tokenCount > ratePerSecond
            ? tokenCount * Math.exp(-elapsedSeconds / TIME_CONSTANT_SECONDS)
            : Math.min(
                ratePerSecond,
                tokenCount + Math.max(0, 2 * timerShare - 1) * ratePerSecond * elapsedSeconds);
  }

  /**
   * At the usual rate, the timers of a delay of T wait for at most T more, although later ones pass
   * them.
   */
  double computeMinBacklogRatePerSecond() {
    return usualRatePerSecond
        * Math.min(1, MIN_BACKLOG_FRACTION + 2 * timerShare * (1 - MIN_BACKLOG_FRACTION));
  }

  boolean tryAcquireToken() {
    if (tokenCount < 1) {
      return false;
    }
    tokenCount--;
    return true;
  }

  /** Counts a timer that has fired within {@link #MAX_LATENESS_MILLIS}, with or without a token. */
  void recordTimer() {
    usualRatePerSecond += timerShare < 1 ? 0 : 1 / TIME_CONSTANT_SECONDS;
  }
}
