package dev.baton.core.admission;

import java.time.Duration;

/**
 * Limits a shard's starts by the work that they will cause. Delays do that for tasks that call at
 * once, but not for tasks that first sleep, which cost little until all of them wake. So starts
 * that have caused no calls yet are charged the cost of a task in the last steady state, in which
 * tasks ended as fast as they started. Not thread-safe.
 */
final class StartCeiling {
  private static final Duration RECENT_WINDOW = Duration.ofSeconds(3);
  private static final int MEAN_WINDOW_SECONDS = 10;

  /** The greatest difference between the rates of starts and of ends, relative to the former. */
  private static final double MAX_STEADY_IMBALANCE = 0.25;

  /** Below this, fixed costs dominate the CPU use, which then predicts nothing. */
  private static final double MIN_CPU_RATIO = 0.4;

  /** The part of its calls that a task is assumed to send together, at its start or its wake-up. */
  private static final double FIRST_CALLS_FRACTION = 0.2;

  /** Covers the requests that clients repeat after a takeover. */
  private static final double MIN_SURGE_MULTIPLE = 1.5;

  private static final double MIN_LIMIT_PER_SECOND = 50;

  /** Outside a steady state the limit doubles in 70 s, because new tasks may be cheaper. */
  private static final double RELAXATION_PER_SECOND = 0.01;

  private final DecayingRate recentStarts = new DecayingRate(RECENT_WINDOW);
  private final DecayingRate recentCalls = new DecayingRate(RECENT_WINDOW);
  private final DecayingRate meanStarts = new DecayingRate(Duration.ofSeconds(MEAN_WINDOW_SECONDS));
  private final DecayingRate meanCalls = new DecayingRate(Duration.ofSeconds(MEAN_WINDOW_SECONDS));
  private double meanLiveTaskCount;
  private double meanCpuRatio;
  private double endsPerSecond;
  private double steadyCallsPerSecond;
  private double callsPerTask = 1;
  private double limitPerSecond = Double.POSITIVE_INFINITY;
  private long lastUpdateNanos;

  boolean isReached(long nowNanos) {
    double addedCallsPerSecond =
        Math.max(0, recentCalls.getRatePerSecond(nowNanos) - steadyCallsPerSecond);
    double callingStartsPerSecond = addedCallsPerSecond / (FIRST_CALLS_FRACTION * callsPerTask);
    return recentStarts.getRatePerSecond(nowNanos) - callingStartsPerSecond >= limitPerSecond;
  }

  /** Returns the mean rate at which tasks have ended in the last 10 s. */
  double getEndsPerSecond() {
    return endsPerSecond;
  }

  /** Counts the starts and the calls of one log entry. */
  void recordWork(
      int startCount, int callCount, int liveTaskCount, double cpuRatio, long nowNanos) {
    double elapsedSeconds = Math.max(0, nowNanos - lastUpdateNanos) / 1e9;
    lastUpdateNanos = nowNanos;
    double weight = 1 - Math.exp(-elapsedSeconds / MEAN_WINDOW_SECONDS);
    meanLiveTaskCount += weight * (liveTaskCount - meanLiveTaskCount);
    meanCpuRatio += weight * (cpuRatio - meanCpuRatio);
    recentStarts.recordEvents(startCount, nowNanos);
    meanStarts.recordEvents(startCount, nowNanos);
    recentCalls.recordEvents(callCount, nowNanos);
    meanCalls.recordEvents(callCount, nowNanos);

    double startsPerSecond = meanStarts.getRatePerSecond(nowNanos);
    // An exponential mean lags a linear trend by its time constant.
    double growthPerSecond = (liveTaskCount - meanLiveTaskCount) / MEAN_WINDOW_SECONDS;
    endsPerSecond = startsPerSecond - growthPerSecond;
    if (Math.abs(growthPerSecond) >= MAX_STEADY_IMBALANCE * startsPerSecond) {
      limitPerSecond *= Math.exp(RELAXATION_PER_SECOND * elapsedSeconds);
    } else if (meanCpuRatio < MIN_CPU_RATIO) {
      limitPerSecond = Double.POSITIVE_INFINITY;
    } else {
      double multiple = 1 + (1 / meanCpuRatio - 1) / FIRST_CALLS_FRACTION;
      limitPerSecond =
          Math.max(MIN_LIMIT_PER_SECOND, Math.max(MIN_SURGE_MULTIPLE, multiple) * endsPerSecond);
      steadyCallsPerSecond = meanCalls.getRatePerSecond(nowNanos);
      callsPerTask = Math.max(1, steadyCallsPerSecond / endsPerSecond);
    }
  }
}
