package dev.baton.core.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.protocol.Command;
import dev.baton.protocol.LogEntry;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits one shard's signals, and its starts of each task type. It outlives a term, and follows the
 * log, so a new leader knows the usual rates. Times are those of the shard clock, so that a
 * catch-up is no surge. Not thread-safe.
 */
public final class ShardAdmission {
  /** Further types share one limiter. */
  private static final int MAX_TYPE_COUNT = 256;

  /** Covers the random variation of the rate at which tasks end, and its fall in a takeover. */
  private static final double MAX_USUAL_STARTS_PER_END = 1.2;

  private final Map<String, RateLimiter> startLimitersByType = new HashMap<>();
  private final RateLimiter otherStartLimiter = new RateLimiter(WorkClass.START);
  private final StartCeiling ceiling = new StartCeiling();
  private final RateLimiter signalLimiter = new RateLimiter(WorkClass.SIGNAL);

  /** Returns whether a leader accepts {@code command}, and counts it. */
  public boolean tryAdmit(Command command, Allowance allowance, long nowMillis) {
    long nowNanos = MILLISECONDS.toNanos(nowMillis);
    return switch (WorkClass.classifyCommand(command)) {
      case START -> tryAdmitStart(getStartLimiter(command), allowance, nowNanos);
      case SIGNAL -> signalLimiter.tryAcquire(allowance, nowNanos);
      default -> !allowance.isCutOff(WorkClass.CONTROL);
    };
  }

  /**
   * Counts an applied entry, in which {@code callCount} calls have ended. {@code isOwnEntry} means
   * that {@link #tryAdmit} has seen it.
   */
  public void observeEntry(
      LogEntry entry, int callCount, boolean isOwnEntry, Allowance allowance, int liveTaskCount) {
    long nowNanos = MILLISECONDS.toNanos(entry.getTimeMillis());
    int startCount = 0;
    for (Command command : entry.getCommandsList()) {
      startCount += command.hasStartTask() ? 1 : 0;
      if (!isOwnEntry && command.hasStartTask()) {
        getStartLimiter(command).recordWork(nowNanos);
      } else if (!isOwnEntry && command.hasSignalTask()) {
        signalLimiter.recordWork(nowNanos);
      }
    }
    ceiling.recordWork(startCount, callCount, liveTaskCount, allowance.getCpuRatio(), nowNanos);
  }

  /**
   * Starts beyond the ends raise the load, so on saturated cores they are a surge however long they
   * have lasted.
   */
  private boolean tryAdmitStart(RateLimiter limiter, Allowance allowance, long nowNanos) {
    limiter.setMaxUsualRatePerSecond(
        allowance.getCpuRatio() >= Allowance.SATURATED_CPU_RATIO
            ? MAX_USUAL_STARTS_PER_END * ceiling.getEndsPerSecond()
            : Double.POSITIVE_INFINITY);
    return !ceiling.isReached(nowNanos) && limiter.tryAcquire(allowance, nowNanos);
  }

  private RateLimiter getStartLimiter(Command command) {
    String type = command.getStartTask().getSpecification().getType();
    return startLimitersByType.size() < MAX_TYPE_COUNT
        ? startLimitersByType.computeIfAbsent(type, unused -> new RateLimiter(WorkClass.START))
        : startLimitersByType.getOrDefault(type, otherStartLimiter);
  }
}
