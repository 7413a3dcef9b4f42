package dev.baton.core;

import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static java.util.Objects.requireNonNull;

import dev.baton.core.admission.ShardAdmission;
import dev.baton.core.apply.ApplyObserver;
import dev.baton.core.apply.ArchiveReadPlanner;
import dev.baton.core.apply.EntryView;
import dev.baton.core.apply.StateMachine;
import dev.baton.core.leader.LoadDecision;
import dev.baton.core.leader.ResultOutbox;
import dev.baton.core.leader.ShardLeader;
import dev.baton.core.leader.SuspectTasks;
import dev.baton.core.leader.TermStartClock;
import dev.baton.core.leader.WorkerDirectory;
import dev.baton.core.port.Election;
import dev.baton.core.port.MissingRecords;
import dev.baton.core.port.MissingRecordsException;
import dev.baton.core.port.ReplicatedLog;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.port.ShardSettings;
import dev.baton.core.port.StateStore;
import dev.baton.core.port.WorkerLocality;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.query.PreparedQuery;
import dev.baton.core.query.QueryPlanner;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.Messages;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ShardSummary;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.WorkerMessage;
import java.util.List;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One server's replica of a shard: the replicated state and, while it leads, the leader's logic. It
 * lives as long as the process. All methods must be called on the shard's thread, and no callback
 * may call them again from its own frame.
 */
public final class Shard {
  private record LoadedState(ShardState state, StateMachine followerStateMachine) {}

  private record PendingTerm(ReplicatedLog log, Election election, long electedAtNanos) {}

  private final ShardLeader.ReplicaParts replica;
  private final HistoryLoader historyLoader;
  private final SampleSender samples;
  private final HeldQueries heldQueries = new HeldQueries();
  private WorkerDirectory workers;
  private @Nullable LoadedState loaded;
  private @Nullable ShardLeader leader;
  private @Nullable PendingTerm pendingTerm;

  public Shard(ShardSettings settings, ShardEnvironment environment) {
    replica =
        new ShardLeader.ReplicaParts(
            settings,
            environment,
            new TermStartClock(settings.region(), environment),
            new ResultOutbox(settings.shard(), environment),
            new ShardAdmission(),
            new SuspectTasks());
    historyLoader = new HistoryLoader(environment);
    samples = new SampleSender(settings, historyLoader, environment.monotonicClock().getNanos());
    workers = new WorkerDirectory(settings.region(), List.of(), WorkerLocality.UNKNOWN);
  }

  /** Loads the live tasks of {@code store}, at the start and after each installed snapshot. */
  public void loadState(StateStore store) {
    stopLeading();
    replica.suspects().clear();
    ShardState state = new ShardState(store);
    loaded =
        new LoadedState(
            state, new StateMachine(replica.settings().clusterName(), state, ApplyObserver.NONE));
  }

  public void applyEntry(long index, long term, LogEntry entry) {
    applyEntry(index, term, new EntryView(entry));
  }

  public void applyEntry(long index, long term, EntryView entry) {
    replica
        .admission()
        .observeEntry(
            entry.getOtherFields(),
            entry.getReportCount(),
            /* isOwnEntry= */ leader != null,
            replica.environment().allowance().get(),
            requireNonNull(loaded).state().getTasks().getLiveTaskCount());
    replica.suspects().observeEntry(entry);
    if (leader != null && leader.isNextEntry(term, entry.getOtherFields())) {
      leader.applyEntry(index, entry);
      return;
    }
    stopLeading();
    requireNonNull(loaded).followerStateMachine().applyEntry(index, term, entry);
  }

  /** See {@link ArchiveReadPlanner}. It changes nothing. */
  public Set<MissingRecords> listMissingRecords(EntryView entry) {
    return ArchiveReadPlanner.listMissingRecords(requireNonNull(loaded).state(), entry);
  }

  /** Writes all applied entries to the store, which otherwise lags behind them. */
  public void saveState() {
    requireNonNull(loaded).state().saveChanges();
  }

  /**
   * Starts to lead, once all entries of earlier terms have been applied. Without a sample of
   * another region's clock, that is deferred for up to a second.
   */
  public void startLeading(ReplicatedLog log, Election election) {
    stopLeading();
    pendingTerm = new PendingTerm(log, election, replica.environment().monotonicClock().getNanos());
    startPendingTerm();
  }

