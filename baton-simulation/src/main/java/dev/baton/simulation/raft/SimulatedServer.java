package dev.baton.simulation.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.raft.Envelope;
import dev.baton.raft.Event;
import dev.baton.raft.Message;
import dev.baton.raft.Output;
import dev.baton.raft.RaftServer;
import dev.baton.raft.Replica;
import dev.baton.raft.ReplicaStatus;
import dev.baton.raft.StoredLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A server process around the real {@link RaftServer}. */
public final class SimulatedServer {
  public final String name;
  public final SimulatedDisk disk;

  public final int id;
  final SimulatedReplica[] replicas;

  /** The rate of the monotonic clock. It must not change once the process has started. */
  public long nanosPerMillisecond = MILLISECONDS.toNanos(1);

  /** Envelopes with a snapshot are lost, so that the server keeps the only surviving state. */
  boolean dropsSnapshots;

  private final SimulatedCluster cluster;
  private final List<Runnable> pausedInputs = new ArrayList<>();
  private @Nullable RaftServer raft;
  private long lastInputMillis;
  private boolean isPaused;
  private boolean isFlushScheduled;

  SimulatedServer(SimulatedCluster cluster, int id, boolean hasLogFiles) {
    this.cluster = cluster;
    this.id = id;
    name = String.valueOf((char) ('a' + id));
    LongConsumer syncListener = batchId -> runInput(() -> getRaft().completeSync(batchId));
    disk =
        hasLogFiles
            ? new FileBackedDisk(cluster, this, syncListener)
            : new SimulatedDisk(cluster, this, syncListener);
    replicas = new SimulatedReplica[cluster.shardCount];
    long tickMillis = cluster.tickMillis;
    cluster.scheduler.scheduleTask(
        cluster.random.nextLong(tickMillis),
        () -> cluster.scheduler.repeatTask(tickMillis, this::tick));
  }

  boolean isStarted() {
    return raft != null;
  }

  boolean isRunning() {
    return raft != null && !isPaused;
  }

  public long getNanos() {
    return cluster.scheduler.getNowMillis() * nanosPerMillisecond;
  }

  public boolean isAlive(String serverName) {
    return serverName.equals(name) || !getRaft().hasFailed(serverName);
  }

  /** Passes the current time to the core. It must be called from an input. */
  public void advanceTime() {
    getRaft().advanceTime(readClock());
  }

  Replica getReplica(int shard) {
    return replicas[shard].replica;
  }

  public ReplicaStatus getStatus(int shard) {
    return getReplica(shard).getStatus();
  }

  public Optional<ReplicaStatus> findStatus(int shard) {
    return replicas[shard] == null ? Optional.empty() : Optional.of(getStatus(shard));
  }

  long getAppliedIndex(int shard) {
    return replicas[shard].appliedEntries.getIndex();
  }

  public void startProcess() {
    if (raft == null) {
      cluster.trace(this, "start");
      raft =
          new RaftServer(
              name,
              cluster.options,
              cluster.random.nextLong(1L << 62),
              readClock(),
              cluster.scheduler::getNowMillis);
      cluster.startObserver.accept(this);
      for (int shard = 0; shard < replicas.length; shard++) {
        startReplicaIfAssigned(shard);
      }
    }
  }

  public void crashProcess() {
    cluster.trace(this, "crash");
    raft = null;
    isPaused = false;
    pausedInputs.clear();
    Arrays.fill(replicas, null);
    cluster.crashObserver.accept(this);
    disk.dropUnsyncedWrites();
  }

  /** Removes and adds a replica in the running process, unless it has unsynced writes. */
  void restartReplica(int shard) {
    if (isRunning() && replicas[shard] != null && isRemovable(shard)) {
      stopReplica(shard);
      runInput(() -> startReplicaIfAssigned(shard));
    }
  }

  void setPaused(boolean shouldPause) {
    isPaused = shouldPause && raft != null;
    if (!isPaused) {
      tick();
      pausedInputs.forEach(this::runInput);
      pausedInputs.clear();
    }
  }

  public void setDistrusted(SimulatedServer peer, boolean isDistrusted) {
    runInput(() -> getRaft().setDistrusted(peer.name, isDistrusted));
  }

  /** Tells this server that the host of the silent {@code peer} is alive. */
  void reportPause(SimulatedServer peer) {
    runInput(() -> getRaft().setPaused(peer.name, true));
  }

  /** Runs {@code input} on the server's thread. A flush follows the inputs of this millisecond. */
  public void runInput(Runnable input) {
    if (isPaused) {
      pausedInputs.add(input);
    } else if (raft != null) {
      input.run();
      if (!isFlushScheduled) {
        isFlushScheduled = true;
        cluster.scheduler.scheduleTask(0, this::flushOutput);
      }
    }
  }

