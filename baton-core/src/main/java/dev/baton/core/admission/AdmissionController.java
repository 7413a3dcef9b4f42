package dev.baton.core.admission;

import dev.baton.protocol.ServerLoad;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  private static final long CONGESTED_HTTP_MILLIS = 500;

  /** Covers a server with a quarter of the reads that also gets those of the largest region. */
  private static final double FAILOVER_READ_MARGIN = 4;

  private static final long MIN_LARGE_BODY_BYTES = 64 << 10;

  /** Gives large bodies a reserve of 16 MiB, and a minimum rate of 1 MiB a second. */
  private static final double LARGE_BODY_UNIT_BYTES = 512 << 10;

  private final RateLimiter largeBodyLimiter = new RateLimiter(WorkClass.SIGNAL);
  private final RateLimiter readLimiter = new RateLimiter(WorkClass.READ);
  private final RateLimiter signalLimiter = new RateLimiter(WorkClass.SIGNAL);
  private final Map<ThrottleKey, ForwardingThrottle> throttles = new HashMap<>();
  private final Map<WorkClass, ShareSampler> samplers = new EnumMap<>(WorkClass.class);
  private final ShareSampler forwardedReadSampler = new ShareSampler();
  private final DecayingRate refusedStarts = new DecayingRate(Duration.ofSeconds(1));
  private final SustainedPressure sustainedPressure = new SustainedPressure();
  private final AtomicLong pendingBytes = new AtomicLong();
  private volatile @Nullable Pressure exhaustedStorage;
  private volatile Allowance allowance = Allowance.UNLIMITED;
  private volatile long httpDelayMillis;
  private volatile long linkDelayMillis;
  private volatile List<ServerLoad> peerLoads = List.of();

  public Allowance getAllowance() {
    return allowance;
  }

  /** Recomputes the allowance. The delays are standing ones, so a burst or a pause is no load. */
  public synchronized void updateLoad(ServerLoad load, long nowNanos) {
    long httpMillis = load.getHttp().getStandingMillis();
    var cluster = new ClusterDelay(load, peerLoads);
    Pressure storage = exhaustedStorage;
    Allowance threads =
        Allowance.UNLIMITED
            .withBacklogGrowthLimit(BacklogGrowth.computeLimit(cluster))
            .withMeanDelayMillis(cluster.computeMeanMillis())
            .withCpuRatio(ClusterDelay.computeCpuRatio(load))
            .withPressure(Resource.SHARD_THREADS, load.getShardThreads().getStandingMillis())
            .withPressure(Resource.RAFT_THREAD, load.getRaft().getStandingMillis())
            .withPressure(Resource.WORKERS, load.getWorkers().getStandingMillis());
    // Fewer tasks would not shorten a delay of commits that a link or a disk causes.
    sustainedPressure.recordPressure(threads.getPressure(WorkClass.START), nowNanos);
    Allowance updated =
        threads
            .withUsualRatio(WorkClass.START, sustainedPressure.computeStartRatio())
            .withPressure(Resource.HTTP_THREADS, Math.min(httpMillis, MAX_HTTP_MILLIS_FOR_SHARDS))
            .withPressure(Resource.COMMITS, load.getCommits().getStandingMillis());
    allowance =
        storage == null ? updated : updated.withPressure(storage.resource(), storage.value());
    httpDelayMillis = httpMillis;
  }

  /**
   * Sets the loads of those of the {@code peerCount} other servers that lead shards. They count
   * from the next update. A server that leads none is down, catching up or slow, so its clients'
   * reads are no surge here.
   */
  public synchronized void setPeerLoads(List<ServerLoad> loads, int peerCount) {
    peerLoads = loads;
    readLimiter.setUsualRateMargin(
        loads.size() < peerCount ? FAILOVER_READ_MARGIN : WorkClass.READ.getUsualRateMargin());
  }

  /** Sets the lag of this server's replicas if slow links cause it, and otherwise 0. */
  public void setLinkDelayMillis(long millis) {
    linkDelayMillis = millis;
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
            .withPressure(Resource.LINKS, linkDelayMillis)
            .withPressure(Resource.REQUEST_BODIES, bodyBacklogMillis);
    boolean isAdmitted =
        switch (workClass) {
          case READ -> readLimiter.tryAcquire(current, nowNanos);
          // The margin of its usual rate covers the clients of a failed region.
          case SIGNAL -> signalLimiter.tryAcquire(current, nowNanos);
          default ->
              samplers
                  .computeIfAbsent(workClass, unused -> new ShareSampler())
                  .isSampled(current.getShare(workClass));
        };
    if (!isAdmitted) {
      return describeRefusal(current, workClass);
    }
    ForwardingThrottle throttle = findThrottle(workClass, shard);
    return throttle == null ? null : throttle.findRefusal(nowNanos);
  }

  /**
   * As {@link #findRefusal}, for the declared size of a start's or a signal's body. A few large
   * ones are no surge by their number, and would use up the memory and the log of all small ones.
   * Every region stores them, so this server's own pressure decides.
   */
  public @Nullable String findBodyRefusal(long bodyBytes, long nowNanos) {
    if (bodyBytes < MIN_LARGE_BODY_BYTES) {
      return null;
    }
    Allowance current = allowance.withPressure(Resource.PENDING_REQUESTS, pendingBytes.get());
    synchronized (this) {
      if (largeBodyLimiter.tryAcquire(current, bodyBytes / LARGE_BODY_UNIT_BYTES, nowNanos)) {
        return null;
      }
    }
    return "This server limits large payloads: " + current.describeCause(WorkClass.SIGNAL) + ".";
  }

  /** {@code refusal} is the reason for which an admitted request has got OVERLOADED, or null. */
  public synchronized void recordResult(
      WorkClass workClass, int shard, @Nullable String refusal, long nowNanos) {
    ForwardingThrottle throttle = findThrottle(workClass, shard);
    if (throttle != null) {
      throttle.recordResult(refusal, nowNanos);
    }
    if (workClass == WorkClass.START && refusal != null) {
      refusedStarts.recordEvent(nowNanos);
    }
  }

  /** Describes why this server limits starts, if it does. */
  public synchronized Optional<String> findLimitingCause(long nowNanos) {
    // A mean delay without refusals is only a pause.
    return refusedStarts.getRatePerSecond(nowNanos) > 1
        ? allowance.findSurgeCause(WorkClass.START)
        : allowance.findLimitingCause(WorkClass.START);
  }

  /** Returns whether requests wait so long that their refusals will soon be too late. */
  public boolean isHttpCongested() {
    return httpDelayMillis >= CONGESTED_HTTP_MILLIS;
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
