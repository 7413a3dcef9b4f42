package dev.baton.server.shard;

import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OVERLOADED;

<<<<<<< HEAD
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
||||||| 866e7f8
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
=======
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
import dev.baton.core.Shard;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.leader.ShardLeader;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.query.QueryPlanner;
<<<<<<< HEAD
import dev.baton.core.rejoin.VoterAssignment;
||||||| 866e7f8
import dev.baton.core.rejoin.VoterAssignment;
import dev.baton.journal.Journal;
=======
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
<<<<<<< HEAD
import dev.baton.replica.Journal;
||||||| 866e7f8
=======
import dev.baton.replica.ReplicaHost;
import dev.baton.replica.VoterAssignment;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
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

  /** A read thread can hold the largest history twice: as it is read, and as a peer's reply. */
  private static final long HEAP_BYTES_PER_READ_THREAD = 512 << 20;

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
<<<<<<< HEAD
    int readThreadCount = computeReadThreadCount(threadCount, Runtime.getRuntime().maxMemory());
    readExecutor =
        new ThreadPoolExecutor(
            readThreadCount,
            readThreadCount,
            0,
            SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_READ_COUNT),
            new DefaultThreadFactory("shard-read", true));
||||||| 866e7f8
    readExecutor =
        new ThreadPoolExecutor(
            threadCount + 1,
            threadCount + 1,
            0,
            SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_READ_COUNT),
            new DefaultThreadFactory("shard-read", true));
=======
    threadAssigner = new ThreadAssigner(threadCount);
    readExecutor = new ReadExecutor(threadCount + 1, MAX_QUEUED_READ_COUNT);
    threads.forEach(thread -> thread.addTickListener(readExecutor::startReaderIfNeeded));
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

<<<<<<< HEAD
  static int computeReadThreadCount(int shardThreadCount, long heapBytes) {
    return Math.clamp(heapBytes / HEAP_BYTES_PER_READ_THREAD, 2, shardThreadCount + 1);
  }

  /** Starts a replica on the thread that has the fewest. See {@link Journal#startReplica}. */
||||||| 866e7f8
  /** Starts a replica on the thread that has the fewest. See {@link Journal#startReplica}. */
=======
  /** See {@link ReplicaHost#startReplica}. */
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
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

  /**
   * Returns the lag that at least half of the replicas had on average during {@code period}, which
   * must have begun at the last call.
   */
  public long takeMedianThreadLagMillis(Duration period) {
    Map<ShardThread, Long> lags = Maps.toMap(threads, thread -> thread.takeMeanLagMillis(period));
    List<Long> sortedLags =
        hosts.values().stream()
            .map(host -> lags.getOrDefault(host.getThread(), 0L))
            .sorted()
            .toList();
    return sortedLags.isEmpty() ? 0 : sortedLags.get(sortedLags.size() / 2);
  }

  public long sumLiveHistoryBytes() {
    return hosts.values().stream().mapToLong(ShardHost::getLiveHistoryBytes).sum();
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
