package dev.baton.simulation;

import static dev.baton.protocol.ResultCode.RESULT_CODE_COMMIT_UNKNOWN;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NOT_LEADER;

import dev.baton.core.Shard;
import dev.baton.core.admission.AdmissionController;
import dev.baton.core.admission.Allowance;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.port.MinimumCommitLatency;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.port.ShardMetrics;
import dev.baton.core.port.ShardSettings;
import dev.baton.core.port.TaskTracer;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.ServerLoad;
import dev.baton.protocol.StageDelay;
import dev.baton.raft.Entry;
import dev.baton.simulation.raft.SavedState;
import dev.baton.simulation.raft.SimulatedReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a server: the real {@link Shard} on the Raft core and the simulated gateway. */
final class ServerProcess {
  private static final int TICK_INTERVAL_MILLIS = 15;

  private static final int COMMAND_TIMEOUT_MILLIS = 2_000;

  final int region;
  final SimulatedThread thread;
  final SimulatedThread gatewayThread;
  final Shard shard;

  private final AdmissionController admission = new AdmissionController();
  private final Cluster cluster;
  private final Machine machine;
  private final List<WorkerSession> sessions = new ArrayList<>();
  private InMemoryStateStore store = new InMemoryStateStore();
  private long appliedIndex;
  private @Nullable HostedReplica replica;

  ServerProcess(Cluster cluster, Machine machine) {
    this.cluster = cluster;
    this.machine = machine;

    region = machine.region;

    thread = new SimulatedThread(cluster.scheduler);
    gatewayThread = new SimulatedThread(cluster.scheduler);

    shard =
        new Shard(
            new ShardSettings(
                Cluster.NAME,
                0,
                1,
                String.valueOf(region),
                cluster.historyRetention,
                Cluster.ID_RETENTION,
                cluster.minRetainedTaskCount),
            new ShardEnvironment(
                machine.raftServer::getNanos,
                machine::getWallTime,
                new SimulatedSampler(cluster, region),
                new SimulatedGateway(cluster, gatewayThread),
                this::routeCommand,
                thread,
                thread,
                new MinimumCommitLatency(),
                new ShardMetrics() {},
                TaskTracer.NONE,
                this::computeAllowance));
    shard.loadState(store);
    thread.repeat(TICK_INTERVAL_MILLIS, shard::tick);
  }

  /**
   * Alternates between spare capacity and a delay at which backlogs get only their minimum rate.
   * Every fourth such delay begins with a second in which starts and signals are refused.
   */
  private Allowance computeAllowance() {
    long nowMillis = cluster.scheduler.getNowMillis();
    long phase = nowMillis / 3_000 + region;
    boolean isCutOff = phase % 8 == 0 && nowMillis % 3_000 < 1_000;
    int delayMillis = isCutOff ? 2_000 : phase % 2 == 0 ? 200 : 0;
    admission.updateLoad(
        ServerLoad.newBuilder()
            .setCpuUsedMillicores(500)
            .setCpuAvailableMillicores(1_000)
            .setCommits(StageDelay.newBuilder().setStandingMillis(delayMillis))
            .build(),
        nowMillis * 1_000_000);
    return admission.getAllowance();
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  InMemoryStateStore saveStore() {
    shard.saveState();
    return store;
  }

  HostedReplica startReplica(SimulatedReplica raftReplica) {
    replica = new HostedReplica(cluster, this, raftReplica);
    return replica;
  }

  /** Does nothing unless a replica runs. */
  void runOnReplica(Consumer<HostedReplica> action) {
    Optional.ofNullable(replica).ifPresent(action);
  }

  void loadState(SavedState state) {
    store = state.store().createCopy();
    appliedIndex = state.index();
    shard.loadState(store);
  }

  SavedState saveState() {
    return new SavedState(appliedIndex, saveStore().createCopy());
  }

  void applyEntry(Entry entry) {
    appliedIndex = entry.index();
    if (entry.payload() instanceof TaskEntry payload) {
      shard.applyEntry(entry.index(), entry.term(), payload.entry);
    }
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
  private void sendMessage(int destination, Consumer<ServerProcess> handler) {
    ServerProcess receiver = cluster.machines.get(destination).getServer();
    sendReply(receiver, () -> handler.accept(receiver));
  }

  private void sendReply(ServerProcess receiver, Runnable handler) {
    cluster.network.sendMessage(region, receiver.region, () -> receiver.thread.execute(handler));
  }

  @Override
  public String toString() {
    return "name=%s appliedIndex=%d replica=%s"
        .formatted(machine.raftServer.name, appliedIndex, replica);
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
    if (command.hasDeliverMessages() && cluster.scheduler.drawBoolean(0.2)) {
      // A copy that a frozen server forwards late, also after this process has ended.
      cluster.scheduler.scheduleTask(
          cluster.scheduler.drawInt(0, 10_000),
          () -> {
            ServerProcess leader = cluster.drawLeader().getServer();
            leader.thread.execute(() -> leader.shard.submitCommand(command, result -> {}));
          });
    }
    thread.schedule(
        COMMAND_TIMEOUT_MILLIS,
        () ->
            answer.accept(
                CommandResults.buildRejection(
                    RESULT_CODE_COMMIT_UNKNOWN, "No leader of shard=%d answered.", shardIndex)));
  }
}
