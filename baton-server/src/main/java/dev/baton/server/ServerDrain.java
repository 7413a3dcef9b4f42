package dev.baton.server;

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

  private final NodeMonitor monitor;
  private final LocalShards shards;
  private final HttpEffectGateway gateway;

  ServerDrain(NodeMonitor monitor, LocalShards shards, HttpEffectGateway gateway) {
    this.monitor = monitor;
    this.shards = shards;
    this.gateway = gateway;
  }

  void run() {
    logger.info("Draining: handing over leader_count={} shards", countLeaderShards());
    monitor.markDraining();
    waitForHandovers();

    gateway.stopAdmission();
    logger.info("Draining: waiting for open_call_count={} calls", gateway.getOpenCallCount());
    // Every call ends within its provider's request_timeout.
    while (gateway.getOpenCallCount() > 0) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }

    if (waitUntil(this::areResultsSaved, DELIVERY_TIMEOUT)) {
      logger.info("Drained");
    } else {
      logger.warn("Drained without a quorum: call results that are not saved will be reconciled");
    }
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
    return !shards.inspectShards(Shard::areResultsSaved).join().contains(false);
  }

  private static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    do {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      if (condition.getAsBoolean()) {
        return true;
      }
    } while (stopwatch.elapsed().compareTo(timeout) < 0);
    return false;
  }
}
