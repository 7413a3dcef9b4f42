package dev.baton.core;

import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.StepKind.STEP_KIND_SIGNAL;
import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.baton.core.admission.Allowance;
import dev.baton.core.apply.EntryView;
import dev.baton.core.port.Election;
import dev.baton.core.port.LossTerms;
import dev.baton.core.port.MinimumCommitLatency;
import dev.baton.core.port.PeerSampler;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.port.ShardMetrics;
import dev.baton.core.port.ShardSettings;
import dev.baton.core.port.TaskTracer;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.ExpireTasks;
import dev.baton.protocol.FindEffects;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ListEffects;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.TerminateTask;
import dev.baton.protocol.WorkerMessage;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;

/** A shard leader on a manual clock, whose log commits only when the test says so. */
abstract class ShardFixture {
  static final long INITIAL_WALL_MILLIS = 1_800_000_000_000L;
  static final String TASK_ID = "trip-1";
  static final Duration HISTORY_RETENTION = Duration.ofHours(1);
  static final Duration ID_RETENTION = Duration.ofHours(3);

  final RecordingGateway gateway = new RecordingGateway();
  final List<LogEntry> committedEntries = new ArrayList<>();
  final List<Command> forwardedCommands = new ArrayList<>();
  final Set<Long> liveLeaderTerms = new HashSet<>();
  final Set<Long> answeringLeaderTerms = new HashSet<>();
  final List<RuntimeException> queryFailures = new ArrayList<>();
  final List<String> taskMetrics = new ArrayList<>();
  RecordingWorker worker;
  Shard shard;
  InMemoryStateStore store = new InMemoryStateStore();
  ObservedStore observedStore;
  long term;
  int readCount;

  /** Collects the reads instead of running them, unless it is null. */
  @Nullable Deque<Runnable> pendingReads;

  int historyReadFailureCount;
  boolean areAllVotersAlive;
  Allowance allowance = Allowance.UNLIMITED;
  LossTerms lossTerms = LossTerms.NONE;
  long wallClockOffsetMillis = INITIAL_WALL_MILLIS;
  Duration historyRetention = HISTORY_RETENTION;

  /** A format that no leader writes any more is simulated by converting each proposed entry. */
  int commonEntryFormat = FormatVersions.LOG_ENTRY;

  /** The error of the wall clock of each other region that answers. */
  final Map<String, Duration> peerClockErrors =
      new TreeMap<>(Map.of("b", Duration.ZERO, "c", Duration.ZERO));

  private final Deque<LogEntry> proposedEntries = new ArrayDeque<>();
  private final Deque<Runnable> shardQueue = new ArrayDeque<>();
  private long nowNanos;

  @BeforeEach
  void startFirstLeader() {
    takeOver();
  }

  /** Elects a new process that has the committed state. The old leader is not told. */
  void electLeader() {
    proposedEntries.clear();
    if (shard != null) {
      shard.saveState();
    }
    store = store.createCopy();
    shard =
        new Shard(
            new ShardSettings("test", 0, 1, "a", historyRetention, ID_RETENTION),
            new ShardEnvironment(
                () -> nowNanos,
                () -> Instant.ofEpochMilli(wallClockOffsetMillis).plusNanos(nowNanos),
                new Peers(),
                gateway,
                (shardIndex, command, callback) -> forwardedCommands.add(command),
                shardQueue::add,
                read -> {
                  readCount++;
                  if (pendingReads == null) {
                    read.run();
                  } else {
                    pendingReads.add(read);
                  }
                },
                new MinimumCommitLatency(),
                new ShardMetrics() {
                  @Override
                  public void recordHistoryReadFailure(int shardIndex, RuntimeException cause) {
                    historyReadFailureCount++;
                  }

                  @Override
                  public void recordQueryFailure(int shardIndex, RuntimeException cause) {
                    queryFailures.add(cause);
                  }

                  @Override
                  public void recordTaskStart(String type) {
                    taskMetrics.add("started");
                  }

                  @Override
                  public void recordScheduleSkip() {
                    taskMetrics.add("skipped");
                  }

                  @Override
                  public void recordTaskOutcome(String type, TaskState state, long ageMillis) {
                    taskMetrics.add(state + " " + ageMillis);
                  }
                },
                TaskTracer.NONE,
                () -> allowance));
    observedStore = new ObservedStore(store);
    shard.loadState(observedStore);
    replaceWorker(1);
    startNextTerm();
  }

  void startNextTerm() {
    shard.startLeading(
        (unusedTerm, entry) -> proposedEntries.add(convertEntry(entry)),
        new Election(
            ++term,
            nowNanos,
            areAllVotersAlive,
            liveLeaderTerms::contains,
            answeringLeaderTerms::contains,
            lossTerms));
  }

