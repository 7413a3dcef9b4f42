package dev.baton.simulation.raft;

import dev.baton.raft.Assignment;
import dev.baton.raft.Entry;
import dev.baton.raft.Envelope;
import dev.baton.raft.Event;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.Output;
import dev.baton.raft.RaftOptions;
import dev.baton.raft.RequestResult;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Servers with the real core on simulated disks and links. Each shard's voters are consecutive
 * servers. Safety is checked at every output and every sync.
 */
public final class SimulatedCluster implements AutoCloseable {
  private static final boolean IS_TRACING = Boolean.getBoolean("trace");
  private static final int MAINTENANCE_INTERVAL_MILLIS = 100;

  public final Scheduler scheduler;
  public final List<SimulatedServer> servers = new ArrayList<>();
  public final SimulatedNetwork network;
  public final MoveController moves;
  public Function<SimulatedReplica, ReplicaApplication> applicationFactory =
      _ -> ReplicaApplication.NONE;

  /** Called when a process starts, before its replicas do. */
  public Consumer<SimulatedServer> startObserver = _ -> {};

  public Consumer<SimulatedServer> crashObserver = _ -> {};

  /** Receives each entry once, with its shard, when the first replica reports its commit. */
  public ObjIntConsumer<Entry> commitObserver = (_, _) -> {};

  BiConsumer<SimulatedServer, Event> eventObserver = (_, _) -> {};
  public int maxDownloadMillis = 100;

  /** The chance that a server receives the current membership record in one interval. */
  public double gossipProbability = 1;

  /** How many logs and stores were set aside. */
  int divergenceCount;

  final SplittableRandom random;
  public final RaftOptions options;
  final long tickMillis;
  final int shardCount;
  final boolean hasLogFiles;
  final ShardRecord[] initialRecords;
  final List<ShardChecker> checkers = new ArrayList<>();
  final List<PromiseChecker> promiseCheckers = new ArrayList<>();
  final List<RejoinChecker> rejoinCheckers = new ArrayList<>();

  public SimulatedCluster(
      long seed,
      RaftOptions options,
      long tickMillis,
      int serverCount,
      int voterCount,
      int shardCount) {
    this(seed, options, tickMillis, serverCount, voterCount, shardCount, /* hasLogFiles= */ false);
  }

  /**
   * Creates the servers without starting them.
   *
   * @param hasLogFiles the disks run the real log, which is slower than the model
   */
  SimulatedCluster(
      long seed,
      RaftOptions options,
      long tickMillis,
      int serverCount,
      int voterCount,
      int shardCount,
      boolean hasLogFiles) {
    this.hasLogFiles = hasLogFiles;
    this.options = options;
    this.tickMillis = tickMillis;
    this.shardCount = shardCount;
    scheduler = new Scheduler(seed);
    random = scheduler.random;
    network = new SimulatedNetwork(this, serverCount);
    initialRecords = new ShardRecord[shardCount];
    for (int shard = 0; shard < shardCount; shard++) {
      var names = new ArrayList<String>();
      for (int i = 0; i < voterCount; i++) {
        names.add(String.valueOf((char) ('a' + (shard + i) % serverCount)));
      }
      initialRecords[shard] = new ShardRecord(0, Assignment.createInitial(names), null);
      checkers.add(new ShardChecker(this, shard));
      promiseCheckers.add(new PromiseChecker(this, shard, serverCount));
      rejoinCheckers.add(new RejoinChecker(shard, checkers.get(shard)));
    }
    moves = new MoveController(this);
    for (int id = 0; id < serverCount; id++) {
      servers.add(new SimulatedServer(this, id, hasLogFiles));
    }
    servers.forEach(server -> server.disk.createShards());
    scheduler.repeatTask(MAINTENANCE_INTERVAL_MILLIS, this::runMaintenance);
  }

  public SimulatedServer getServer(String name) {
    return servers.get(name.charAt(0) - 'a');
  }

  /** Returns the running server that leads {@code shard} in the highest term, or null. */
  public @Nullable SimulatedServer findLeader(int shard) {
    SimulatedServer leader = null;
    long highestTerm = 0;
    for (SimulatedServer server : servers) {
      SimulatedReplica replica = server.replicas[shard];
      if (replica != null && replica.leaderTerm > highestTerm && server.isRunning()) {
        leader = server;
        highestTerm = replica.leaderTerm;
      }
    }
    return leader;
  }

