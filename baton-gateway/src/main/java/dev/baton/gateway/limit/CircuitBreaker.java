package dev.baton.gateway.limit;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.port.MonotonicClock;
import java.time.Duration;

/**
 * Throttles requests to a provider while most of them fail. An open breaker admits a few probes a
 * second and two more requests for each success, so traffic returns exponentially. It is
 * thread-safe.
 */
public final class CircuitBreaker {
  private static final long BUCKET_NANOS = SECONDS.toNanos(1);
  private static final int MIN_FAILURE_COUNT = 20;
  private static final int PROBES_PER_SECOND = 10;
  private static final int PROBES_PER_SUCCESS = 2;
  private static final long IDLE_RESET_NANOS = SECONDS.toNanos(5);
  private static final Duration MAX_SUSPENSION = Duration.ofSeconds(60);

  private static final class Counts {
    int started;
    int succeeded;
    int failed;
  }

  private final MonotonicClock clock;
  private Counts current = new Counts();
  private Counts previous = new Counts();
  private long bucketStartedAtNanos;
  private long latestSuccessStartedAtNanos;
  private long suspendedUntilNanos;
  private long nextProbeAtNanos;
  private long lastDemandAtNanos;
  private int probeCreditCount;
  private boolean open;

  public CircuitBreaker(MonotonicClock clock) {
    this.clock = clock;
    long nowNanos = clock.getNanos();
    bucketStartedAtNanos = nowNanos;
    latestSuccessStartedAtNanos = nowNanos;
    suspendedUntilNanos = nowNanos;
    nextProbeAtNanos = nowNanos;
    lastDemandAtNanos = nowNanos;
  }

  public synchronized boolean isOpen() {
    closeIfIdle(clock.getNanos());
    return open || isSuspended();
  }

  public synchronized boolean tryAdmitRequest() {
    boolean isAdmitted = canAdmitRequest();
    if (isAdmitted) {
      recordAdmission();
    }
    return isAdmitted;
  }

  private boolean isSuspended() {
    return clock.getNanos() - suspendedUntilNanos < 0;
  }

  /** Counts as demand, but consumes no probe. */
  synchronized boolean canAdmitRequest() {
    long nowNanos = clock.getNanos();
    closeIfIdle(nowNanos);
    lastDemandAtNanos = nowNanos;
    return !isSuspended() && (!open || probeCreditCount > 0 || nowNanos - nextProbeAtNanos >= 0);
  }

  synchronized void recordAdmission() {
    if (!open) {
      return;
    }
    if (probeCreditCount > 0) {
      probeCreditCount--;
    } else {
      nextProbeAtNanos = clock.getNanos() + SECONDS.toNanos(1) / PROBES_PER_SECOND;
    }
  }

  /** Returns the start time to pass to {@link #recordSuccess} or {@link #recordFailure}. */
  public synchronized long recordStart() {
    long nowNanos = rotateBuckets();
    current.started++;
    return nowNanos;
  }

  public synchronized void recordSuccess(long startedAtNanos) {
    rotateBuckets();
    current.succeeded++;
    if (startedAtNanos - latestSuccessStartedAtNanos > 0) {
      latestSuccessStartedAtNanos = startedAtNanos;
    }
    open &= hasFailureMajority();
    probeCreditCount = open ? probeCreditCount + PROBES_PER_SUCCESS : 0;
  }

  public synchronized void recordFailure(long startedAtNanos) {
    // A later request has succeeded, so this timeout or lost connection describes the past.
    if (startedAtNanos - latestSuccessStartedAtNanos < 0) {
      return;
    }
    rotateBuckets();
    current.failed++;
    // Failures return sooner than successes. Comparing them with the starts too keeps the first few
    // failures of a burst from opening the breaker.
    int failedCount = current.failed + previous.failed;
    open |=
        failedCount >= MIN_FAILURE_COUNT
            && hasFailureMajority()
            && 2 * failedCount > current.started + previous.started;
  }

  /** Admits nothing for {@code duration}, or for a minute if that is shorter. */
  public synchronized void suspendRequests(Duration duration) {
    long untilNanos = clock.getNanos() + Math.min(duration.toNanos(), MAX_SUSPENSION.toNanos());
    if (untilNanos - suspendedUntilNanos > 0) {
      suspendedUntilNanos = untilNanos;
    }
  }

  /**
   * A server that has handed over its shards sends no probe, and must not throttle them when they
   * return.
   */
  private void closeIfIdle(long nowNanos) {
    open &= nowNanos - lastDemandAtNanos < IDLE_RESET_NANOS;
  }

  private boolean hasFailureMajority() {
    return current.failed + previous.failed > current.succeeded + previous.succeeded;
  }

  private long rotateBuckets() {
    long nowNanos = clock.getNanos();
    long ageNanos = nowNanos - bucketStartedAtNanos;
    if (ageNanos >= BUCKET_NANOS) {
      previous = ageNanos < 2 * BUCKET_NANOS ? current : new Counts();
      current = new Counts();
      bucketStartedAtNanos = nowNanos;
    }
    return nowNanos;
  }
}
