package dev.baton.core.leader;

import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;

import dev.baton.core.admission.WorkClass;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.OwnershipGroup;
import dev.baton.core.state.TimerQueue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells owners which sleeps are about to end. An owner that has evicted such a task, or has never
 * had it, then replays it before the next call is due.
 */
final class TaskPrefetcher {
  static final long LEAD_MILLIS = 1_000;

  private static final long SCAN_INTERVAL_MILLIS = 100;

  /** The further tasks of a burst of timers are loaded as those fire, which is paced. */
  static final int MAX_TIMERS_PER_SCAN = 256;

  private final LeaderContext context;
  private final OwnerNotifier owners;
  private long scannedUntilMillis;

  TaskPrefetcher(LeaderContext context, OwnerNotifier owners) {
    this.context = context;
    this.owners = owners;
  }

  /**
   * Announces the tasks of {@code groups} that will soon need their new owner: those with an open
   * call, and those whose sleep was announced to the former owner.
   */
  void announceGroups(Set<OwnershipGroup> groups) {
    Stream.concat(
            context.state().getSteps().getCalls().stream()
                .filter(OpenStep::hasOpenPermit)
                .map(OpenStep::getTask),
            context.state().getTimers().listDueTimers(scannedUntilMillis).stream()
                .filter(TaskPrefetcher::isSleep)
                .map(TimerQueue.Timer::getTask))
        .filter(task -> groups.contains(task.getGroup()))
        .distinct()
        .limit(MAX_TIMERS_PER_SCAN)
        .forEach(owners::announceTimer);
  }

  private static boolean isSleep(TimerQueue.Timer timer) {
    OpenStep step = timer.getTask().findOpenStep(timer.getStepIndex());
    return step != null && step.getRecord().getKind() == STEP_KIND_SLEEP;
  }

  void announceTimers(long nowMillis) {
    long endMillis = nowMillis + LEAD_MILLIS;
    if (endMillis < scannedUntilMillis + SCAN_INTERVAL_MILLIS) {
      return;
    }
    long startMillis = Math.max(scannedUntilMillis, nowMillis);
    scannedUntilMillis = endMillis;
    double share = context.environment().allowance().get().getShare(WorkClass.BACKLOG);
    int remainingCount = (int) (share * MAX_TIMERS_PER_SCAN);
    for (TimerQueue.Timer timer : context.state().getTimers().listDueTimers(endMillis).reversed()) {
      if (timer.getDueAtMillis() <= startMillis || remainingCount-- == 0) {
        return;
      }
      if (isSleep(timer)) {
        owners.announceTimer(timer.getTask());
      }
    }
  }
}
