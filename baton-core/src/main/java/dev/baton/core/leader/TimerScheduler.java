package dev.baton.core.leader;

import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.apply.StepTransitions;
import dev.baton.core.state.OpenStep;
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

  /** Held timers stay at the head of the queue, where each scan passes all of them. */
  private static final long HELD_TIMER_SCAN_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final Set<TimerQueue.Timer> proposedTimers = new HashSet<>();
  private final LeaderContext context;
  private final OwnerNotifier owners;
  private long nextExpiryNanos;
  private long nextScanNanos;

  /** An expiry scans the store, which lacks the changes of an earlier one in the same entry. */
  private boolean isExpiryProposed;

  TimerScheduler(LeaderContext context, OwnerNotifier owners) {
    this.context = context;
    this.owners = owners;
    nextScanNanos = context.getNanos();
    nextExpiryNanos = context.getNanos() + EXPIRY_INTERVAL_NANOS;
  }

  boolean isExpiryProposed() {
    return isExpiryProposed;
  }

  void proposeDueCommands(long nowMillis) {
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
        break;
      }
      if (isHeld(timer)) {
        nextScanNanos = context.getNanos() + HELD_TIMER_SCAN_INTERVAL_NANOS;
      } else if (proposedTimers.add(timer)) {
        context
            .proposals()
            .addCommand(prepareCommand(timer), result -> proposedTimers.remove(timer));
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

  private Command prepareCommand(TimerQueue.Timer timer) {
    if (timer.getStepIndex() == TimerQueue.TASK_TIMEOUT_INDEX) {
      return Command.newBuilder()
          .setCancelTask(
              CancelTask.newBuilder()
                  .setTaskId(timer.getTask().getId())
                  .setRequest(CancelRequested.newBuilder().setTimedOut(true)))
          .build();
    }
    OpenStep step = requireNonNull(timer.getTask().findOpenStep(timer.getStepIndex()));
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