  /** Returns {@code entry} as a leader of the release with {@code commonEntryFormat} wrote it. */
  private LogEntry convertEntry(LogEntry entry) {
    int format = Math.max(commonEntryFormat, shard.getFormatVersion());
    if (format >= FormatVersions.OLDEST_WRITTEN_LOG_ENTRY) {
      return entry;
    }
    LogEntry.Builder converted = entry.toBuilder().setFormatVersion(format);
    if (format == 3) {
      converted.clearClockOffsets();
      for (Command.Builder command : converted.getCommandsBuilderList()) {
        if (command.hasExpireTasks()) {
          // Format 3 deducts the history retention from the ID retention.
          ExpireTasks.Builder expiry = command.getExpireTasksBuilder();
          expiry.setIdRetentionMillis(
              expiry.getIdRetentionMillis() + expiry.getHistoryRetentionMillis());
        }
      }
    }
    return converted.build();
  }

  void takeOver() {
    electLeader();
    settle();
    runFor(Duration.ofSeconds(1));
  }

  /** Discards the shard, and starts an empty one whose servers all have {@code entryFormat}. */
  void startShardInFormat(int entryFormat) {
    shard = null;
    store = new InMemoryStateStore();
    committedEntries.clear();
    commonEntryFormat = entryFormat;
    takeOver();
  }

  void replaceWorker(int version) {
    worker = new RecordingWorker("worker", "a", version);
    shard.setWorkers(List.of(worker));
  }

  void advanceClock(Duration duration) {
    nowNanos += duration.toNanos();
  }

  void runFor(Duration duration) {
    int stepCount = 20;
    for (int step = 0; step < stepCount; step++) {
      advanceClock(duration.dividedBy(stepCount));
      settle();
    }
  }

  /** Runs the queued callbacks and proposes their commands, but commits nothing. */
  void proposeCommands() {
    runQueuedCallbacks();
    shard.tick();
  }

  void runQueuedCallbacks() {
    while (!shardQueue.isEmpty()) {
      shardQueue.remove().run();
    }
  }

  List<LogEntry> takeProposedEntries() {
    List<LogEntry> entries = List.copyOf(proposedEntries);
    proposedEntries.clear();
    return entries;
  }

  void commitEntries() {
    while (!proposedEntries.isEmpty()) {
      commitEntry(proposedEntries.remove());
    }
  }

  /**
   * Also checks that a replica without its archive would have fetched each task that apply reads.
   */
  void commitEntry(LogEntry entry) {
    committedEntries.add(entry);
    var view = new EntryView(entry);
    List<ByteString> plannedKeys = observedStore.captureReads(() -> shard.listMissingRecords(view));
    List<ByteString> appliedKeys =
        observedStore.captureReads(() -> shard.applyEntry(committedEntries.size(), term, view));
    observedStore.readKeys.addAll(appliedKeys);
    assertThat(appliedKeys)
        .filteredOn(key -> key.startsWith(ByteString.copyFrom(StateKeys.encodeArchivePrefix())))
        .as("archived tasks that ArchiveReadPlanner must predict for %s", entry)
        .isSubsetOf(plannedKeys);
  }

  /** Commits a command that has bypassed the leader's own checks, which ends the leadership. */
  void commitUncheckedCommand(Command.Builder command) {
    LogEntry last = committedEntries.getLast();
    commitEntry(
        last.toBuilder()
            .setSequence(last.getSequence() + 1)
            .clearCommands()
            .addCommands(command)
            .build());
  }

  void settle() {
    proposeCommands();
    while (!proposedEntries.isEmpty()) {
      commitEntries();
      proposeCommands();
    }
  }

  ResultCode executeCommand(Command.Builder command) {
    List<CommandResult> results = new ArrayList<>();
    shard.submitCommand(command.build(), results::add);
    settle();
    return Iterables.getOnlyElement(results).getCode();
  }

  QueryResult executeQuery(Query.Builder query) {
    List<QueryResult> results = new ArrayList<>();
    shard.submitQuery(query.build(), results::add);
    return Iterables.getOnlyElement(results);
  }

  static StartTask.Builder buildStart(String taskId) {
    return StartTask.newBuilder()
        .setTaskId(taskId)
        .setDigest(ByteString.copyFromUtf8("digest"))
        .setSpecification(TaskSpecification.newBuilder().setType(RecordingWorker.TASK_TYPE));
  }

  void commitFormat3Command(Duration delay, Command.Builder command) {
    advanceClock(delay);
    LogEntry last = committedEntries.getLast();
    commitEntry(
        last.toBuilder()
            .setFormatVersion(3)
            .setSequence(last.getSequence() + 1)
            .setTimeMillis(last.getTimeMillis() + delay.toMillis())
            .clearCommands()
            .addCommands(command)
            .build());
  }

  ResultCode startTask(String taskId) {
    return executeCommand(Command.newBuilder().setStartTask(buildStart(taskId)));
  }

  ResultCode cancelTask() {
    return executeCommand(
        Command.newBuilder().setCancelTask(CancelTask.newBuilder().setTaskId(TASK_ID)));
  }

  ResultCode terminateTask() {
    return executeCommand(
        Command.newBuilder().setTerminateTask(TerminateTask.newBuilder().setTaskId(TASK_ID)));
  }

  TaskState getState() {
    return getSnapshot(TASK_ID).getSummary().getState();
  }

