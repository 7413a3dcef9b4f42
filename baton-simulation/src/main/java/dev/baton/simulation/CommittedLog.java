package dev.baton.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import dev.baton.core.apply.ApplyObserver;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.apply.StateMachine;
import dev.baton.core.query.QueryPlanner;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.DataLoss;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.Messages;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ResendEffect;
import dev.baton.protocol.StepId;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskSpecification;
import dev.baton.raft.Entry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The entries that any replica knows to be committed, and the state that results from them. */
final class CommittedLog {

  private final Map<Long, Long> clockOffsetsByTerm = new HashMap<>();
  private final InMemoryStateStore store = new InMemoryStateStore();
  private final ShardState state = new ShardState(store);
  private final Deque<Command> unappliedCommands = new ArrayDeque<>();
  private final Multiset<Command.KindCase> appliedKinds =
      EnumMultiset.create(Command.KindCase.class);
  private final Map<String, TaskSnapshot> snapshotsBeforeDeletion = new HashMap<>();
  private final Set<String> deletedTaskIds = new HashSet<>();
  private final Set<Map.Entry<StepId, Integer>> resentAttempts = new HashSet<>();
  private final SetMultimap<String, Integer> lossSequencesByTaskId = HashMultimap.create();
  final ChildChecker children = new ChildChecker(this);
  private long firstDueMillis;
  private long maxCalendarMillis;
  private final StateMachine stateMachine =
      new StateMachine(
          Cluster.NAME,
          state,
          new ApplyObserver() {
            @Override
            public void onTaskStarted(Task task, TaskSpecification specification) {
              children.recordStart(task);
            }

            @Override
            public void onStateChanged(Task task) {
              children.checkStateChange(task);
            }

            @Override
            public void onCommandApplied(CommandResult result) {
              checkCommand(unappliedCommands.remove(), result);
              saveTaskBeforeDeletion();
            }
          });

  InMemoryStateStore getStore() {
    return store;
  }

  ShardState getState() {
    return state;
  }

  ImmutableMultiset<Command.KindCase> getAppliedKinds() {
    return ImmutableMultiset.copyOf(appliedKinds);
  }

  QueryResult executeQuery(Query query) {
    return QueryPlanner.prepareQuery(state, query).readResult();
  }

  /** Returns a task whose payloads are deleted as it was directly before the deletion. */
  TaskSnapshot readTask(String taskId) {
    return isDeleted(taskId)
        ? requireNonNull(snapshotsBeforeDeletion.get(taskId))
        : executeQuery(Clients.buildStatusQuery(taskId)).getTask();
  }

  boolean isDeleted(String taskId) {
    return deletedTaskIds.contains(taskId);
  }

  /** Returns whether the task has survived a loss directly before its event {@code sequence}. */
  boolean followsLoss(String taskId, int sequence) {
    return lossSequencesByTaskId.containsEntry(taskId, sequence);
  }

  /** Records log time minus real time. */
  void recordClockOffset(long term, long offsetMillis) {
    clockOffsetsByTerm.put(term, offsetMillis);
  }

  void checkCallIsNotStopped(String taskId, String effectKey) {
    Task task = requireNonNull(state.getTasks().findTask(taskId));
    boolean isCancelled =
        task.getProgress().getCancelRequested()
            && task.getOpenSteps().stream()
                .map(OpenStep::getRecord)
                .anyMatch(
                    step ->
                        step.getEffectKey().equals(effectKey)
                            && !step.getCompensation()
                            && !step.getUninterruptible()
                            && step.getAttemptCount() == 1);
    Invariant.NO_CALL_AFTER_STOP.check(
        !isCancelled && !task.getProgress().getTerminated(),
        "task=%s sent effect_key=%s",
        taskId,
        effectKey);
  }

  private void checkCommand(Command command, CommandResult result) {
    ExecutionId execution = command.getUpdateTask().getUpdate().getExecution();
    Invariant.SAMPLE_ISOLATION.check(
        !command.hasUpdateTask() || !Messages.isSample(execution), "%s was committed", command);
    if (!CommandResults.isOk(result)) {
      return;
    }
    appliedKinds.add(command.getKindCase());
    if (command.hasUpdateTask()) {
      checkEpoch(execution.getTaskId(), execution.getEpoch());
      long term = state.getRecord().getLastTerm();
      Invariant.FENCING.check(
          execution.getTerm() == 0 || execution.getTerm() == term,
          "an update of %s was applied in term=%d",
          execution,
          term);
    } else if (command.hasDeletePayloads()) {
      deletedTaskIds.add(command.getDeletePayloads().getTaskId());
    } else if (command.hasPutSchedule()) {
      firstDueMillis = command.getPutSchedule().getSchedule().getNextDue().getTimeMillis();
    } else if (command.hasResendEffect()) {
      checkResend(command.getResendEffect());
    } else if (command.getRecordDataLoss().getAccepted()) {
      // The operator ends every suspected loss by confirming the disks.
      recordSurvivors(command.getRecordDataLoss());
    }
  }

  long getMaxCalendarMillis() {
    return maxCalendarMillis;
  }

  /** Returns that of the only schedule. */
  long getFirstDueMillis() {
    return firstDueMillis;
  }

  private void checkResend(ResendEffect resend) {
    Invariant.SINGLE_RESEND.check(
        resentAttempts.add(Map.entry(resend.getStep(), resend.getAttempt())),
        "%s was applied twice",
        resend);
  }

  private void recordSurvivors(DataLoss loss) {
    for (Task task : state.getTasks().getLiveTasks()) {
      // A release can overtake the operator's record of the loss.
      if (task.getInstance() <= loss.getLastInstance()
          && task.getProgress().buildMessage().getReleasedAtMillis() <= loss.getTimeMillis()) {
        lossSequencesByTaskId.put(task.getId(), task.getProgress().getEventCount());
      }
    }
  }

  private void saveTaskBeforeDeletion() {
    Command next = unappliedCommands.peek();
    if (next != null && next.hasDeletePayloads()) {
      String taskId = next.getDeletePayloads().getTaskId();
      snapshotsBeforeDeletion.put(taskId, readTask(taskId));
    }
  }

  private void checkClockOffset(long term) {
    Long previousMillis = clockOffsetsByTerm.get(state.getRecord().getLastTerm());
    if (previousMillis != null && !state.isFormat3()) {
      long gainMillis = requireNonNull(clockOffsetsByTerm.get(term)) - previousMillis;
      Invariant.NO_EARLY_TIMER.check(
          gainMillis <= 0, "term=%d has gain_millis=%d", term, gainMillis);
    }
  }

  void recordCommit(Entry entry) {
    if (entry.payload() instanceof TaskEntry payload) {
      checkClockOffset(entry.term());
      unappliedCommands.addAll(payload.entry.getCommandsList());
      saveTaskBeforeDeletion();
      stateMachine.applyEntry(entry.index(), entry.term(), payload.entry);
      maxCalendarMillis = Math.max(maxCalendarMillis, state.getCalendarMillis());
      state.saveChanges();
    }
  }

  void checkEpoch(String taskId, long epoch) {
    Task task = state.getTasks().findTask(taskId);
    long expectedEpoch = requireNonNull(task).getGroup().getEpoch();
    Invariant.FENCING.check(
        epoch == expectedEpoch,
        "task=%s acted under epoch=%d, expected %d",
        taskId,
        epoch,
        expectedEpoch);
  }
}