  private void startPendingTerm() {
    PendingTerm pending = pendingTerm;
    if (pending != null
        && replica.clock().canStartTerm(requireNonNull(loaded).state(), pending.electedAtNanos())) {
      pendingTerm = null;
      leader = new ShardLeader(replica, loaded.state(), workers, pending.log(), pending.election());
    }
  }

  public void stopLeading() {
    pendingTerm = null;
    ShardLeader stopped = leader;
    leader = null;
    if (stopped != null) {
      stopped.stopLeading();
    }
  }

  public boolean isLeader() {
    return leader != null;
  }

  /**
   * Prepares a planned handover: stops granting permits, and once the earlier ones are used, stops
   * accepting commands and proposes the release of the send lease. {@code onPrepared} must then end
   * the leadership, even if the intended successor is gone. It is not called if the leadership ends
   * first.
   *
   * @return false if nothing was done, because this replica does not lead, has only just been
   *     elected, or is already handing over
   */
  public boolean prepareHandover(Runnable onPrepared) {
    return leader != null && leader.prepareHandover(onPrepared);
  }

  /**
   * Declares that the open calls of this term use a slow path to the providers. The next leader
   * then resends or queries them where that is safe, and lists none while this server confirms
   * them.
   */
  public void markOpenCallsDelayed() {
    if (leader != null) {
      replica.outbox().setDelayedTerm(leader.getTerm());
    }
  }

  /**
   * Returns whether every call that this replica has sent has ended, and its result is committed.
   */
  public boolean areResultsSaved() {
    return replica.outbox().isEmpty();
  }

  /**
   * Returns whether this replica can be removed without leaving the outcome of any call unknown.
   */
  public boolean isDrained() {
    return leader == null && pendingTerm == null && areResultsSaved();
  }

  /**
   * Fires timers, and proposes the commands that were queued since the last call. The interval
   * between calls is therefore the batching delay, and should be a few milliseconds on a leader.
   */
  public void tick() {
    startPendingTerm();
    if (leader != null) {
      leader.tick();
      samples.stopWarmUps();
    } else if (loaded != null && samples.isActive()) {
      samples.sendSampleIfDue(loaded.state(), replica.environment().monotonicClock().getNanos());
    }
    replica.outbox().sendReport(leader == null ? 0 : leader.getTerm());
    historyLoader.tick();
    if (loaded != null) {
      heldQueries.answerDueQueries(
          loaded.state().getStops(), replica.environment().monotonicClock().getNanos());
    }
  }

  /**
   * Calls {@code callback} once, on the shard's thread and possibly before returning: with the
   * result of apply, or with NOT_LEADER, OVERLOADED or COMMIT_UNKNOWN.
   */
  public void submitCommand(Command command, Consumer<CommandResult> callback) {
    if (leader == null) {
      callback.accept(ShardLeader.NOT_LEADER);
    } else {
      leader.submitCommand(command, callback);
    }
  }

  /**
   * Reads the applied state, and calls {@code callback} once, on any thread and possibly before
   * returning. For a linearizable result the caller first waits for the read index.
   */
  public void submitQuery(Query query, Consumer<QueryResult> callback) {
    if (loaded == null) {
      callback.accept(
          QueryPlanner.buildFailure(
              RESULT_CODE_NO_QUORUM, "The replica has not loaded its state."));
    } else if (!query.hasGetStops()
        || !heldQueries.tryHold(
            query,
            loaded.state().getStops(),
            replica.environment().monotonicClock().getNanos(),
            () -> answerQuery(query, callback))) {
      answerQuery(query, callback);
    }
  }

  private void answerQuery(Query query, Consumer<QueryResult> callback) {
    PreparedQuery read;
    try {
      read = QueryPlanner.prepareQuery(requireNonNull(loaded).state(), query);
    } catch (RuntimeException e) {
      callback.accept(reportQueryFailure(e));
      return;
    }
    if (read.isInline()) {
      callback.accept(runRead(read));
      return;
    }
    try {
      replica.environment().readExecutor().execute(() -> callback.accept(runRead(read)));
    } catch (RejectedExecutionException e) {
      callback.accept(
          QueryPlanner.buildFailure(RESULT_CODE_OVERLOADED, "The server's read queue is full."));
    }
  }

