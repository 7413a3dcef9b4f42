package dev.baton.server.shard;

import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OVERLOADED;

import dev.baton.core.Shard;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.leader.ShardLeader;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.query.QueryPlanner;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.replica.ReplicaHost;
import dev.baton.replica.VoterAssignment;
import dev.baton.server.routing.ShardRouter;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This server's replicas and their threads. As a {@link ShardRouter} it never forwards. */
public final class LocalShards implements ShardRouter, AutoCloseable {
  /** Creates the shard with the given index. */
  @FunctionalInterface
  public interface ShardFactory {
    Shard createShard(int index, Executor shardExecutor, Executor readExecutor);
  }

  /** What all replicas of the server {@code nodeName} share. */
  public record ReplicaDependencies(
      String nodeName,
      ReplicaHost replicaHost,
      ShardFactory factory,
      ShardHost.LeadershipListener leadershipListener) {}

  private static final int MAX_THREAD_COUNT = 8;
  private static final int MAX_QUEUED_READ_COUNT = 8_192;

  private final Map<Integer, ShardHost> hosts = new ConcurrentHashMap<>();
  private final OverloadDetector overloadDetector;
  private final List<ShardThread> threads;
  private final ThreadAssigner threadAssigner;
  private final ReadExecutor readExecutor;
  private volatile List<WorkerSession> workerSessions = List.of();
  private volatile Set<WorkerSession> slowWorkerSessions = Set.of();

  public LocalShards(OverloadDetector overloadDetector) {
    this.overloadDetector = overloadDetector;
    int threadCount =
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_THREAD_COUNT);
    var threadFactory = new DefaultThreadFactory("shard", true);
    threads = Stream.generate(() -> new ShardThread(threadFactory)).limit(threadCount).toList();
    threadAssigner = new ThreadAssigner(threadCount);
    readExecutor = new ReadExecutor(threadCount + 1, MAX_QUEUED_READ_COUNT);
    threads.forEach(thread -> thread.addTickListener(readExecutor::startReaderIfNeeded));
  }

  /** See {@link ReplicaHost#startReplica}. */
  public synchronized void startReplica(
      int index, VoterAssignment assignment, ReplicaDependencies dependencies) {
    ShardThread thread = threads.get(threadAssigner.assignShard(index, assignment.voterNames()));
    var host =
        new ShardHost(
            index,
            shardExecutor -> dependencies.factory().createShard(index, shardExecutor, readExecutor),
            thread,
            dependencies.nodeName(),
            dependencies.leadershipListener(),
            listener ->
                dependencies.replicaHost().startReplica(index, assignment, thread, listener));
    host.setWorkers(workerSessions, slowWorkerSessions);
    hosts.put(index, host);
  }

  /** Stops using the replica of {@code index}, if there is one. */
  public void removeHost(int index) {
    ShardHost host = hosts.remove(index);
    if (host != null) {
      host.stopTicks();
      threadAssigner.removeShard(index);
    }
  }

  public Collection<ShardHost> getHosts() {
    return hosts.values();
  }

  public @Nullable ShardHost findHost(int shard) {
    return hosts.get(shard);
  }

  public List<Duration> listThreadLags() {
    return threads.stream().map(ShardThread::getLag).toList();
  }

  public Duration getMaxThreadLag() {
    return Collections.max(listThreadLags());
  }

  public boolean isOverloaded() {
    return overloadDetector.findOverloadCause(getMaxThreadLag()) != null;
  }

  public synchronized void setWorkers(List<? extends WorkerSession> sessions) {
    workerSessions = List.copyOf(sessions);
    publishWorkers();
  }

  public boolean isWarmingUpWorkers() {
    return hosts.values().stream().anyMatch(ShardHost::isWarmingUpWorkers);
  }

  public List<WorkerSession> listWorkers() {
    return workerSessions;
  }

  /** See {@link Shard#setWorkers(List, Set)}. Must always be called by the same thread. */
  public void setSlowWorkers(Set<WorkerSession> sessions) {
    if (!sessions.equals(slowWorkerSessions)) {
      slowWorkerSessions = sessions;
      publishWorkers();
    }
  }

  private synchronized void publishWorkers() {
    hosts.values().forEach(host -> host.setWorkers(workerSessions, slowWorkerSessions));
  }

  /** Applies {@code reader} to each shard on its thread, after the work that is already queued. */
  public <T> CompletableFuture<List<T>> inspectShards(Function<Shard, T> reader) {
    List<CompletableFuture<T>> results =
        hosts.values().stream().map(host -> host.inspectShard(reader)).toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
  }

  @Override
  public void submitCommand(int shard, Command command, Consumer<CommandResult> callback) {
    ShardHost host = hosts.get(shard);
    if (host == null || !host.isActiveLeader()) {
      callback.accept(ShardLeader.NOT_LEADER);
      return;
    }
    String overloadCause =
        command.hasStartTask()
            ? overloadDetector.findOverloadCause(host.getThreadLag())
            : overloadDetector.findFullQueueCause(host.getThreadLag());
    if (overloadCause == null) {
      host.submitCommand(command, callback);
    } else {
      callback.accept(
          CommandResults.buildRejection(
              RESULT_CODE_OVERLOADED,
              "The leader of shard=%d is overloaded: %s.",
              shard,
              overloadCause));
    }
  }

  @Override
  public void submitQuery(int shard, Query query, Consumer<QueryResult> callback) {
    ShardHost host = hosts.get(shard);
    if (host == null) {
      callback.accept(
          QueryPlanner.buildFailure(
              RESULT_CODE_NO_QUORUM, "This server has no replica of shard=" + shard + "."));
      return;
    }
    String overloadCause = overloadDetector.findFullQueueCause(host.getThreadLag());
    if (overloadCause == null) {
      host.submitQuery(query, callback);
    } else {
      callback.accept(
          QueryPlanner.buildFailure(
              RESULT_CODE_OVERLOADED,
              "The replica of shard=%d is overloaded: %s.".formatted(shard, overloadCause)));
    }
  }

  @Override
  public void close() {
    threads.forEach(ShardThread::close);
    readExecutor.close();
  }

  public long sumLiveHistoryBytes() {
    return hosts.values().stream().mapToLong(ShardHost::getLiveHistoryBytes).sum();
  }
}
