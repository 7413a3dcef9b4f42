package dev.baton.simulation;

import static java.util.Objects.requireNonNull;

import dev.baton.core.apply.ApplyObserver;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.apply.StateMachine;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.ExecutionId;
import dev.baton.raft.Entry;
import java.util.ArrayDeque;
import java.util.Deque;

/** The entries that any replica knows to be committed, and the state that results from them. */
final class CommittedLog {
  private final InMemoryStateStore store = new InMemoryStateStore();
  private final ShardState state = new ShardState(store);
  private final TaskArchive archive = new TaskArchive(state);
  private final AttemptLedger attempts = new AttemptLedger(state);
  private final Deque<Command> unappliedCommands = new ArrayDeque<>();
  private final StateMachine stateMachine =
      new StateMachine(
          Cluster.NAME,
          state,
          new ApplyObserver() {
            @Override
            public void onCommandApplied(CommandResult result) {
              checkCommand(unappliedCommands.remove(), result);
            }
          });

  private final boolean checksLogTime;

  /** The lowest log time minus real time of any committed entry. */
  private long minTimeOffsetMillis = Long.MAX_VALUE;

  CommittedLog(boolean checksLogTime) {
    this.checksLogTime = checksLogTime;
  }

  TaskArchive getArchive() {
    return archive;
  }

  AttemptLedger getAttempts() {
    return attempts;
  }

  InMemoryStateStore getStore() {
    return store;
  }

  ShardState getState() {
    return state;
  }

  void applyEntry(Entry entry, TaskEntry payload) {
    unappliedCommands.addAll(payload.entry.getCommandsList());
    if (unappliedCommands.stream().anyMatch(Command::hasExpireTasks)) {
      archive.saveFinishedTasks();
    }
    stateMachine.applyEntry(entry.index(), entry.term(), payload.entry);
    state.saveChanges();
    archive.recordFinishTimes();
    checkLogTime(payload.proposedAtMillis);
  }

  private void checkLogTime(long realMillis) {
    long offsetMillis = state.getTimeMillis() - realMillis;
    Invariant.NO_EARLY_TIMER.check(
        !checksLogTime || offsetMillis <= minTimeOffsetMillis,
        "log time has gained %d ms on real time",
        offsetMillis - minTimeOffsetMillis);
    minTimeOffsetMillis = Math.min(minTimeOffsetMillis, offsetMillis);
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

  private void checkCommand(Command command, CommandResult result) {
    if (command.hasExpireTasks()) {
      archive.checkExpiry(command.getExpireTasks());
    }
    if (!CommandResults.isOk(result)) {
      return;
    }
    attempts.recordCommand(command);
    if (command.hasStartTask()) {
      archive.recordStart(command.getStartTask().getTaskId());
    } else if (command.hasUpdateTask()) {
      ExecutionId execution = command.getUpdateTask().getUpdate().getExecution();
      checkEpoch(execution.getTaskId(), execution.getEpoch());
    }
  }
}
