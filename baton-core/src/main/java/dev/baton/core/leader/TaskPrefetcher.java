package dev.baton.core.leader;

import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;

import dev.baton.core.admission.WorkClass;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.TimerQueue;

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
      OpenStep step = timer.getTask().findOpenStep(timer.getStepIndex());
      if (step != null && step.getRecord().getKind() == STEP_KIND_SLEEP) {
        owners.announceTimer(timer.getTask());
      }
    }
  }
}
