package dev.baton.simulation;

import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static java.util.Objects.requireNonNull;

import dev.baton.core.Shard;
import dev.baton.core.port.DiskProof;
import dev.baton.core.port.MinimumCommitLatency;
import dev.baton.core.port.ServerSampleTable;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.port.ShardMetrics;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.SampleReply;
import dev.baton.raft.Entry;
import dev.baton.simulation.raft.ReplicaApplication;
import dev.baton.simulation.raft.SavedState;
import dev.baton.simulation.raft.SimulatedReplica;
import dev.baton.simulation.raft.SimulatedServer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The real {@link Shard} in one process of a server, with its thread and its gateway. */
final class SimulatedHost {
  private static final int TICK_INTERVAL_MILLIS = 15;
  private static final int SAMPLING_INTERVAL_MILLIS = 200;

  private record ConfirmedRead(long readIndex, Runnable query) {}

  final Machine machine;
  final SimulatedServer server;
  final SimulatedThread thread;
  final SimulatedThread gatewayThread;
  final SimulatedGateway gateway;
  final Shard core;

  private final SimulatedShard shard;
  private final List<WorkerSession> sessions = new ArrayList<>();
  private final Deque<ConfirmedRead> reads = new ArrayDeque<>();
  private final ServerSampleTable samples;
  private InMemoryStateStore store = new InMemoryStateStore();
  private long appliedIndex = -1;

  /** The latest run of the replica, which may have stopped. */
  private @Nullable HostedReplica replica;

  SimulatedHost(SimulatedShard shard, Machine machine) {
    this.shard = shard;
    this.machine = machine;
    server = machine.server;
    thread = new SimulatedThread(shard.scheduler);
    gatewayThread = new SimulatedThread(shard.scheduler);
    gateway = new SimulatedGateway(shard, gatewayThread);
    samples =
        new ServerSampleTable(
            server.name,
            new DiskProof(server.disk.getMarkerId(), false),
            server::getNanos,
            machine::readWallClock);
    core =
        new Shard(
            shard.drawSettings(machine.region),
            new ShardEnvironment(
                server::getNanos,
                () -> samples.getSamples(server.disk.getVoterNames(shard.index)),
                FormatVersions.CLUSTER::newest,
                gateway,
                shard.cluster.getProcess(server).router,
                thread,
                thread,
                new MinimumCommitLatency(),
                new ShardMetrics() {}));
    thread.repeat(SAMPLING_INTERVAL_MILLIS, this::samplePeers);
    thread.repeat(TICK_INTERVAL_MILLIS, core::tick);
  }

  ReplicaApplication attachReplica(SimulatedReplica raftReplica) {
    replica = new HostedReplica(shard, this, raftReplica);
    return replica;
  }

  void stopThreads() {
    thread.stop();
    gatewayThread.stop();
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Runs {@code input} on the Raft thread, unless this process has no replica by then. */
  void runOnReplica(Consumer<SimulatedReplica> input) {
    if (replica != null) {
      replica.runInput(input);
    }
  }

  void loadState(SavedState state) {
    store = state.store().createCopy();
    core.loadState(store);
    appliedIndex = state.index();
    serveReads();
  }

  SavedState saveState() {
    core.saveState();
    return new SavedState(appliedIndex, store.createCopy());
  }

  /** Rebuilds the heap from the store. The caller must have ended the leadership. */
  void reloadState() {
    if (appliedIndex >= 0) {
      loadState(saveState());
    }
  }

  void applyEntry(Entry entry) {
    if (entry.payload() instanceof TaskEntry payload) {
      core.applyEntry(entry.index(), entry.term(), payload.entry);
    }
    appliedIndex = entry.index();
    serveReads();
  }

  void startHandover(String successorName) {
    thread.execute(
        () ->
            core.prepareHandover(() -> requireNonNull(replica).transferLeadership(successorName)));
  }

  void setSuspended(String followerName, boolean isSuspended) {
    if (replica != null) {
      replica.setSuspended(followerName, isSuspended);
    }
  }

  void submitCommand(Command command, Consumer<CommandResult> callback) {
    long submittedAtMillis = shard.scheduler.getNowMillis();
    Consumer<CommandResult> checkedCallback =
        result -> {
          boolean isAcknowledged =
              result.getCode() == RESULT_CODE_OK || result.getCode() == RESULT_CODE_DUPLICATE;
          // A gateway report without results saves nothing.
          Invariant.MINORITY_REFUSAL.check(
              !isAcknowledged
                  || command.hasGatewayReport()
                  || !shard.cluster.isIsolatedSince(machine, submittedAtMillis),
              "region=%d acknowledged %s",
              machine.region,
              command);
          callback.accept(result);
        };
    thread.execute(() -> core.submitCommand(command, checkedCallback));
  }

  /** Runs {@code query} once a read index is applied, or never if the replica stops first. */
  void submitQuery(Query query, Consumer<QueryResult> callback) {
    LongConsumer enqueueRead =
        readIndex ->
            thread.execute(
                () -> {
                  reads.add(new ConfirmedRead(readIndex, () -> core.submitQuery(query, callback)));
                  serveReads();
                });
    runOnReplica(current -> current.requestRead(enqueueRead));
  }

  void addSession(WorkerSession session) {
    sessions.add(session);
    core.setWorkers(sessions);
  }

  void removeSession(WorkerSession session) {
    sessions.remove(session);
    core.setWorkers(sessions);
  }

  @Override
  public String toString() {
    return "name=%s appliedIndex=%d isLeader=%b replica=%s"
        .formatted(server.name, appliedIndex, core.isLeader(), replica);
  }

  private void serveReads() {
    while (!reads.isEmpty() && reads.getFirst().readIndex() <= appliedIndex) {
      reads.removeFirst().query().run();
    }
  }

  /** Like a message on a connection, it reaches only the process of {@code receiver}. */
  private void sendMessage(SimulatedHost receiver, Runnable handler) {
    shard.cluster.raft.network.sendMessage(
        server, receiver.server, () -> receiver.thread.execute(handler));
  }

  private void samplePeers() {
    for (SimulatedHost peer : shard.listHosts()) {
      if (samples.isSampleDue(peer.server.name)) {
        Consumer<SampleReply> receiver = samples.startRequest(peer.server.name);
        sendMessage(
            peer,
            () -> {
              SampleReply reply = peer.samples.buildReply();
              peer.sendMessage(this, () -> receiver.accept(reply));
            });
      }
    }
  }
}