  long getTrueWallMillis() {
    return INITIAL_WALL_MILLIS + nowNanos / 1_000_000;
  }

  void startTaskWithTimeout(Duration timeout) {
    StartTask.Builder start = buildStart(TASK_ID);
    start.getSpecificationBuilder().setTimeoutMillis(timeout.toMillis());
    executeCommand(Command.newBuilder().setStartTask(start));
  }

  List<EffectSummary> findEffects(List<String> effectKeys) {
    var search = FindEffects.newBuilder().addAllEffectKeys(effectKeys);
    return executeQuery(Query.newBuilder().setFindEffects(search)).getEffects().getEffectsList();
  }

  Command.Builder buildResolution(Outcome outcome) {
    String effectKey = getSnapshot(TASK_ID).getEvents(1).getStepScheduled().getEffectKey();
    StepId step = findEffects(List.of(effectKey)).getFirst().getStep();
    return Command.newBuilder()
        .setResolveEffect(
            ResolveEffect.newBuilder()
                .setStep(step)
                .setResult(StepResult.newBuilder().setOutcome(outcome)));
  }

  static StepDefinition.Builder buildEffect(String provider) {
    return StepDefinition.newBuilder()
        .setName("capture")
        .setKind(STEP_KIND_EFFECT)
        .setRequest(
            ProviderRequest.newBuilder()
                .setProvider(provider)
                .setPath("/captures")
                .setBody(ByteString.copyFromUtf8("19.90")));
  }

  ResultCode sendSignal(String signalId, String json) {
    ByteString value = ByteString.copyFromUtf8(json);
    return executeCommand(
        Command.newBuilder()
            .setSignalTask(
                SignalTask.newBuilder()
                    .setTaskId(TASK_ID)
                    .setName("confirmed")
                    .setSignalId(signalId)
                    .setValue(value)
                    .setDigest(value)));
  }

  static StepDefinition.Builder buildSignalWait(String stepName) {
    return StepDefinition.newBuilder()
        .setName(stepName)
        .setKind(STEP_KIND_SIGNAL)
        .setSignalName("confirmed");
  }

  static StepDefinition.Builder buildSleep(Duration duration) {
    return StepDefinition.newBuilder()
        .setName("delay")
        .setKind(STEP_KIND_SLEEP)
        .setDurationMillis(duration.toMillis());
  }

  /** Builds the update of a sequential task, whose earlier steps have all completed. */
  TaskUpdate buildUpdate(String taskId, int stepIndex, StepDefinition.Builder step) {
    return TaskUpdate.newBuilder()
        .setExecution(worker.getExecution(taskId))
        .setFirstStepIndex(stepIndex)
        .setBlockedAtCompletedCount(stepIndex)
        .addSteps(step)
        .build();
  }

  void submitUpdate(TaskUpdate update) {
    shard.handleWorkerMessage(worker, WorkerMessage.newBuilder().setUpdate(update).build());
  }

  void scheduleStep(String taskId, int stepIndex, StepDefinition.Builder step) {
    submitUpdate(buildUpdate(taskId, stepIndex, step));
    settle();
  }

  /** Starts the default task with one effect, and returns the call that the gateway was given. */
  RecordingGateway.Call startEffect(String provider) {
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(provider));
    return gateway.calls.getLast();
  }

  void changeState(String taskId, int stepCount, TaskState state) {
    submitUpdate(
        TaskUpdate.newBuilder()
            .setExecution(worker.getExecution(taskId))
            .setFirstStepIndex(stepCount)
            .setStateChange(StateChanged.newBuilder().setState(state))
            .build());
    settle();
  }

  QueryResult queryTask(String taskId) {
    return executeQuery(Query.newBuilder().setGetTask(GetTask.newBuilder().setTaskId(taskId)));
  }

  TaskSnapshot getSnapshot(String taskId) {
    return queryTask(taskId).getTask();
  }

  List<StepResult> getResults(String taskId) {
    return getSnapshot(taskId).getEventsList().stream()
        .filter(HistoryEvent::hasStepCompleted)
        .map(event -> event.getStepCompleted().getResult())
        .toList();
  }

  List<Outcome> getOutcomes() {
    return Lists.transform(getResults(TASK_ID), StepResult::getOutcome);
  }

  List<EffectSummary> listEffects(boolean conflicted) {
    return executeQuery(
            Query.newBuilder()
                .setListEffects(
                    ListEffects.newBuilder().setConflicted(conflicted).setLimit(10_000)))
        .getEffects()
        .getEffectsList();
  }

  private final class Peers implements PeerSampler {
    @Override
    public List<PeerSampler.ClockSample> getClockSamples() {
      List<PeerSampler.ClockSample> samples = new ArrayList<>();
      peerClockErrors.forEach(
          (region, error) -> {
            long wallMillis = getTrueWallMillis() + error.toMillis();
            samples.add(new PeerSampler.ClockSample(region, wallMillis, wallMillis));
          });
      return samples;
    }

    @Override
    public int getCommonEntryFormat() {
      return commonEntryFormat;
    }
  }
}
