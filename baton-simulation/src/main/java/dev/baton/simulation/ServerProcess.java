package dev.baton.simulation;

import static dev.baton.protocol.ResultCode.RESULT_CODE_COMMIT_UNKNOWN;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NOT_LEADER;

import dev.baton.core.Shard;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.port.MinimumCommitLatency;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.port.ShardMetrics;
import dev.baton.core.port.ShardSettings;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a server: the real {@link Shard} on the model log and the simulated gateway. */
final class ServerProcess {
  private static final int TICK_INTERVAL_MILLIS = 15;
  private static final int FLUSH_INTERVAL_MILLIS = 2_500;
  private static final int MAINTENANCE_INTERVAL_MILLIS = 250;
  private static final int COMMAND_TIMEOUT_MILLIS = 2_000;

  final int id;
  final int region;
  final boolean hasReplica;
  final Disk disk;
  final SimulatedThread thread;
  final SimulatedThread gatewayThread;
  final Shard shard;

  private final Cluster cluster;
  private final Machine machine;
  private final List<WorkerSession> sessions = new ArrayList<>();
  private final long[] dropUntilMillis = new long[2 * Network.REGION_COUNT];
  private InMemoryStateStore store;
  private @Nullable ModelRaft raft;

  ServerProcess(Cluster cluster, Machine machine, Disk disk) {
    this.cluster = cluster;
    this.machine = machine;
    this.disk = disk;
    id = machine.id;
    region = machine.region;
    hasReplica = disk.assignment.listIds().contains(id);
    thread = new SimulatedThread(cluster.scheduler);
    gatewayThread = new SimulatedThread(cluster.scheduler);
    store = disk.flushedState.createCopy();
    shard =
        new Shard(
            new ShardSettings(
                Cluster.NAME,
                0,
                String.valueOf(region),
                cluster.historyRetention,
                Cluster.ID_RETENTION),
            new ShardEnvironment(
                machine::getNanos,
                machine::getWallTime,
                new SimulatedSampler(cluster, region),
                new SimulatedGateway(cluster, gatewayThread),
                this::routeCommand,
                thread,
                thread,
                new MinimumCommitLatency(),
                new ShardMetrics() {}));
    shard.loadState(store);
    thread.repeat(TICK_INTERVAL_MILLIS, shard::tick);
    thread.repeat(FLUSH_INTERVAL_MILLIS, this::flushState);
    thread.repeat(MAINTENANCE_INTERVAL_MILLIS, this::flushStateAfterRemoval);
  }

  long getNanos() {
    return machine.getNanos();
  }

  long getAppliedIndex() {
    return raft == null ? store.getAppliedIndex() : raft.getAppliedIndex();
  }

  InMemoryStateStore saveStore() {
    shard.saveState();
    return store;
  }

  /** Returns null until the process has satisfied the rejoin rules. */
  @Nullable ModelRaft getRaft() {
    return raft;
  }

  void startRaft() {
    raft = new ModelRaft(cluster, this, disk);
  }

  void runOnRaft(Consumer<ModelRaft> action) {
    thread.execute(() -> Optional.ofNullable(raft).ifPresent(action));
  }

  /** Rebuilds the heap from the store, as the installation of a snapshot does. */
  void reloadState() {
    store = saveStore().createCopy();
    shard.loadState(store);
  }

  void addSession(WorkerSession session) {
    sessions.add(session);
    shard.setWorkers(sessions);
  }

  void removeSession(WorkerSession session) {
    sessions.remove(session);
    shard.setWorkers(sessions);
  }

  /**
   * Like a message on a connection, it reaches only the process that was running when it was sent.
   */
  void sendMessage(int destination, Consumer<ServerProcess> handler) {
    ServerProcess receiver = cluster.machines.get(destination).getServer();
    sendReply(receiver, () -> handler.accept(receiver));
  }

  void sendReply(ServerProcess receiver, Runnable handler) {
    if (cluster.scheduler.getMillis() >= dropUntilMillis[receiver.id]) {
      cluster.network.sendMessage(region, receiver.region, () -> receiver.thread.execute(handler));
    }
  }

  /** Unlike a cut link, this affects no other machine of the two regions. */
  void dropMessagesTo(int destination, long durationMillis) {
    dropUntilMillis[destination] = cluster.scheduler.getMillis() + durationMillis;
  }

  @Override
  public String toString() {
    return "id=%d assignment=%s joined=%b term=%d position=%s committedIndex=%d voters=%s"
        .formatted(
            id,
            disk.assignment,
            raft != null,
            disk.term,
            disk.getLastPosition(),
            disk.committedIndex,
            disk.getLastIndexByVoter());
  }

  /** Offers the command to every server, which covers whatever a real router might try. */
  private void routeCommand(int shardIndex, Command command, Consumer<CommandResult> callback) {
    AtomicBoolean isAnswered = new AtomicBoolean();
    Consumer<CommandResult> answer =
        result -> {
          if (result.getCode() != RESULT_CODE_NOT_LEADER && !isAnswered.getAndSet(true)) {
            callback.accept(result);
          }
        };
    for (int destination = 0; destination < cluster.machines.size(); destination++) {
      sendMessage(
          destination,
          peer ->
              peer.shard.submitCommand(
                  command, result -> peer.sendReply(this, () -> answer.accept(result))));
    }
    thread.schedule(
        COMMAND_TIMEOUT_MILLIS,
        () ->
            answer.accept(
                CommandResults.buildRejection(
                    RESULT_CODE_COMMIT_UNKNOWN, "No leader of shard=%d answered.", shardIndex)));
  }

  private void flushStateAfterRemoval() {
    if (raft != null) {
      Voters appliedVoters = disk.getVotersAt(raft.getAppliedIndex());
      if (!appliedVoters.isJoint() && !appliedVoters.equals(disk.getVotersAt(disk.snapshotIndex))) {
        flushState();
      }
    }
  }

  private void flushState() {
    disk.syncLog();
    disk.flushedState = saveStore().createCopy();
    if (raft != null && raft.getAppliedIndex() > disk.snapshotIndex) {
      disk.snapshotIndex = raft.getAppliedIndex();
      disk.committedIndex = Math.max(disk.committedIndex, disk.snapshotIndex);
      disk.successors = Map.of();
    }
  }
}
