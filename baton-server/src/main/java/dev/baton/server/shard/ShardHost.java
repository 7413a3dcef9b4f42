package dev.baton.server.shard;

import static com.google.common.base.Preconditions.checkState;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;

import com.google.common.collect.Lists;
import dev.baton.core.Shard;
import dev.baton.core.apply.EntryView;
import dev.baton.core.port.DelayMeter;
import dev.baton.core.port.Election;
import dev.baton.core.port.MissingRecords;
import dev.baton.core.port.ReplicatedLog;
import dev.baton.core.port.StateStore;
import dev.baton.core.port.WorkerLocality;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.query.QueryPlanner;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.WorkerMessage;
import dev.baton.raft.Lineage;
import dev.baton.raft.LineagePosition;
import dev.baton.replica.Replica;
import dev.baton.replica.ReplicaListener;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects one {@link Shard} to its {@link Replica} and its thread. Methods are thread-safe and do
 * not block.
 */
public final class ShardHost {
  /** Called on the shard's thread. */
  @FunctionalInterface
  public interface LeadershipListener {
    void onLeadershipChanged(int shard, boolean isLeader);
  }

  private static final Logger logger = LoggerFactory.getLogger(ShardHost.class);

  private final int index; private final long[] proposalNanos = new long[1024];
  private final Shard shard;
  private final ShardThread thread;
  private final String nodeName;
  private final Runnable tickListener;
  private final LeadershipListener leadershipListener;
  private final Replica replica;
  private final AtomicLong eventCount = new AtomicLong();
  private volatile DelayMeter commits = new DelayMeter();
  private volatile long leaderTerm;
  private volatile boolean handingOver;
  private volatile boolean drained;
  private volatile boolean warmingUpWorkers;
  private volatile long liveHistoryBytes;
  private volatile int formatVersion;

  /** Confined to the shard's thread. It must not overlap a handover. */
  private CompletableFuture<LineagePosition> voterChange =
      CompletableFuture.completedFuture(LineagePosition.EMPTY);

  ShardHost(
      int index,
      Function<Executor, Shard> createShard,
      ShardThread thread,
      String nodeName,
      LeadershipListener leadershipListener,
      Function<ReplicaListener, Replica> startReplica) {
    this.index = index;
    this.thread = thread;
    this.nodeName = nodeName;
    this.leadershipListener = leadershipListener;
    // The shard's own tasks are the results of its calls, which must not wait behind a backlog.
    shard = createShard.apply(task -> thread.executeUrgently(() -> runGuarded(task)));
    replica = startReplica.apply(new Listener());
    tickListener =
        () -> {
          runGuarded(shard::tick);
          drained = shard.isDrained();
          warmingUpWorkers = shard.isWarmingUpWorkers();
          liveHistoryBytes = shard.getLiveHistoryBytes();
          formatVersion = shard.getFormatVersion();
        };
    thread.addTickListener(tickListener);
  }

  public int getIndex() {
    return index;
  }

  public Replica getReplica() {
    return replica;
  }

  /** Returns the term in which this replica leads, or 0. */
  public long getLeaderTerm() {
    return leaderTerm;
  }

  /** Measures the time from a proposal to its apply, in the current term. */
  public DelayMeter getCommitMeter() {
    return commits;
  }

  /** Returns whether this replica leads and has not begun a handover. */
  public boolean isActiveLeader() {
    return leaderTerm != 0 && !handingOver;
  }

  /** Does nothing if the shard cannot be handed over yet. */
  public void startHandover(String successorName) {
    // Urgent, because a backlog on the thread may be the reason for the handover.
    thread.executeUrgently(() -> runGuarded(() -> prepareHandover(successorName)));
  }

  /** See {@link Shard#markOpenCallsDelayed}. */
  public void markOpenCallsDelayed() {
    thread.executeUrgently(() -> runGuarded(shard::markOpenCallsDelayed));
  }

  private void prepareHandover(String successorName) {
    if (voterChange.isDone()
        && shard.prepareHandover(() -> replica.transferLeadership(successorName))) {
      handingOver = true;
      logger.info("Handing over shard={} to node={}", index, successorName);
    }
  }

  /**
   * Runs {@link Replica#replaceVoter} or {@link Replica#restoreVoters} as {@code change}. Fails
   * unless this replica actively leads in {@code term}.
   */
  public CompletableFuture<LineagePosition> changeVoters(
      long term, Function<Replica, CompletableFuture<LineagePosition>> change) {
    return CompletableFuture.completedFuture(null)
        .thenComposeAsync(
            _ -> {
              checkState(
                  isActiveLeader() && leaderTerm == term,
                  "The leadership of shard=%s in term=%s has ended",
                  index,
                  term);
              voterChange = change.apply(replica);
              return voterChange;
            },
            thread);
  }

  /** See {@link Shard#isDrained}. */
  public CompletableFuture<Boolean> checkDrained() {
    return inspectShard(Shard::isDrained);
  }

  /** As {@link #checkDrained}, without waiting for the shard's thread. */
  public boolean wasDrainedAtLastTick() {
    return drained;
  }

  /** See {@link Shard#getFormatVersion}. */
  public int getFormatVersion() {
    return formatVersion;
  }

  long getLiveHistoryBytes() {
    return liveHistoryBytes;
  }

  /** See {@link Shard#isWarmingUpWorkers}. */
  boolean isWarmingUpWorkers() {
    return warmingUpWorkers;
  }

  ShardThread getThread() {
    return thread;
  }

  void stopTicks() {
    thread.removeTickListener(tickListener);
  }

