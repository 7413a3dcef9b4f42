package dev.baton.core.leader;

import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.admission.BacklogPacer;
import dev.baton.core.admission.SpareCapacity;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.apply.StepTransitions;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.Task;
import dev.baton.core.state.TimerQueue;
import dev.baton.core.state.TimerQueue.Timer;
import dev.baton.protocol.CancelRequested;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.ExpireTasks;
import dev.baton.protocol.FireTimer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SequencedCollection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Proposes the commands that the passage of time causes. */
final class TimerScheduler {
  /** Bounds the timers behind which other commands are queued. */
  private static final int MAX_PROPOSED_TIMER_COUNT = 512;

  /**
   * Also the longest time between an idle shard's entries, which keep followers' clocks current.
   */
  private static final long EXPIRY_INTERVAL_NANOS = SECONDS.toNanos(2);

  /** Half of the tasks that one command expires. */
  private static final int START_COUNT_PER_EXPIRY = 32;

  /** Held timers stay due, so each scan visits all of them. */
  private static final long HELD_TIMER_SCAN_INTERVAL_MILLIS = 100;

  /** Counting the due timers visits all of them. */
  private static final long BACKLOG_COUNT_INTERVAL_MILLIS = 1_000;

  private final Set<OpenStep> proposedSteps = new HashSet<>();

  /** The tasks whose timeout is proposed and not applied yet. */
  private final Set<Task> timedOutTasks = new HashSet<>();

  private final LeaderContext context;
  private final OwnerNotifier owners;
  private final CallDispatcher dispatcher;
  private final PunctualTimerBudget punctualBudget;
  private final BacklogPacer pacer;
  private long nextExpiryNanos;
  private long lastInstanceAtExpiry;
  private boolean hasExpiryBacklog;
  private long nextCountMillis = Long.MIN_VALUE;
  private long nextScanMillis = Long.MIN_VALUE;

  /** An expiry scans the store, which lacks the changes of an earlier one in the same entry. */
  private boolean isExpiryProposed;

  TimerScheduler(LeaderContext context, OwnerNotifier owners, CallDispatcher dispatcher) {
    this.dispatcher = dispatcher;
    this.context = context;
    this.owners = owners;
    punctualBudget =
        new PunctualTimerBudget(context.state().getTimers(), context.clock().getMillis());
    pacer = new BacklogPacer(context.getNanos());
    nextExpiryNanos = context.getNanos() + EXPIRY_INTERVAL_NANOS;
  }

  void proposeDueCommands(long nowMillis) {
    if (nowMillis >= nextScanMillis) {
      proposeDueTimers(nowMillis);
    }
    if (!isExpiryProposed && isExpiryDue()) {
      proposeExpiry();
    }
  }

  /** The usual rate of timers fires at once, and a backlog of earlier ones is paced. */
  private void proposeDueTimers(long nowMillis) {
    punctualBudget.refillTokens(nowMillis);
    // The usual timers of a delay of T then wait for at most T more, although later ones pass them.
    pacer.setMinRatePerSecond(punctualBudget.getUsualRatePerSecond());
    pacer.updateLimit(context.getAllowance(), /* hasBacklog= */ true, context.getNanos());
    SequencedCollection<Timer> dueTimers = context.state().getTimers().listDueTimers(nowMillis);
    if (dueTimers.isEmpty()) {
      pacer.setBacklogCount(0);
      return;
    }
    List<Timer> punctualTimers = selectPunctualTimers(dueTimers, nowMillis);
    boolean hasBacklog = !proposeBacklog(dueTimers, punctualTimers, nowMillis);
    if (!hasBacklog) {
      pacer.setBacklogCount(0);
    } else if (nowMillis >= nextCountMillis) {
      nextCountMillis = nowMillis + BACKLOG_COUNT_INTERVAL_MILLIS;
      pacer.setBacklogCount(dueTimers.size());
    }
    for (Timer timer : punctualTimers) {
      if (!(hasBacklog && hasEarlierTimer(timer))) {
        proposeTimer(timer, nowMillis);
      }
    }
  }

  /** Selects the latest timers, so that none waits behind a burst. Returns them earliest first. */
  private List<Timer> selectPunctualTimers(SequencedCollection<Timer> dueTimers, long nowMillis) {
    List<Timer> selected = new ArrayList<>();
    for (Timer timer : dueTimers.reversed()) {
      if (!isPunctual(timer, nowMillis) || selected.size() >= getFreeProposalCount()) {
        break;
      }
      if (canPropose(timer, nowMillis)) {
        if (wakesTask(timer, nowMillis) && !punctualBudget.tryAcquireToken()) {
          break;
        }
        selected.add(timer);
      }
    }
    return selected.reversed();
  }

