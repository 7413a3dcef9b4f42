package dev.baton.server;

import com.google.protobuf.ByteString;
import dev.baton.gateway.HttpEffectGateway;
import dev.baton.gateway.limit.RateCoordinatorClient;
import dev.baton.server.routing.ServiceIds;
import dev.baton.server.routing.ShardLocator;
import dev.baton.server.shard.ShardHost;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Carries the gateways' requests for shares of the cluster-wide rate limits. */
final class RateBudgetChannel implements RateCoordinatorClient {
  /** The leader of this shard coordinates. */
  private static final int COORDINATOR_SHARD = 0;

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final PeerTransport transport;
  private final ShardLocator locator;

  RateBudgetChannel(PeerTransport transport, ShardLocator locator) {
    this.transport = transport;
    this.locator = locator;
  }

  @Override
  public CompletableFuture<ByteString> sendRequest(ByteString request) {
    String nodeName = locator.findLeader(COORDINATOR_SHARD);
    if (nodeName == null) {
      return CompletableFuture.failedFuture(
          new IOException("No leader of shard=" + COORDINATOR_SHARD + " is reachable"));
    }
    return transport.sendRequest(
        nodeName, Lane.CONTROL, 0, ServiceIds.RATE_BUDGET, request, TIMEOUT);
  }

  /** Passes requests to {@code gateway}. The returned listener starts and stops its coordinator. */
  ShardHost.LeadershipListener attachGateway(HttpEffectGateway gateway) {
    transport.registerHandler(
        ServiceIds.RATE_BUDGET, (_, request) -> gateway.handleRateRequest(request));
    return (shard, isLeader) -> {
      if (shard == COORDINATOR_SHARD && isLeader) {
        gateway.startRateCoordination();
      } else if (shard == COORDINATOR_SHARD) {
        gateway.stopRateCoordination();
      }
    };
  }
}
