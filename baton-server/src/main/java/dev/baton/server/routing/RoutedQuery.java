package dev.baton.server.routing;

import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;

import dev.baton.core.query.QueryPlanner;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ResultCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads from the nearest replica, and from the leader if that replica fails or lags. */
final class RoutedQuery extends RoutedRequest<QueryResult> {
  private static final Duration NEAREST_REPLICA_TIMEOUT = Duration.ofMillis(600);

  /** Applies while the shard has a leader: a large history can take seconds to read and send. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private final ReplicaClient client;
  private final Query query;
  private List<String> replicaNames = List.of();

  RoutedQuery(int shard, Query query, ShardLocator locator, ReplicaClient client, long nowNanos) {
    super(shard, locator, nowNanos);
    this.client = client;
    this.query = query;
  }

  @Override
  @Nullable String selectTarget(int failureCount, Duration elapsed) {
    // Retries alternate between the leader and each replica in turn, because a leader that has just
    // caught up may still lack the history of a finished task.
    boolean prefersLeader =
        failureCount == 0 ? elapsed.compareTo(NEAREST_REPLICA_TIMEOUT) >= 0 : failureCount % 2 == 1;
    String leaderName = prefersLeader ? locator.findLeader(shard) : null;
    if (leaderName != null) {
      return leaderName;
    }
    // This runs at every tick, and the first attempt nearly always succeeds.
    if (failureCount > 0 || prefersLeader || replicaNames.isEmpty()) {
      replicaNames = locator.listReachableReplicas(shard);
    }
    return replicaNames.isEmpty() ? null : replicaNames.get(failureCount / 2 % replicaNames.size());
  }

  @Override
  CompletableFuture<QueryResult> sendAttempt(String nodeName) {
    return client.sendQuery(nodeName, shard, query, READ_TIMEOUT);
  }

  @Override
  Duration getTimeout() {
    return locator.findLeader(shard) == null ? QUORUM_TIMEOUT : READ_TIMEOUT;
  }

  @Override
  ResultCode getCode(QueryResult attemptResult) {
    return attemptResult.getCode();
  }

  @Override
  QueryResult buildTimeoutResult(boolean mayHaveApplied) {
    return QueryPlanner.buildFailure(
        RESULT_CODE_NO_QUORUM,
        "No majority of shard=%d confirmed the read in time. Try another region.".formatted(shard));
  }
}