  long getCommitIndex(int shard) {
    return checkers.get(shard).getCommitIndex();
  }

  public int getElectionCount() {
    return checkers.stream().mapToInt(ShardChecker::getElectionCount).sum();
  }

  /** Must precede the start of the servers whose disks were replaced. */
  void recordLoss(int shard, ShardChecker.Loss loss) {
    checkers.get(shard).recordLoss(loss);
    promiseCheckers.get(shard).discardPromises();
  }

  /** Returns whether a running replica of {@code shard} was waiting for this acceptance. */
  boolean acceptLoss(int shard) {
    boolean isAccepted = false;
    for (SimulatedServer server : servers) {
      SimulatedReplica replica = server.replicas[shard];
      if (replica != null && server.isRunning() && replica.replica.acceptLoss()) {
        trace(server, "accepts the loss of shard " + shard);
        checkers.get(shard).recordAcceptance();
        isAccepted = true;
      }
    }
    return isAccepted;
  }

  /** Proposes a command on {@code server}, which must be running, in the term that it leads. */
  RequestResult proposeCommand(SimulatedServer server, int shard, int sizeBytes) {
    SimulatedReplica replica = server.replicas[shard];
    var command = new Command(sizeBytes, server.getLastInputMillis());
    RequestResult result = replica.replica.proposeEntry(replica.leaderTerm, command);
    if (result == RequestResult.ACCEPTED
        && !server.getStatus(shard).configuration().containsVoter(server.name)) {
      throw new InvariantViolation(
          "LeaderIsVoter", server.name + " proposed after its removal from shard=" + shard);
    }
    server.runInput(() -> {});
    return result;
  }

  /** Makes every running replica of {@code shard} save a snapshot, and then release its entries. */
  void compactLogs(int shard) {
    for (Consumer<SimulatedReplica> step :
        List.<Consumer<SimulatedReplica>>of(
            SimulatedReplica::saveSnapshot, SimulatedReplica::releaseEntries)) {
      for (SimulatedServer server : servers) {
        if (server.isRunning() && server.replicas[shard] != null) {
          server.runInput(() -> step.accept(server.replicas[shard]));
        }
      }
      scheduler.runFor(MAINTENANCE_INTERVAL_MILLIS);
    }
  }

  /** Returns the highest index that the state stores of two voters include. */
  long getReleasableIndex(int shard, LineagePosition committed) {
    long highestIndex = 0;
    long secondIndex = 0;
    for (String name : moves.getRecord(shard).assignment().voterNames()) {
      ShardImage image = getServer(name).disk.images[shard];
      long index =
          image == null
                  || image.storedEntries.descriptor.getLineagePosition().conflictsWith(committed)
              ? 0
              : image.getStoreIndex();
      secondIndex = Math.max(secondIndex, Math.min(highestIndex, index));
      highestIndex = Math.max(highestIndex, index);
    }
    return secondIndex;
  }

  public void trace(Object subject, String action) {
    if (IS_TRACING) {
      String name = subject instanceof SimulatedServer server ? server.name : subject.toString();
      System.out.println(scheduler.getNowMillis() + " " + name + " " + action);
    }
  }

  void traceOutput(SimulatedServer server, Output output) {
    if (IS_TRACING) {
      output.writes().forEach(write -> trace(server, "writes " + write));
      output.events().forEach(event -> trace(server, "reports " + event));
      for (Envelope envelope : output.envelopes()) {
        envelope
            .messages()
            .forEach(message -> trace(server, "to " + envelope.recipientName() + " " + message));
      }
    }
  }

  @Override
  public void close() {
    servers.forEach(server -> server.disk.close());
  }

  private void runMaintenance() {
    for (SimulatedServer server : servers) {
      if (!server.isRunning()) {
        continue;
      }
      boolean receivesRecord = random.nextDouble() < gossipProbability;
      for (int shard = 0; shard < shardCount; shard++) {
        server.discardCopyIfDiverged(shard);
        if (receivesRecord) {
          server.refreshRecord(shard);
        }
        SimulatedReplica replica = server.replicas[shard];
        if (replica != null) {
          replica.advanceDownload();
          if (replica.leaderTerm != 0
              && replica.application.canChangeVoters()
              && !checkers.get(shard).isRecovering()) {
            moves.requestChange(replica.replica);
          }
        }
      }
    }
  }
}
