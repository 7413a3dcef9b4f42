package dev.baton.server.routing;

import static dev.baton.protocol.ResultCode.RESULT_CODE_OVERLOADED;

import dev.baton.core.admission.AdmissionController;
import dev.baton.core.admission.WorkClass;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.port.MonotonicClock;
import dev.baton.core.query.QueryPlanner;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.transport.PeerTransport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes requests to replicas on any server, and retries them until they time out. */
public final class ClusterRouter implements ShardRouter {
  /** The interval between calls of {@link #tick}, and therefore between retries. */
  public static final Duration TICK_INTERVAL = Duration.ofMillis(25);

  /** Estimates the memory of a pending request apart from its payload, HTTP state included. */
  private static final int REQUEST_OVERHEAD_BYTES = 2 << 10;

  private static final Logger logger = LoggerFactory.getLogger(ClusterRouter.class);

  private final Map<Integer, PendingRequests> requestsByShard = new ConcurrentHashMap<>();
  private final RouterParts parts;

  /** Also registers the handlers that pass other servers' requests to {@code localShards}. */
  public ClusterRouter(
      String nodeName,
      ShardRouter localShards,
      PeerTransport transport,
      ShardLocator locator,
      AdmissionController admission,
      MonotonicClock clock) {
    var client = new ReplicaClient(nodeName, localShards, transport, admission, clock);
    parts = new RouterParts(locator, client, new SlowReplicas(), admission, clock);
  }

  @Override
  public void submitCommand(int shard, Command command, Consumer<CommandResult> callback) {
    long sizeBytes = (long) command.getSerializedSize() + REQUEST_OVERHEAD_BYTES;
    String refusal =
        parts.admission().tryReserveMemory(WorkClass.classifyCommand(command), sizeBytes);
    if (refusal != null) {
      callback.accept(CommandResults.buildRejection(RESULT_CODE_OVERLOADED, "%s", refusal));
    } else {
      startRequest(new RoutedCommand(shard, command, parts, getQueue(shard)), sizeBytes, callback);
    }
  }

  @Override
  public void submitQuery(int shard, Query query, Consumer<QueryResult> callback) {
    submitQuery(shard, query, () -> false, callback);
  }

  @Override
  public void submitQuery(
      int shard, Query query, BooleanSupplier isAbandoned, Consumer<QueryResult> callback) {
    long sizeBytes = (long) query.getSerializedSize() + REQUEST_OVERHEAD_BYTES;
    String refusal = parts.admission().tryReserveMemory(WorkClass.classifyQuery(query), sizeBytes);
    if (refusal != null) {
      callback.accept(QueryPlanner.buildFailure(RESULT_CODE_OVERLOADED, refusal));
    } else {
      var request = new RoutedQuery(shard, query, isAbandoned, parts, getQueue(shard));
      startRequest(request, sizeBytes, callback);
    }
  }

  private PendingRequests getQueue(int shard) {
    return requestsByShard.computeIfAbsent(shard, _ -> new PendingRequests());
  }

  private <R> void startRequest(RoutedRequest<R> request, long sizeBytes, Consumer<R> callback) {
    var _ =
        request
            .getResult()
            .thenAccept(
                result -> {
                  parts.admission().releaseMemory(sizeBytes);
                  callback.accept(result);
                })
            .exceptionally(
                failure -> {
                  logger.error("A callback of shard={} failed", request.shard, failure);
                  return null;
                });
    request.advance(parts.locator().findLeader(request.shard), parts.clock().getNanos());
  }

  /** Retries and times out the requests that are due. */
  public void tick() {
    requestsByShard.forEach(
        (shard, requests) -> {
          if (requests.hasRequests()) {
            advanceRequests(shard, requests, parts.clock().getNanos());
          }
        });
  }

  private void advanceRequests(int shard, PendingRequests requests, long nowNanos) {
    List<String> reachableNames = parts.locator().listReachableReplicas(shard);
    var routes =
        new PendingRequests.Routes(
            parts.locator().findLeader(shard),
            reachableNames,
            reachableNames.stream()
                .filter(name -> parts.slowReplicas().containsReplica(shard, name))
                .toList());
    for (RoutedRequest<?> request : requests.listDueRequests(routes, nowNanos)) {
      request.advance(routes.leaderName(), nowNanos);
    }
  }
}