  void receiveEnvelope(Envelope envelope) {
    if (dropsSnapshots
        && envelope.messages().stream()
            .anyMatch(message -> message.body() instanceof Message.InstallSnapshot)) {
      return;
    }
    runInput(
        () -> {
          for (Message message : envelope.messages()) {
            if (message.body() instanceof Message.PositionAnswer answer) {
              cluster
                  .rejoinCheckers
                  .get(message.shard())
                  .recordAnswer(envelope.senderName(), this, answer);
            }
          }
          getRaft().receiveEnvelope(envelope, readClock());
        });
  }

  /** Adopts the current membership, as in a handshake. The process may be stopped. */
  void receiveRecords() {
    for (int shard = 0; shard < replicas.length; shard++) {
      if (isStarted()) {
        refreshRecord(shard);
      } else {
        disk.records[shard] = cluster.moves.getRecord(shard);
        if (disk.images[shard] != null && !disk.records[shard].containsServer(name)) {
          disk.deleteShard(shard);
        }
      }
    }
  }

  public boolean isWitness(int shard) {
    return replicas[shard] != null && !replicas[shard].hasState;
  }

  /** Saves the current membership record, and starts or deletes replicas accordingly. */
  void refreshRecord(int shard) {
    ShardRecord record = cluster.moves.getRecord(shard);
    disk.records[shard] = record;
    SimulatedReplica replica = replicas[shard];
    if (replica == null) {
      startReplicaIfAssigned(shard);
    } else if (record.containsServer(name)) {
      replica.replica.updateAssignment(record.assignment());
    } else if (isRemovable(shard)) {
      cluster.trace(this, "delete shard " + shard);
      stopReplica(shard);
      disk.deleteShard(shard);
    }
  }

  /** Sets a diverged replica's store aside, and starts it again with an empty log. */
  void discardCopyIfDiverged(int shard) {
    if (replicas[shard] != null && replicas[shard].hasDiverged && isRemovable(shard)) {
      cluster.trace(this, "sets its copy of shard " + shard + " aside");
      cluster.divergenceCount++;
      stopReplica(shard);
      disk.deleteShard(shard);
      startReplicaIfAssigned(shard);
    }
  }

  private RaftServer getRaft() {
    return requireNonNull(raft);
  }

  private void stopReplica(int shard) {
    replicas[shard].application.unloadState();
    getRaft().removeReplica(shard);
    replicas[shard] = null;
  }

  private boolean isRemovable(int shard) {
    return !isPaused && !isFlushScheduled && !disk.hasUnsyncedWrites(shard);
  }

  private void startReplicaIfAssigned(int shard) {
    ShardRecord record = disk.records[shard];
    if (disk.images[shard] != null || record.containsServer(name)) {
      StoredLog storedLog = disk.openShard(shard);
      ShardImage image = disk.images[shard];
      if (storedLog.conflictsWith(image.storedEntries.descriptor)) {
        cluster.trace(this, "sets its store of shard " + shard + " aside");
        cluster.checkers.get(shard).checkDivergence(this, image, /* isOnlyStore= */ true);
        cluster.divergenceCount++;
        image.copyStore(null);
      }
      Replica replica =
          getRaft()
              .addReplica(
                  shard,
                  storedLog,
                  image.storedEntries.descriptor,
                  record.assignment(),
                  readClock());
      replicas[shard] = new SimulatedReplica(cluster, this, replica, image);
      cluster.rejoinCheckers.get(shard).recordStart(this, cluster.scheduler.getNowMillis());
      replicas[shard].startApplication();
      runInput(() -> {});
    }
  }

  private void tick() {
    if (isRunning()) {
      getRaft().tick(readClock());
      emitOutput();
    }
  }

  private void flushOutput() {
    isFlushScheduled = false;
    if (isRunning()) {
      emitOutput();
    }
  }

  private void emitOutput() {
    Output output = getRaft().flush();
    cluster.traceOutput(this, output);
    disk.writeBatch(output);
    for (Envelope envelope : output.envelopes()) {
      for (Message message : envelope.messages()) {
        if (message.body() instanceof Message.VoteRequest
            || message.body() instanceof Message.Append) {
          replicas[message.shard()].claimedTerm = message.term();
        }
        SimulatedServer recipient = cluster.getServer(envelope.recipientName());
        cluster.promiseCheckers.get(message.shard()).recordMessage(this, recipient, message);
        cluster.rejoinCheckers.get(message.shard()).recordMessage(this, recipient, message);
      }
      cluster.network.sendEnvelope(this, envelope);
    }
    for (Event event : output.events()) {
      if (replicas[event.shard()] != null) {
        replicas[event.shard()].handleEvent(event);
        cluster.eventObserver.accept(this, event);
      }
    }
  }

  /** Returns the latest time that the core was given, which counts as the time of a proposal. */
  long getLastInputMillis() {
    return lastInputMillis;
  }

  private long readClock() {
    lastInputMillis = NANOSECONDS.toMillis(getNanos());
    return lastInputMillis;
  }
}
