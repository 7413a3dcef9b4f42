package dev.baton.server.routing;

import static dev.baton.protocol.ResultCode.RESULT_CODE_OVERLOADED;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.port.MonotonicClock;
import dev.baton.core.query.QueryPlanner;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.transport.PeerTransport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes requests to replicas on any server, and retries them until they time out. */
public final class ClusterRouter implements ShardRouter {
  /** The interval between calls of {@link #tick}, and therefore between retries. */
  public static final Duration TICK_INTERVAL = Duration.ofMillis(25);

  /** Estimates the memory of a pending request apart from its payload, HTTP state included. */
  private static final int REQUEST_OVERHEAD_BYTES = 2 << 10;

  /** Starts and reads are refused first, so that running tasks keep their signals and outcomes. */
  private static final long MAX_PENDING_BYTES_FOR_STARTS_AND_READS = 64 << 20;

  private static final long MAX_PENDING_BYTES = 128 << 20;
  private static final String OVERLOAD_MESSAGE = "This server has too many pending requests.";

  private static final Logger logger = LoggerFactory.getLogger(ClusterRouter.class);

  private final Queue<RoutedRequest<?>> pendingRequests = new ConcurrentLinkedQueue<>();
  private final AtomicLong pendingBytes = new AtomicLong();
  private final SlowReplicas slowReplicas = new SlowReplicas();
  private final ReplicaClient client;
  private final ShardLocator locator;
  private final MonotonicClock clock;

  /** Also registers the handlers that pass other servers' requests to {@code localShards}. */
  public ClusterRouter(
      String nodeName,
      ShardRouter localShards,
      PeerTransport transport,
      ShardLocator locator,
      MonotonicClock clock) {
    this.client = new ReplicaClient(nodeName, localShards, transport);
    this.locator = locator;
    this.clock = clock;
  }

  @Override
  public void submitCommand(int shard, Command command, Consumer<CommandResult> callback) {
    long maxPendingBytes =
        command.hasStartTask() ? MAX_PENDING_BYTES_FOR_STARTS_AND_READS : MAX_PENDING_BYTES;
    if (pendingBytes.get() >= maxPendingBytes) {
      callback.accept(CommandResults.buildRejection(RESULT_CODE_OVERLOADED, OVERLOAD_MESSAGE));
    } else {
      var request = new RoutedCommand(shard, command, locator, client, clock.getNanos());
      startRequest(request, command.getSerializedSize(), callback);
    }
  }

  @Override
  public void submitQuery(int shard, Query query, Consumer<QueryResult> callback) {
    if (pendingBytes.get() >= MAX_PENDING_BYTES_FOR_STARTS_AND_READS) {
      callback.accept(QueryPlanner.buildFailure(RESULT_CODE_OVERLOADED, OVERLOAD_MESSAGE));
    } else {
      var request = new RoutedQuery(shard, query, locator, client, slowReplicas, clock.getNanos());
      startRequest(request, query.getSerializedSize(), callback);
    }
  }

  private <R> void startRequest(RoutedRequest<R> request, int payloadBytes, Consumer<R> callback) {
    long sizeBytes = (long) payloadBytes + REQUEST_OVERHEAD_BYTES;
    pendingBytes.addAndGet(sizeBytes);
    var _ =
        request
            .getResult()
            .thenAccept(
                result -> {
                  pendingBytes.addAndGet(-sizeBytes);
                  callback.accept(result);
                })
            .exceptionally(
                failure -> {
                  logger.error("A callback of shard={} failed", request.shard, failure);
                  return null;
                });
    pendingRequests.add(request);
    request.advance(locator.findLeader(request.shard), clock.getNanos());
  }

  /** Retries and times out pending requests. */
  public void tick() {
    long nowNanos = clock.getNanos();
    Map<Integer, Optional<String>> leadersByShard = new HashMap<>();
    pendingRequests.removeIf(
        request -> {
          Optional<String> leaderName =
              leadersByShard.computeIfAbsent(request.shard, this::findLeader);
          request.advance(leaderName.orElse(null), nowNanos);
          return request.isDone();
        });
  }

  private Optional<String> findLeader(int shard) {
    return Optional.ofNullable(locator.findLeader(shard));
  }
}