  private QueryResult runRead(PreparedQuery read) {
    try {
      return read.readResult();
    } catch (RuntimeException e) {
      return reportQueryFailure(e);
    }
  }

  /** The store is being replaced by a snapshot or repaired, and another replica can answer. */
  private QueryResult reportQueryFailure(RuntimeException cause) {
    if (!(cause instanceof MissingRecordsException)) {
      replica.environment().metrics().recordQueryFailure(replica.settings().shard(), cause);
    }
    return QueryPlanner.buildFailure(
        RESULT_CODE_NO_QUORUM, "The replica's store cannot be read: " + cause);
  }

  /** Returns the log entry format that a replica needs for the applied state, or 0 without one. */
  public int getFormatVersion() {
    return loaded == null ? 0 : loaded.state().getRecord().getFormatVersion();
  }

  public long getLiveHistoryBytes() {
    return loaded == null ? 0 : loaded.state().getTasks().getLiveHistoryBytes();
  }

  /** Returns counts from the applied state, for metrics. */
  public ShardSummary buildSummary() {
    return loaded == null
        ? ShardSummary.getDefaultInstance()
        : QueryPlanner.buildSummary(loaded.state());
  }

  /** Sets the sessions that may own groups: those with a valid lease that are not draining. */
  public void setWorkers(List<? extends WorkerSession> sessions) {
    setWorkers(sessions, WorkerLocality.UNKNOWN);
  }

  /** As {@link #setWorkers(List)}, with a preference for the workers on this machine. */
  public void setWorkers(List<? extends WorkerSession> sessions, WorkerLocality locality) {
    workers = new WorkerDirectory(replica.settings().region(), List.copyOf(sessions), locality);
    samples.setWorkers(sessions);
    sessions.stream()
        .flatMap(session -> session.getHello().getTaskTypesList().stream())
        .forEach(type -> replica.environment().metrics().recordOfferedType(type.getName()));
    if (leader != null) {
      leader.setWorkers(workers);
    }
  }

  /** Returns whether a new worker of this region still replays samples of this shard's tasks. */
  public boolean isWarmingUpWorkers() {
    return loaded != null && samples.isActive();
  }

  /** Returns whether {@code session} still owns a group of this shard. */
  public boolean isOwner(WorkerSession session) {
    return leader != null && leader.isOwner(session);
  }

  /** Handles an update or a request for a history. */
  public void handleWorkerMessage(WorkerSession session, WorkerMessage message) {
    switch (message.getKindCase()) {
      case UPDATE -> submitUpdate(session, message.getUpdate());
      case LOAD -> answerLoad(session, message.getLoad(), /* isIsolated= */ false);
      case ISOLATED_LOAD -> answerLoad(session, message.getIsolatedLoad(), /* isIsolated= */ true);
      default ->
          throw new IllegalArgumentException(
              "A shard does not handle kind=" + message.getKindCase());
    }
  }

  private void submitUpdate(WorkerSession session, TaskUpdate update) {
    if (Messages.isSample(update.getExecution())) {
      samples.finishSample(session, update.getExecution());
    } else if (leader == null) {
      replica.environment().metrics().recordFencedUpdate();
    } else {
      dev.baton.protocol.StageTrace.record("U", update.getExecution().getTaskId());
      leader.submitUpdate(session, update);
    }
  }

  private void answerLoad(WorkerSession session, ExecutionId execution, boolean isIsolated) {
    if (loaded != null && Messages.isSample(execution)) {
      samples.answerLoad(loaded.state(), session, execution);
      return;
    }
    dev.baton.protocol.StageTrace.record("L", execution.getTaskId());
    TaskHistory.Builder history = TaskHistory.newBuilder().setExecution(execution);
    LoadDecision decision =
        leader == null ? null : leader.recordLoad(session, execution, isIsolated);
    if (decision != null) {
      history.setWorkerLossCount(decision.workerLossCount());
    }
    if (decision == null || !decision.isGranted()) {
      HistoryLoader.sendHistory(session, history);
    } else {
      historyLoader.loadHistory(
          requireNonNull(loaded).state(),
          session,
          history,
          () -> answerLoad(session, execution, isIsolated));
    }
  }
}
