package dev.baton.server;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.port.CommandRouter;
import dev.baton.gateway.HttpEffectGateway;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.GatewayReport;
import dev.baton.server.cluster.NodeMonitor;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares a server to exit without leaving the outcome of any call unknown. */
final class ServerDrain {
  private static final Logger logger = LoggerFactory.getLogger(ServerDrain.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** With no handover for this long, no other server is able to lead the remaining shards. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(10);

  private final NodeMonitor monitor;
  private final LocalShards shards;
  private final HttpEffectGateway gateway;
  private final CommandRouter router;

  ServerDrain(
      NodeMonitor monitor, LocalShards shards, HttpEffectGateway gateway, CommandRouter router) {
    this.monitor = monitor;
    this.shards = shards;
    this.gateway = gateway;
    this.router = router;
  }

  void run() {
    logger.info("Draining: handing over leader_count={} shards", listLeaderShards().size());
    monitor.markDraining();
    waitForHandovers();

    gateway.stopAdmission();
    logger.info("Draining: waiting for open_call_count={} calls", gateway.getOpenCallCount());
    // Every call ends within its provider's request_timeout.
    while (gateway.getOpenCallCount() > 0) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }

    boolean isDelivered = waitUntil(this::areReportsDelivered, DELIVERY_TIMEOUT);
    if (commitQueuedCommands() && isDelivered) {
      logger.info("Drained");
    } else {
      logger.warn("Drained without a quorum: call results that are not saved will be reconciled");
    }
  }

  private void waitForHandovers() {
    while (true) {
      int leaderCount = listLeaderShards().size();
      if (leaderCount == 0
          || !waitUntil(() -> listLeaderShards().size() < leaderCount, HANDOVER_TIMEOUT)) {
        return;
      }
    }
  }

  private List<Integer> listLeaderShards() {
    return shards.getHosts().stream()
        .filter(host -> host.getLeaderTerm() != 0)
        .map(ShardHost::getIndex)
        .toList();
  }

  private boolean areReportsDelivered() {
    return !shards
        .inspectShards(shard -> shard.isLeader() || shard.isDrained())
        .join()
        .contains(false);
  }

  /** An empty report commits only after the results that the remaining leaders have queued. */
  private boolean commitQueuedCommands() {
    Command barrier =
        Command.newBuilder().setGatewayReport(GatewayReport.getDefaultInstance()).build();
    List<CompletableFuture<CommandResult>> results = new ArrayList<>();
    for (int shard : listLeaderShards()) {
      var result = new CompletableFuture<CommandResult>();
      router.submitCommand(shard, barrier, result::complete);
      results.add(result);
    }
    return results.stream().map(CompletableFuture::join).filter(CommandResults::isOk).count()
        == results.size();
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
