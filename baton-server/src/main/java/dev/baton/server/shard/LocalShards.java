package dev.baton.server.shard;

import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;

import com.google.common.collect.Lists;
import dev.baton.core.Shard;
import dev.baton.core.leader.ShardLeader;
import dev.baton.core.port.WorkerLocality;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.query.QueryPlanner;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.replica.Journal;
import dev.baton.replica.VoterAssignment;
import dev.baton.server.routing.ShardRouter;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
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
      Journal journal,
      ShardFactory factory,
      ShardHost.LeadershipListener leadershipListener) {}

  private static final int MAX_THREAD_COUNT = 8;
  private static final int MAX_QUEUED_READ_COUNT = 8_192;

  /** A read thread can hold the largest history twice: as it is read, and as a peer's reply. */
  private static final long HEAP_BYTES_PER_READ_THREAD = 512 << 20;

  private final Map<Integer, ShardHost> hosts = new ConcurrentHashMap<>();
  private final List<ShardThread> threads;
  private final ThreadAssigner threadAssigner;
  private final ReadExecutor readExecutor;
  private volatile List<? extends WorkerSession> workerSessions = List.of();
  private volatile WorkerLocality workerLocality = WorkerLocality.UNKNOWN;

  public LocalShards() {
    int threadCount =
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_THREAD_COUNT);
    var threadFactory = new DefaultThreadFactory("shard", true);
    threads = Stream.generate(() -> new ShardThread(threadFactory)).limit(threadCount).toList();
    threadAssigner = new ThreadAssigner(threadCount);
    int readThreadCount = computeReadThreadCount(threadCount, Runtime.getRuntime().maxMemory());
    readExecutor = new ReadExecutor(readThreadCount, MAX_QUEUED_READ_COUNT);
    threads.forEach(thread -> thread.addTickListener(readExecutor::startReaderIfNeeded));
  }

  static int computeReadThreadCount(int shardThreadCount, long heapBytes) {
    return Math.clamp(heapBytes / HEAP_BYTES_PER_READ_THREAD, 2, shardThreadCount + 1);
  }

  /** See {@link Journal#startReplica}. */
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
            listener -> dependencies.journal().startReplica(index, assignment, thread, listener));
    host.setWorkers(workerSessions, workerLocality);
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

  public List<? extends Executor> listThreads() {
    return threads;
  }

  public List<? extends WorkerSession> listWorkers() {
    return workerSessions;
  }

  public WorkerLocality getWorkerLocality() {
    return workerLocality;
  }

  public Duration getMaxThreadLag() {
    return Collections.max(Lists.transform(threads, ShardThread::getLag));
  }

  public long sumLiveHistoryBytes() {
    return hosts.values().stream().mapToLong(ShardHost::getLiveHistoryBytes).sum();
  }

  public boolean isWarmingUpWorkers() {
    return hosts.values().stream().anyMatch(ShardHost::isWarmingUpWorkers);
  }

  public synchronized void setWorkers(
      List<? extends WorkerSession> sessions, WorkerLocality locality) {
    workerSessions = sessions;
    workerLocality = locality;
    hosts.values().forEach(host -> host.setWorkers(sessions, locality));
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
    } else {
      host.submitCommand(command, callback);
    }
  }

  @Override
  public void submitQuery(int shard, Query query, Consumer<QueryResult> callback) {
    submitQuery(shard, query, () -> false, callback);
  }

  @Override
  public void submitQuery(
      int shard, Query query, BooleanSupplier isAbandoned, Consumer<QueryResult> callback) {
    ShardHost host = hosts.get(shard);
    if (host == null) {
      callback.accept(
          QueryPlanner.buildFailure(
              RESULT_CODE_NO_QUORUM, "This server has no replica of shard=" + shard + "."));
    } else {
      host.submitQuery(query, isAbandoned, callback);
    }
  }

  @Override
  public void close() {
    threads.forEach(ShardThread::close);
    readExecutor.close();
  }
}
