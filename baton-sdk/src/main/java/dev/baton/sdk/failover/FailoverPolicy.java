package dev.baton.sdk.failover;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the requests of one client have learned about its servers. Index 0 is the nearest server.
 * Thread-safe. See journal/client-hedging.md.
 */
public final class FailoverPolicy {
  /** The Retry-After header of a 429 reply. */
  static final long OVERLOAD_BACKOFF_NANOS = SECONDS.toNanos(1);

  private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(10);
  private static final Duration EVIDENCE_TIME_CONSTANT = Duration.ofMillis(250);

  /**
   * The order in which one request tries the servers.
   *
   * @param isProbe whether the first server is an avoided one, which may have recovered
   */
  record ServerOrder(List<Integer> serverIndexes, boolean isProbe) {}

  private static final class Server {
    /** Timely answers, less late and failed attempts. */
    final DecayingCount answerBalance = new DecayingCount(EVIDENCE_TIME_CONSTANT);

    boolean isAvoided;
    long lastProbeNanos;
  }

  private final List<Server> servers;
  private final HedgeDelay readHedgeDelay = new HedgeDelay();
  private final HedgeDelay writeHedgeDelay = new HedgeDelay();
  private final HedgeBudget hedgeBudget = new HedgeBudget();
  private final RetryBudget retryBudget;
  private long hedgesSuspendedUntilNanos;

  public FailoverPolicy(int serverCount, long nowNanos) {
    servers = IntStream.range(0, serverCount).mapToObj(unused -> new Server()).toList();
    hedgesSuspendedUntilNanos = nowNanos;
    retryBudget = new RetryBudget(nowNanos);
  }

  /** Avoided servers come last, except for one probe in each interval. */
  synchronized ServerOrder orderServers(long nowNanos) {
    retryBudget.recordRequest();
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, servers.size()).boxed().toList());
    indexes.sort(Comparator.comparing(index -> servers.get(index).isAvoided));
    for (int index = 0; index < indexes.getFirst(); index++) {
      Server nearerServer = servers.get(index);
      if (nowNanos - nearerServer.lastProbeNanos >= PROBE_INTERVAL_NANOS) {
        nearerServer.lastProbeNanos = nowNanos;
        indexes.remove(Integer.valueOf(index));
        indexes.addFirst(index);
        return new ServerOrder(indexes, true);
      }
    }
    return new ServerOrder(indexes, false);
  }

  synchronized long getHedgeDelayNanos(boolean isWrite) {
    return (isWrite ? writeHedgeDelay : readHedgeDelay).getDelayNanos();
  }

  synchronized boolean tryAcquireHedge(long nowNanos) {
    return nowNanos - hedgesSuspendedUntilNanos >= 0 && hedgeBudget.tryAcquireHedge(nowNanos);
  }

  /**
   * Suspends hedging. An overload is one of the shards' leaders, which every server forwards to.
   */
  synchronized void recordOverload(long nowNanos) {
    hedgesSuspendedUntilNanos = nowNanos + OVERLOAD_BACKOFF_NANOS;
  }

  synchronized boolean tryAcquireRetry(long nowNanos) {
    return retryBudget.tryAcquireRetry(nowNanos);
  }

  synchronized void recordSuccessfulRetry() {
    retryBudget.recordSuccessfulRetry();
  }

  /** Records an attempt that has failed, or has been open for the hedge delay. */
  synchronized void recordMiss(int serverIndex, long nowNanos) {
    servers.get(serverIndex).answerBalance.addCount(-1, nowNanos);
  }

  /** Records the first definite reply of a request. */
  synchronized void recordAnswer(
      int serverIndex, boolean isWrite, long latencyNanos, long nowNanos) {
    Server server = servers.get(serverIndex);
    server.isAvoided = false;
    if (latencyNanos < getHedgeDelayNanos(isWrite)) {
      server.answerBalance.addCount(1, nowNanos);
    }
    (isWrite ? writeHedgeDelay : readHedgeDelay).recordLatency(latencyNanos, nowNanos);
    hedgeBudget.recordAnswer(nowNanos);
  }

  /**
   * Records that a server which was tried later has answered first. A server that answers most
   * requests in time is kept: its late ones are those of a few shards, and late everywhere.
   */
  synchronized void recordLostRace(int serverIndex, long nowNanos) {
    Server server = servers.get(serverIndex);
    if (!server.isAvoided && server.answerBalance.getCount(nowNanos) < 0) {
      server.isAvoided = true;
      server.lastProbeNanos = nowNanos;
    }
  }
}