  /** See {@link Shard#handleWorkerMessage}. */
  public void submitWorkerMessage(WorkerSession session, WorkerMessage message) {
    execute(() -> shard.handleWorkerMessage(session, message));
  }

  void setWorkers(List<? extends WorkerSession> sessions, WorkerLocality locality) {
    execute(() -> shard.setWorkers(sessions, locality));
  }

  void submitCommand(Command command, Consumer<CommandResult> callback) {
    execute(
        () ->
            shard.submitCommand(
                command.hasUpdateMembership() ? addBranchIds(command) : command, callback));
  }

  private Command addBranchIds(Command command) {
    Command.Builder builder = command.toBuilder();
    builder
        .getUpdateMembershipBuilder()
        .clearBranchIds()
        .addAllBranchIds(
            Lists.transform(
                replica.getCommittedPosition().lineage().branches(), Lineage.Branch::id));
    return builder.build();
  }

  void submitQuery(Query query, BooleanSupplier isAbandoned, Consumer<QueryResult> callback) {
    if (!replica.hasState()) {
      callback.accept(buildUnavailableResult("has not caught up"));
    } else if (query.getAllowStale()) {
      thread.execute(() -> runQuery(query, isAbandoned, callback));
    } else if (replica.hasBacklog()) {
      callback.accept(buildUnavailableResult("is far behind its leader"));
    } else {
      // A stage of a future that is already complete would run on the calling thread.
      var _ =
          replica
              .awaitReadIndex()
              .thenRunAsync(() -> runQuery(query, isAbandoned, callback), thread)
              .exceptionally(
                  _ -> {
                    callback.accept(buildUnavailableResult("cannot confirm that it is current"));
                    return null;
                  });
    }
  }

  private void runQuery(Query query, BooleanSupplier isAbandoned, Consumer<QueryResult> callback) {
    if (isAbandoned.getAsBoolean()) {
      callback.accept(buildUnavailableResult("did not begin the read in time"));
      return;
    }
    List<Lineage.Branch> branches = replica.getCommittedPosition().lineage().branches();
    long branchId = branches.isEmpty() ? 0 : branches.getLast().id();
    shard.submitQuery(
        query,
        result ->
            callback.accept(
                result.hasTask()
                    ? result.toBuilder()
                        .setTask(result.getTask().toBuilder().setBranchId(branchId))
                        .build()
                    : result));
  }

  private QueryResult buildUnavailableResult(String cause) {
    return QueryPlanner.buildFailure(
        RESULT_CODE_NO_QUORUM, "The replica of shard=%d %s.".formatted(index, cause));
  }

  /** Returns the number of applied entries and won elections. */
  public long getEventCount() {
    return eventCount.get();
  }

  public Duration getThreadLag() {
    return thread.getLag();
  }

  <T> CompletableFuture<T> inspectShard(Function<Shard, T> reader) {
    return CompletableFuture.supplyAsync(() -> reader.apply(shard), thread);
  }

  private void execute(Runnable action) {
    thread.execute(() -> runGuarded(action));
  }

  // Only apply changes replicated state, so a failure elsewhere can have damaged only the leader's
  // transient state. Ending the term discards that state.
  private void runGuarded(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException e) {
      logger.error("Unexpected failure in shard={} term={}", index, leaderTerm, e);
      if (shard.isLeader()) {
        List<String> peerNames =
            replica.getVoterNames().stream().filter(name -> !name.equals(nodeName)).toList();
        replica.transferLeadership(
            peerNames.stream()
                .filter(replica::isFollowerCurrent)
                .findFirst()
                .orElse(peerNames.getFirst()));
        shard.stopLeading();
      }
    }
  }

  private final class Listener implements ReplicaListener {
    @Override
    public void onStateLoaded(StateStore store) {
      shard.loadState(store);
    }

    @Override
    public Set<MissingRecords> listMissingRecords(EntryView entry) {
      return shard.listMissingRecords(entry);
    }

    @Override
    public void onEntryCommitted(long entryIndex, long term, EntryView entry) {
      if (term == leaderTerm) {
        commits.recordReply(entry.getOtherFields().getSequence(), System.nanoTime());
dev.baton.protocol.StageTrace.entry("p", index, entryIndex, proposalNanos[(int) (entry.getOtherFields().getSequence() & 1023)]);dev.baton.protocol.StageTrace.entry("a", index, entryIndex, System.nanoTime());
      }
      shard.applyEntry(entryIndex, term, entry);
      eventCount.incrementAndGet();
    }

    @Override
    public void onSnapshotRequested() {
      shard.saveState();
    }

    @Override
    public void onLeadershipStarted(Election election) {
      // The constructor may not have assigned `replica` yet, but it has before the first tick.
      ReplicatedLog log =
          (entryTerm, entry) -> {
            commits.recordRequest(entry.getSequence(), System.nanoTime());
proposalNanos[(int) (entry.getSequence() & 1023)] = System.nanoTime();
            replica.propose(entryTerm, entry);
          };
      commits = new DelayMeter();
      shard.startLeading(log, election);
      eventCount.incrementAndGet();
      handingOver = false;
      leaderTerm = election.term();
      leadershipListener.onLeadershipChanged(index, true);
      logger.info("Started leading shard={} term={}", index, leaderTerm);
    }

    @Override
    public void onLeadershipStopped() {
      logger.info("Stopped leading shard={} term={}", index, leaderTerm);
      leaderTerm = 0;
      leadershipListener.onLeadershipChanged(index, false);
      shard.stopLeading();
    }
  }
}
