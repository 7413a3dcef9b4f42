package dev.baton.core.leader;

import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.apply.StepTransitions;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.Task;
import dev.baton.core.state.TimerQueue;
import dev.baton.protocol.CancelRequested;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.ExpireTasks;
import dev.baton.protocol.FireTimer;
import java.util.HashSet;
import java.util.Set;

/** Proposes the commands that the passage of time causes. */
final class TimerScheduler {
  /**
   * Paces timers that are due at the same moment, so that other commands are not queued behind
   * them.
   */
  private static final int MAX_PROPOSED_TIMER_COUNT = 512;

  /**
   * Also the longest time between an idle shard's entries, which keep followers' clocks current.
   */
  private static final long EXPIRY_INTERVAL_NANOS = SECONDS.toNanos(2);

  /** Held timers stay due, so each scan visits all of them. */
  private static final long HELD_TIMER_SCAN_INTERVAL_MILLIS = 100;

  private final Set<TimerQueue.Timer> proposedTimers = new HashSet<>();

  /** The tasks whose timeout is proposed and not applied yet. */
  private final Set<Task> timedOutTasks = new HashSet<>();

  private final LeaderContext context;
  private final OwnerNotifier owners;
  private final CallDispatcher dispatcher;
  private long nextExpiryNanos;
  private long nextScanMillis = Long.MIN_VALUE;

  /** An expiry scans the store, which lacks the changes of an earlier one in the same entry. */
  private boolean isExpiryProposed;

  TimerScheduler(LeaderContext context, OwnerNotifier owners, CallDispatcher dispatcher) {
    this.dispatcher = dispatcher;
    this.context = context;
    this.owners = owners;
    nextExpiryNanos = context.getNanos() + EXPIRY_INTERVAL_NANOS;
  }

  boolean isExpiryProposed() {
    return isExpiryProposed;
  }

  void proposeDueCommands(long nowMillis) {
    if (nowMillis >= nextScanMillis) {
      proposeDueTimers(nowMillis);
    }
    if (!isExpiryProposed && context.getNanos() - nextExpiryNanos >= 0) {
      proposeExpiry();
    }
  }

  private void proposeDueTimers(long nowMillis) {
    for (TimerQueue.Timer timer : context.state().getTimers().sortTimersUntil(nowMillis)) {
      if (timer.getDueAtMillis() > nowMillis
          || proposedTimers.size() + timedOutTasks.size() >= MAX_PROPOSED_TIMER_COUNT) {
        break;
      }
      if (isHeld(timer)) {
        nextScanMillis = nowMillis + HELD_TIMER_SCAN_INTERVAL_MILLIS;
      } else if (timer.getStepIndex() == TimerQueue.TASK_TIMEOUT_INDEX) {
        proposeTaskTimeout(timer.getTask());
      } else if (proposedTimers.add(timer)) {
        proposeStepTimer(timer, nowMillis);
      }
    }
  }

  /**
   * Lets a timeout that has passed precede the task's next command, whatever the timers' backlog.
   */
  void proposeOverdueTimeout(String taskId) {
    Task task = context.state().getTasks().findLiveTask(taskId);
    if (task != null
        && task.getPendingTimeoutMillis() <= context.clock().getMillis()
        && !context.state().areTimeoutsHeld(task)) {
      proposeTaskTimeout(task);
    }
  }

  /** Like a cancellation, it waits until a former leader can send none of the task's calls. */
  private void proposeTaskTimeout(Task task) {
    if (context.lease().haveEarlierLeasesExpired(context.getNanos()) && timedOutTasks.add(task)) {
      var cancel =
          CancelTask.newBuilder()
              .setTaskId(task.getId())
              .setRequest(CancelRequested.newBuilder().setTimedOut(true));
      dispatcher.proposeRevocation(
          cancel.getTaskId(),
          Command.newBuilder().setCancelTask(cancel).build(),
          result -> timedOutTasks.remove(task));
    }
  }

  private boolean isHeld(TimerQueue.Timer timer) {
    if (!context.state().areTimeoutsHeld(timer.getTask())) {
      return false;
    }
    OpenStep step = timer.getTask().findOpenStep(timer.getStepIndex());
    return step == null || step.getRecord().getKind() != STEP_KIND_SLEEP;
  }

  private void proposeStepTimer(TimerQueue.Timer timer, long nowMillis) {
    OpenStep step = requireNonNull(timer.getTask().findOpenStep(timer.getStepIndex()));
    context.proposals().addCommand(prepareCommand(step), result -> proposedTimers.remove(timer));
    if (step.getRecord().hasDueAtMillis() && step.getRecord().getDueAtMillis() <= nowMillis) {
      dispatcher.endUnsentAttempt(step);
    }
  }

  private Command prepareCommand(OpenStep step) {
    boolean isSpeculative =
        step.getRecord().getKind() == STEP_KIND_SLEEP
            && owners.showSpeculativeResult(step, StepTransitions.SLEEP_RESULT);
    return Command.newBuilder()
        .setFireTimer(FireTimer.newBuilder().setStep(step.buildId()).setSpeculative(isSpeculative))
        .build();
  }

  private void proposeExpiry() {
    isExpiryProposed = true;
    nextExpiryNanos = context.getNanos() + EXPIRY_INTERVAL_NANOS;
    ExpireTasks.Builder command =
        ExpireTasks.newBuilder()
            .setHistoryRetentionMillis(context.settings().historyRetention().toMillis())
            .setIdRetentionMillis(context.settings().idRetention().toMillis());
    context
        .proposals()
        .addCommand(
            Command.newBuilder().setExpireTasks(command).build(),
            result -> {
              isExpiryProposed = false;
              if (CommandResults.isOk(result)) {
                nextExpiryNanos = context.getNanos();
              }
            });
  }
}
