package dev.baton.server;

import com.google.protobuf.ByteString;
import dev.baton.gateway.HttpEffectGateway;
import dev.baton.gateway.limit.RateCoordinatorClient;
import dev.baton.server.cluster.ClusterDirectory;
import dev.baton.server.routing.ServiceIds;
import dev.baton.server.shard.ShardHost;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Carries the gateways' requests for shares of the cluster-wide rate limits. */
final class RateBudgetChannel implements RateCoordinatorClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final PeerTransport transport;
  private final ClusterDirectory directory;

  RateBudgetChannel(PeerTransport transport, ClusterDirectory directory) {
    this.transport = transport;
    this.directory = directory;
  }

  @Override
  public CompletableFuture<ByteString> sendRequest(int coordinatorIndex, ByteString request) {
    int shard = getCoordinatorShard(coordinatorIndex);
    String nodeName = directory.findLeader(shard);
    if (nodeName == null) {
      return CompletableFuture.failedFuture(
          new IOException("No leader of shard=" + shard + " is reachable"));
    }
    return transport.sendRequest(
        nodeName, Lane.CONTROL, 0, ServiceIds.RATE_BUDGET, request, TIMEOUT);
  }

  /**
   * Passes requests to {@code gateway}. The returned listener starts and stops its coordinators.
   */
  ShardHost.LeadershipListener attachGateway(HttpEffectGateway gateway) {
    transport.registerHandler(
        ServiceIds.RATE_BUDGET, (_, request) -> gateway.handleRateRequest(request));
    return (shard, isLeader) -> {
      for (int index = 0; index < COORDINATOR_COUNT; index++) {
        if (shard == getCoordinatorShard(index) && isLeader) {
          gateway.startRateCoordination(index);
        } else if (shard == getCoordinatorShard(index)) {
          gateway.stopRateCoordination(index);
        }
      }
    };
  }

  /** Returns the shard whose leader coordinates. The count is 0 until the membership is known. */
  private int getCoordinatorShard(int coordinatorIndex) {
    int shardCount = directory.getShardCount();
    return shardCount == 0 ? coordinatorIndex : coordinatorIndex % shardCount;
  }
}
