package dev.baton.core.leader;

import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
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
import dev.baton.protocol.FormatVersions;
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

<<<<<<< HEAD
  /** Held timers stay due, so each scan visits all of them. */
  private static final long HELD_TIMER_SCAN_INTERVAL_MILLIS = 100;
||||||| 866e7f8
=======
  /** Held timers stay at the head of the queue, where each scan passes all of them. */
  private static final long HELD_TIMER_SCAN_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

  private final Set<TimerQueue.Timer> proposedTimers = new HashSet<>();
  private final LeaderContext context;
  private final OwnerNotifier owners;
  private final CallDispatcher dispatcher;
  private long nextExpiryNanos;
<<<<<<< HEAD
  private long nextScanMillis = Long.MIN_VALUE;
||||||| 866e7f8
=======
  private long nextScanNanos;

  /** An expiry scans the store, which lacks the changes of an earlier one in the same entry. */
  private boolean isExpiryProposed;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

  TimerScheduler(LeaderContext context, OwnerNotifier owners, CallDispatcher dispatcher) {
    this.dispatcher = dispatcher;
    this.context = context;
    this.owners = owners;
    nextScanNanos = context.getNanos();
    nextExpiryNanos = context.getNanos() + EXPIRY_INTERVAL_NANOS;
  }

  boolean isExpiryProposed() {
    return isExpiryProposed;
  }

  void proposeDueCommands(long nowMillis) {
<<<<<<< HEAD
    boolean isScanDue = nowMillis >= nextScanMillis;
    for (TimerQueue.Timer timer : context.state().getTimers().getTimers()) {
      if (!isScanDue
          || timer.dueAtMillis() > nowMillis
          || proposedTimers.size() >= MAX_PROPOSED_TIMER_COUNT) {
||||||| 866e7f8
    for (TimerQueue.Timer timer : context.state().getTimers().getTimers()) {
      if (timer.dueAtMillis() > nowMillis || proposedTimers.size() >= MAX_PROPOSED_TIMER_COUNT) {
=======
    if (context.getNanos() - nextScanNanos >= 0) {
      proposeDueTimers(nowMillis);
    }
    if (!isExpiryProposed && context.getNanos() - nextExpiryNanos >= 0) {
      proposeExpiry();
    }
  }

  private void proposeDueTimers(long nowMillis) {
    for (TimerQueue.Timer timer : context.state().getTimers().sortTimersUntil(nowMillis)) {
      if (timer.getDueAtMillis() > nowMillis || proposedTimers.size() >= MAX_PROPOSED_TIMER_COUNT) {
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
        break;
      }
      if (isHeld(timer)) {
<<<<<<< HEAD
        nextScanMillis = nowMillis + HELD_TIMER_SCAN_INTERVAL_MILLIS;
      } else if (timer.stepIndex() == TimerQueue.TASK_TIMEOUT_INDEX) {
        proposeTaskTimeout(timer);
      } else if (proposedTimers.add(timer)) {
        proposeStepTimer(timer, nowMillis);
||||||| 866e7f8
      if (proposedTimers.add(timer)) {
        context
            .proposals()
            .addCommand(prepareCommand(timer), result -> proposedTimers.remove(timer));
=======
        nextScanNanos = context.getNanos() + HELD_TIMER_SCAN_INTERVAL_NANOS;
      } else if (proposedTimers.add(timer)) {
        context
            .proposals()
            .addCommand(prepareCommand(timer), result -> proposedTimers.remove(timer));
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
      }
    }
  }

  /**
   * What a timeout waits for may be in the lost writes, so it waits for the operator's decision.
   */
  private boolean isHeld(TimerQueue.Timer timer) {
    if (!context.state().isDataLossSuspected()
        || timer.getTask().getInstance()
            > context.state().getRecord().getDataLossesList().getLast().getLastInstance()) {
      return false;
    }
    OpenStep step = timer.getTask().findOpenStep(timer.getStepIndex());
    return step == null || step.getRecord().getKind() != STEP_KIND_SLEEP;
  }

<<<<<<< HEAD
  /**
   * Lets a timeout that has passed precede the task's next command, whatever the timers' backlog.
   */
  void proposeOverdueTimeout(String taskId) {
    Task task = context.state().getTasks().findLiveTask(taskId);
    if (task != null
        && task.getPendingTimeoutMillis() <= context.clock().getMillis()
        && !context.state().areTimeoutsHeld(task)) {
      proposeTaskTimeout(
          new TimerQueue.Timer(
              task.getPendingTimeoutMillis(), task, TimerQueue.TASK_TIMEOUT_INDEX));
||||||| 866e7f8
  private Command prepareCommand(TimerQueue.Timer timer) {
    if (timer.stepIndex() == TimerQueue.TASK_TIMEOUT_INDEX) {
      return Command.newBuilder()
          .setCancelTask(
              CancelTask.newBuilder()
                  .setTaskId(timer.task().getId())
                  .setRequest(CancelRequested.newBuilder().setTimedOut(true)))
          .build();
=======
  private Command prepareCommand(TimerQueue.Timer timer) {
    if (timer.getStepIndex() == TimerQueue.TASK_TIMEOUT_INDEX) {
      return Command.newBuilder()
          .setCancelTask(
              CancelTask.newBuilder()
                  .setTaskId(timer.getTask().getId())
                  .setRequest(CancelRequested.newBuilder().setTimedOut(true)))
          .build();
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    }
<<<<<<< HEAD
  }

  /** Like a cancellation, it waits until a former leader can send none of the task's calls. */
  private void proposeTaskTimeout(TimerQueue.Timer timer) {
    if (context.lease().haveEarlierLeasesExpired(context.getNanos()) && proposedTimers.add(timer)) {
      var cancel =
          CancelTask.newBuilder()
              .setTaskId(timer.task().getId())
              .setRequest(CancelRequested.newBuilder().setTimedOut(true));
      dispatcher.proposeRevocation(
          cancel.getTaskId(),
          Command.newBuilder().setCancelTask(cancel).build(),
          result -> proposedTimers.remove(timer));
    }
  }

  private boolean isHeld(TimerQueue.Timer timer) {
    if (!context.state().areTimeoutsHeld(timer.task())) {
      return false;
    }
    OpenStep step = timer.task().findOpenStep(timer.stepIndex());
    return step == null || step.getRecord().getKind() != STEP_KIND_SLEEP;
  }

  private void proposeStepTimer(TimerQueue.Timer timer, long nowMillis) {
    OpenStep step = requireNonNull(timer.task().findOpenStep(timer.stepIndex()));
    context.proposals().addCommand(prepareCommand(step), result -> proposedTimers.remove(timer));
    if (step.getRecord().hasDueAtMillis() && step.getRecord().getDueAtMillis() <= nowMillis) {
      dispatcher.endUnsentAttempt(step);
    }
  }

  private Command prepareCommand(OpenStep step) {
||||||| 866e7f8
    OpenStep step = requireNonNull(timer.task().findOpenStep(timer.stepIndex()));
=======
    OpenStep step = requireNonNull(timer.getTask().findOpenStep(timer.getStepIndex()));
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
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
    if (context.proposals().getEntryFormat() == FormatVersions.OLDEST_LOG_ENTRY) {
      // That format deducts the current history retention, whichever one an ID has had.
      command.setIdRetentionMillis(
          command.getIdRetentionMillis() + command.getHistoryRetentionMillis());
    }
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
