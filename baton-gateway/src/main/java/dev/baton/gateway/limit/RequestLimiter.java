package dev.baton.gateway.limit;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.port.MonotonicClock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the open requests to one provider, and throttles them while they fail. Each limit exists
 * for the provider and for each task, and no single task's failures open the provider's breaker. It
 * is thread-safe. See journal/bugs/K27.md.
 */
public final class RequestLimiter {
  private static final long MAX_OPEN_BYTES = 256 << 20;
  private static final long SAMPLE_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long FAILURE_RETENTION_NANOS = SECONDS.toNanos(5);

  /** Exists while the task has open requests, recent failures or an open breaker. */
  private static final class TaskUsage {
    final CircuitBreaker breaker;
    int openCount;
    long openBytes;
    boolean throttled;
    long nextStartSampleAtNanos;
    long nextFailureSampleAtNanos;
    long nextProbeAtNanos;
    long retainedUntilNanos;

    TaskUsage(MonotonicClock clock) {
      breaker = new CircuitBreaker(clock);
      long nowNanos = clock.getNanos();
      nextStartSampleAtNanos = nowNanos;
      nextFailureSampleAtNanos = nowNanos;
      nextProbeAtNanos = nowNanos;
      retainedUntilNanos = nowNanos;
    }

    boolean isExpired(long nowNanos) {
      return openCount == 0 && nowNanos - retainedUntilNanos >= 0 && !breaker.isOpen();
    }
  }

  /** The capacity of one request. Its methods must not be called after {@link #releaseSlot}. */
  public final class Slot {
    private final String taskId;
    private final TaskUsage task;
    private final int requestBytes;
    private long startedAtNanos;

    private Slot(String taskId, TaskUsage task, int requestBytes) {
      this.taskId = taskId;
      this.task = task;
      this.requestBytes = requestBytes;
    }

    public void recordStart() {
      synchronized (RequestLimiter.this) {
        startedAtNanos = task.breaker.recordStart();
        if (startedAtNanos - task.nextStartSampleAtNanos >= 0) {
          task.nextStartSampleAtNanos = startedAtNanos + SAMPLE_INTERVAL_NANOS;
          providerBreaker.recordStart();
        }
      }
    }

    public void recordSuccess() {
      synchronized (RequestLimiter.this) {
        task.breaker.recordSuccess(startedAtNanos);
        task.nextProbeAtNanos = clock.getNanos();
        providerBreaker.recordSuccess(startedAtNanos);
      }
    }

    /** The provider's breaker counts one failure a second for each task. */
    public void recordFailure() {
      synchronized (RequestLimiter.this) {
        long nowNanos = clock.getNanos();
        task.breaker.recordFailure(startedAtNanos);
        task.retainedUntilNanos = nowNanos + FAILURE_RETENTION_NANOS;
        if (nowNanos - task.nextFailureSampleAtNanos >= 0) {
          task.nextFailureSampleAtNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
          providerBreaker.recordFailure(startedAtNanos);
        }
      }
    }

    /** Suspends all tasks, because a provider counts requests for the account. */
    public void recordRateLimit(Duration retryAfter) {
      suspendRequests(retryAfter);
    }

    public void releaseSlot() {
      synchronized (RequestLimiter.this) {
        addUsage(task, -1, -requestBytes);
        if (task.isExpired(clock.getNanos())) {
          tasks.remove(taskId);
        }
      }
    }
  }

  private final MonotonicClock clock;
  private final CircuitBreaker providerBreaker;
  private final Map<String, TaskUsage> tasks = new HashMap<>();
  private int openCount;
  private long openBytes;
  private long nextExpiryScanAtNanos;

  public RequestLimiter(MonotonicClock clock) {
    this.clock = clock;
    providerBreaker = new CircuitBreaker(clock);
    nextExpiryScanAtNanos = clock.getNanos();
  }

  public synchronized @Nullable Slot tryAcquireSlot(
      String taskId, int requestBytes, long maxOpenCount) {
    long nowNanos = clock.getNanos();
    removeExpiredTasks(nowNanos);
    long freeCount = maxOpenCount - openCount;
    long freeBytes = MAX_OPEN_BYTES - openBytes;
    boolean isCircuitOpen = providerBreaker.isOpen();
    TaskUsage task = tasks.get(taskId);
    if (task != null) {
      // The probes of an open breaker are spread over tasks, or one that always fails would keep
      // it open.
      task.throttled =
          !task.breaker.canAdmitRequest()
              || (isCircuitOpen && nowNanos - task.nextProbeAtNanos < 0)
              || !TaskShare.allowsRequest(task.openCount, 1, freeCount)
              || !TaskShare.allowsRequest(task.openBytes, requestBytes, freeBytes);
      if (task.throttled) {
        return null;
      }
    }
    if (freeCount < 1 || freeBytes < requestBytes || !providerBreaker.tryAdmitRequest()) {
      return null;
    }
    if (task == null) {
      task = new TaskUsage(clock);
      tasks.put(taskId, task);
    }
    task.breaker.recordAdmission();
    if (isCircuitOpen) {
      task.nextProbeAtNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
    }
    addUsage(task, 1, requestBytes);
    return new Slot(taskId, task, requestBytes);
  }

  /** Returns whether a limit of the task itself refused its latest request. */
  public synchronized boolean isTaskThrottled(String taskId) {
    TaskUsage task = tasks.get(taskId);
    return task != null && task.throttled;
  }

  public synchronized int getOpenCount() {
    return openCount;
  }

  public boolean isCircuitOpen() {
    return providerBreaker.isOpen();
  }

  /** Admits no request of any task for {@code duration}. */
  public void suspendRequests(Duration duration) {
    providerBreaker.suspendRequests(duration);
  }

  private void addUsage(TaskUsage task, int countDelta, int bytesDelta) {
    openCount += countDelta;
    openBytes += bytesDelta;
    task.openCount += countDelta;
    task.openBytes += bytesDelta;
  }

  private void removeExpiredTasks(long nowNanos) {
    if (nowNanos - nextExpiryScanAtNanos >= 0) {
      nextExpiryScanAtNanos = nowNanos + FAILURE_RETENTION_NANOS;
      tasks.values().removeIf(task -> task.isExpired(nowNanos));
    }
  }
}