  /** Proposes the timers before {@code punctualTimers}, and returns false if some must wait. */
  private boolean proposeBacklog(
      SequencedCollection<Timer> dueTimers, List<Timer> punctualTimers, long nowMillis) {
    for (Timer timer : dueTimers) {
      if (!punctualTimers.isEmpty() && timer.equals(punctualTimers.getFirst())) {
        break;
      }
      if (!canPropose(timer, nowMillis)) {
        continue;
      }
      boolean isPaced = wakesTask(timer, nowMillis);
      if (punctualTimers.size() >= getFreeProposalCount() || (isPaced && !pacer.canRelease())) {
        return false;
      }
      if (isPaced) {
        pacer.recordRelease();
      }
      proposeTimer(timer, nowMillis);
    }
    return true;
  }

  private int getFreeProposalCount() {
    return MAX_PROPOSED_TIMER_COUNT - proposedSteps.size() - timedOutTasks.size();
  }

  private static boolean isPunctual(Timer timer, long nowMillis) {
    return nowMillis - timer.getDueAtMillis() <= PunctualTimerBudget.MAX_LATENESS_MILLIS;
  }

  /** The other timers only list a waiting call or defer a compensation. */
  private static boolean wakesTask(Timer timer, long nowMillis) {
    OpenStep step = findStep(timer);
    return step == null || step.getDueAtMillis() <= nowMillis;
  }

  /** Returns null for the timeout of the task. */
  private static @Nullable OpenStep findStep(Timer timer) {
    return timer.getStepIndex() == TimerQueue.TASK_TIMEOUT_INDEX
        ? null
        : requireNonNull(timer.getTask().findOpenStep(timer.getStepIndex()));
  }

  private boolean canPropose(Timer timer, long nowMillis) {
    OpenStep step = findStep(timer);
    if (context.state().areTimeoutsHeld(timer.getTask())
        && (step == null || step.getKind() != STEP_KIND_SLEEP)) {
      nextScanMillis = nowMillis + HELD_TIMER_SCAN_INTERVAL_MILLIS;
      return false;
    }
    return step == null ? canProposeTimeout(timer.getTask()) : !proposedSteps.contains(step);
  }

  /** One task's timers fire in order, because its code can see which was first. */
  private boolean hasEarlierTimer(Timer timer) {
    Task task = timer.getTask();
    if (findStep(timer) != null
        && task.getPendingTimeoutMillis() <= timer.getDueAtMillis()
        && !timedOutTasks.contains(task)) {
      return true;
    }
    for (OpenStep step : task.getOpenSteps()) {
      long dueAtMillis = step.getTimerMillis();
      boolean isEarlier =
          dueAtMillis == timer.getDueAtMillis()
              ? step.getIndex() < timer.getStepIndex()
              : dueAtMillis < timer.getDueAtMillis();
      if (isEarlier && !proposedSteps.contains(step)) {
        return true;
      }
    }
    return false;
  }

  private void proposeTimer(Timer timer, long nowMillis) {
    if (isPunctual(timer, nowMillis) && wakesTask(timer, nowMillis)) {
      punctualBudget.recordTimer();
    }
    OpenStep step = findStep(timer);
    if (step == null) {
      proposeTaskTimeout(timer.getTask());
    } else {
      proposeStepTimer(step, nowMillis);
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
  private boolean canProposeTimeout(Task task) {
    return context.lease().haveEarlierLeasesExpired(context.getNanos())
        && !timedOutTasks.contains(task);
  }

  private void proposeTaskTimeout(Task task) {
    if (canProposeTimeout(task)) {
      timedOutTasks.add(task);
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

  private void proposeStepTimer(OpenStep step, long nowMillis) {
    proposedSteps.add(step);
    context.proposals().addCommand(prepareCommand(step), result -> proposedSteps.remove(step));
    if (step.getDueAtMillis() <= nowMillis) {
      dispatcher.endUnsentAttempt(step);
    }
  }

  private Command prepareCommand(OpenStep step) {
    boolean isSpeculative =
        step.getKind() == STEP_KIND_SLEEP
            && owners.showSpeculativeResult(step, StepTransitions.SLEEP_RESULT);
    return Command.newBuilder()
        .setFireTimer(FireTimer.newBuilder().setStep(step.buildId()).setSpeculative(isSpeculative))
        .build();
  }

  /** Without spare capacity, a backlog expires at about twice the rate of starts. */
  private boolean isExpiryDue() {
    long startCount = context.state().getRecord().getLastInstance() - lastInstanceAtExpiry;
    return context.getNanos() - nextExpiryNanos >= 0
        || (hasExpiryBacklog
            && (startCount >= START_COUNT_PER_EXPIRY
                || SpareCapacity.isAvailable(context.getAllowance())));
  }

  private void proposeExpiry() {
    lastInstanceAtExpiry = context.state().getRecord().getLastInstance();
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
              hasExpiryBacklog = CommandResults.isOk(result);
            });
  }
}
