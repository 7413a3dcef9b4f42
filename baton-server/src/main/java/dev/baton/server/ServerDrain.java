package dev.baton.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.core.Shard;
import dev.baton.gateway.HttpEffectGateway;
import dev.baton.server.cluster.NodeMonitor;
import dev.baton.server.shard.LocalShards;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares a server to exit without leaving the outcome of any call unknown. */
final class ServerDrain {
  private static final Logger logger = LoggerFactory.getLogger(ServerDrain.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** With no handover for this long, no other server is able to lead the remaining shards. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

  /** On slow disks a handover alone can take over 15 s. */
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(25);

  /** Exceeds the time until the status of a peer that got the same signal arrives. */
  private static final Duration PEER_STATUS_DELAY = Duration.ofSeconds(1);

  /** The time for handovers and the delivery of results, in addition to the longest call. */
  static final Duration TIMEOUT_MARGIN = Duration.ofSeconds(34);

  private final NodeMonitor monitor;
  private final LocalShards shards;
  private final HttpEffectGateway gateway;
  private final Duration drainTimeout;
  private final Stopwatch sinceStart = Stopwatch.createStarted();

  ServerDrain(
      NodeMonitor monitor,
      LocalShards shards,
      HttpEffectGateway gateway,
      Duration maxRequestTimeout) {
    this.monitor = monitor;
    this.shards = shards;
    this.gateway = gateway;
    drainTimeout = maxRequestTimeout.plus(TIMEOUT_MARGIN);
  }

  void run() {
    logger.info("Draining: handing over leader_count={} shards", countLeaderShards());
    monitor.markDraining();
    waitForHandovers();

    gateway.stopAdmission();
    logger.info("Draining: waiting for open_call_count={} calls", gateway.getOpenCallCount());
    boolean isDrained =
        waitUntil(() -> gateway.getOpenCallCount() == 0, drainTimeout)
            && waitUntil(this::areResultsSaved, DELIVERY_TIMEOUT);
    monitor.markResultsSaved();
    waitForDrainingPeers();

    if (isDrained) {
      logger.info("Drained");
    } else {
      logger.warn("Drained without a quorum: call results that are not saved will be reconciled");
    }
  }

  /** Servers that stop together need each other's votes until all their results are saved. */
  private void waitForDrainingPeers() {
    Stopwatch sinceLastReport = Stopwatch.createStarted();
    var _ =
        waitUntil(
            () -> {
              if (monitor.isAnyServerAwaitingResults()) {
                sinceLastReport.reset().start();
              }
              return sinceLastReport.elapsed().compareTo(PEER_STATUS_DELAY) >= 0;
            },
            drainTimeout);
  }

  private void waitForHandovers() {
    while (true) {
      long leaderCount = countLeaderShards();
      if (leaderCount == 0
          || !waitUntil(() -> countLeaderShards() < leaderCount, HANDOVER_TIMEOUT)) {
        return;
      }
    }
  }

  private long countLeaderShards() {
    return shards.getHosts().stream().filter(host -> host.getLeaderTerm() != 0).count();
  }

  private boolean areResultsSaved() {
    return shards
        .inspectShards(Shard::areResultsSaved)
        .thenApply(results -> !results.contains(false))
        // A shard thread can be blocked.
        .completeOnTimeout(false, drainTimeout.minus(sinceStart.elapsed()).toMillis(), MILLISECONDS)
        .join();
  }

  private boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    do {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      if (condition.getAsBoolean()) {
        return true;
      }
    } while (stopwatch.elapsed().compareTo(timeout) < 0
        && sinceStart.elapsed().compareTo(drainTimeout) < 0);
    return false;
  }
}
