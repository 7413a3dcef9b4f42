package dev.baton.core.admission;

import dev.baton.protocol.ServerLoad;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Turns one server's measurements into its {@link Allowance}, and admits its clients' requests
 * before their bodies are read. Thread-safe.
 *
 * <p>A read costs mainly this server, so its rate is limited here. A start or a signal costs its
 * shard's leader, which limits it by the shard's rate, since that does not change when clients fail
 * over. This server refuses one only for its own resources, or on behalf of that leader.
 */
public final class AdmissionController {
  private record ThrottleKey(WorkClass workClass, int shard) {}

  /**
   * Delayed HTTP threads stop the surges of this server's shards, but not their usual work, most of
   * which arrives through other servers.
   */
  private static final long MAX_HTTP_MILLIS_FOR_SHARDS = 200;

  private final RateLimiter readLimiter = new RateLimiter(WorkClass.READ);
  private final Map<ThrottleKey, ForwardingThrottle> throttles = new HashMap<>();
  private final Map<WorkClass, ShareSampler> samplers = new EnumMap<>(WorkClass.class);
  private final ShareSampler forwardedReadSampler = new ShareSampler();
  private final AtomicLong pendingBytes = new AtomicLong();
  private volatile @Nullable Pressure exhaustedStorage;
  private volatile Allowance allowance = Allowance.UNLIMITED;
  private volatile long httpDelayMillis;

  public Allowance getAllowance() {
    return allowance;
  }

  /** Recomputes the allowance. The delays are standing ones, so a burst or a pause is no load. */
  public void updateLoad(ServerLoad load) {
    long httpMillis = load.getHttp().getStandingMillis();
    Pressure storage = exhaustedStorage;
    Allowance updated =
        Allowance.UNLIMITED
            .withCpuRatio(
                (double) load.getCpuUsedMillicores()
                    / Math.max(1, load.getCpuAvailableMillicores()))
            .withPressure(Resource.HTTP_THREADS, Math.min(httpMillis, MAX_HTTP_MILLIS_FOR_SHARDS))
            .withPressure(Resource.SHARD_THREADS, load.getShardThreads().getStandingMillis())
            .withPressure(Resource.RAFT_THREAD, load.getRaft().getStandingMillis())
            .withPressure(Resource.COMMITS, load.getCommits().getStandingMillis())
            .withPressure(Resource.WORKERS, load.getWorkers().getStandingMillis());
    allowance =
        storage == null ? updated : updated.withPressure(storage.resource(), storage.value());
    httpDelayMillis = httpMillis;
  }

  /** Sets the heap or disk that is exhausted, or null. It counts from the next update. */
  public void setExhaustedStorage(@Nullable Pressure pressure) {
    exhaustedStorage = pressure;
  }

  /**
   * Returns null if a client's request is admitted, and otherwise the reason. The result of an
   * admitted start or signal must be passed to {@link #recordResult}.
   *
   * @param shard that of the task, for a start or a signal
   * @param bodyBacklogMillis for how long the request's connection has had many incomplete bodies
   */
  public synchronized @Nullable String findRefusal(
      WorkClass workClass, int shard, long bodyBacklogMillis, long nowNanos) {
    boolean isRead = workClass == WorkClass.READ;
    Allowance current =
        (isRead ? allowance : Allowance.UNLIMITED)
            .withPressure(Resource.HTTP_THREADS, httpDelayMillis)
            .withPressure(Resource.PENDING_REQUESTS, pendingBytes.get())
            .withPressure(Resource.REQUEST_BODIES, bodyBacklogMillis);
    boolean isAdmitted =
        isRead
            ? readLimiter.tryAcquire(current, nowNanos)
            : samplers
                .computeIfAbsent(workClass, unused -> new ShareSampler())
                .isSampled(current.getShare(workClass));
    if (!isAdmitted) {
      return describeRefusal(current, workClass);
    }
    ForwardingThrottle throttle = findThrottle(workClass, shard);
    return throttle == null ? null : throttle.findRefusal(nowNanos);
  }

  /** {@code refusal} is the reason for which an admitted request has got OVERLOADED, or null. */
  public synchronized void recordResult(
      WorkClass workClass, int shard, @Nullable String refusal, long nowNanos) {
    ForwardingThrottle throttle = findThrottle(workClass, shard);
    if (throttle != null) {
      throttle.recordResult(refusal, nowNanos);
    }
  }

  /** Returns whether requests wait so long that even their refusals may soon be too late. */
  public boolean isHttpCongested() {
    return httpDelayMillis > MAX_HTTP_MILLIS_FOR_SHARDS;
  }

  /** As {@link #findRefusal}, for a read that another server has admitted. */
  public synchronized @Nullable String findForwardedReadRefusal() {
    Allowance current = allowance;
    return forwardedReadSampler.isSampled(current.getShare(WorkClass.READ))
        ? null
        : describeRefusal(current, WorkClass.READ);
  }

  /** Counts a request's memory and returns null, or returns the reason for its refusal. */
  public @Nullable String tryReserveMemory(WorkClass workClass, long sizeBytes) {
    Allowance current =
        Allowance.UNLIMITED.withPressure(Resource.PENDING_REQUESTS, pendingBytes.get());
    if (current.getShare(workClass) == 0) {
      return describeRefusal(current, workClass);
    }
    pendingBytes.addAndGet(sizeBytes);
    return null;
  }

  public void releaseMemory(long sizeBytes) {
    pendingBytes.addAndGet(-sizeBytes);
  }

  private @Nullable ForwardingThrottle findThrottle(WorkClass workClass, int shard) {
    return workClass == WorkClass.START || workClass == WorkClass.SIGNAL
        ? throttles.computeIfAbsent(
            new ThrottleKey(workClass, shard), unused -> new ForwardingThrottle())
        : null;
  }

  private static String describeRefusal(Allowance current, WorkClass workClass) {
    return "This server " + current.describeRefusal(workClass) + ".";
  }

  /** Selects a fraction of a sequence, evenly spaced. */
  private static final class ShareSampler {
    private double credit;

    boolean isSampled(double share) {
      credit += share;
      boolean isSampled = credit >= 1;
      credit -= isSampled ? 1 : 0;
      return isSampled;
    }
  }
}
