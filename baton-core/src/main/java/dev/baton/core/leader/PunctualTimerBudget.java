package dev.baton.core.leader;

import dev.baton.core.state.TimerQueue;

/**
 * The rate at which a shard's timers fire whatever the load, because they are the usual work of
 * running tasks. It is a token bucket for a multiple of the recent rate. The excess is a backlog.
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

  void refillTokens(long nowMillis) {
    double elapsedSeconds = (nowMillis - updatedAtMillis) / 1e3;
    updatedAtMillis = nowMillis;
    usualRatePerSecond *= Math.exp(-elapsedSeconds / TIME_CONSTANT_SECONDS);
    double ratePerSecond = MIN_COUNT + USUAL_RATE_MULTIPLE * usualRatePerSecond;
    // The excess of a new term's tokens over one second's rate decays.
    tokenCount =
        tokenCount > ratePerSecond
            ? tokenCount * Math.exp(-elapsedSeconds / TIME_CONSTANT_SECONDS)
            : Math.min(ratePerSecond, tokenCount + ratePerSecond * elapsedSeconds);
  }

  double getUsualRatePerSecond() {
    return usualRatePerSecond;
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
    usualRatePerSecond += 1 / TIME_CONSTANT_SECONDS;
  }
}
