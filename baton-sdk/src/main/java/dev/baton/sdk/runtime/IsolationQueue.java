package dev.baton.sdk.runtime;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.math.IntMath;
import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Identifies a task that crashes its worker by group testing. A suspect is a task that was running
 * on a lost worker, and each loss divides the number of such tasks that run at once: 256, 16, 1.
 * The least suspected run first. Its monitor is taken after an execution's, never before.
 *
 * <p>Invariant: a suspect's last run before its suspension overlaps no other suspect's run.
 */
final class IsolationQueue {
  /** A task with this many worker losses is suspended instead of enqueued. */
  static final int SUSPENDING_LOSS_COUNT = 5;

  /** A slow local step holds its permits for this long, except in a last run. */
  static final int PERMIT_TIMEOUT_TICKS = 5;

  /** After a last run, its update must reach the leader before the next suspect can crash. */
  static final int UPDATE_DELIVERY_TICKS = 3;

  private static final int PERMIT_COUNT = 256;
  private static final int PERMIT_FACTOR_PER_LOSS = 16;
  private static final Logger logger = LoggerFactory.getLogger(IsolationQueue.class);

  private static final class Suspect {
    final Execution execution;
    final int lossCount;
    int heldPermitCount;
    int runningTickCount;

    Suspect(Execution execution, int lossCount) {
      this.execution = execution;
      this.lossCount = lossCount;
    }

    boolean isLastRun() {
      return lossCount == SUSPENDING_LOSS_COUNT - 1;
    }

    int getRequiredPermitCount() {
      return Math.min(PERMIT_COUNT, IntMath.pow(PERMIT_FACTOR_PER_LOSS, lossCount - 1));
    }
  }

  private final Queue<Suspect> waitingSuspects =
      new PriorityQueue<>(Comparator.comparingInt(suspect -> suspect.lossCount));
  private final Map<Execution, Suspect> runningSuspects = new ConcurrentHashMap<>();
  private final Multiset<Integer> unloggedLossCounts = TreeMultiset.create();
  private int freePermitCount = PERMIT_COUNT;
  private int remainingDelayTicks;

  synchronized void enqueueExecution(Execution execution, int lossCount) {
    waitingSuspects.add(new Suspect(execution, lossCount));
    startSuspects();
  }

  /** Called whenever any execution blocks or ends, so the usual path takes no lock. */
  void releaseExecution(Execution execution) {
    if (runningSuspects.containsKey(execution)) {
      finishRun(execution);
    }
  }

  /** Called every {@link CodeWatchdog#TICK_INTERVAL}. */
  synchronized void tick() {
    remainingDelayTicks = Math.max(0, remainingDelayTicks - 1);
    for (Suspect suspect : runningSuspects.values()) {
      if (!suspect.isLastRun() && ++suspect.runningTickCount == PERMIT_TIMEOUT_TICKS) {
        releasePermits(suspect);
      }
    }
    startSuspects();
    if (waitingSuspects.isEmpty() && runningSuspects.isEmpty() && !unloggedLossCounts.isEmpty()) {
      logger.info(
          "Resumed the tasks that were running on lost workers: lossCounts={}", unloggedLossCounts);
      unloggedLossCounts.clear();
    }
  }

  private synchronized void finishRun(Execution execution) {
    Suspect suspect = runningSuspects.remove(execution);
    if (suspect != null) {
      releasePermits(suspect);
      unloggedLossCounts.add(suspect.lossCount);
      if (suspect.isLastRun()) {
        remainingDelayTicks = UPDATE_DELIVERY_TICKS;
      }
      startSuspects();
    }
  }

  private void releasePermits(Suspect suspect) {
    freePermitCount += suspect.heldPermitCount;
    suspect.heldPermitCount = 0;
  }

  private void startSuspects() {
    while (!waitingSuspects.isEmpty() && canStart(waitingSuspects.element())) {
      Suspect suspect = waitingSuspects.remove();
      Execution execution = suspect.execution;
      // Added before the check, so that a concurrent end releases it.
      runningSuspects.put(execution, suspect);
      if (execution.isEnded()) {
        runningSuspects.remove(execution);
      } else {
        suspect.heldPermitCount = suspect.getRequiredPermitCount();
        freePermitCount -= suspect.heldPermitCount;
        execution.getSession().getLoader().requestIsolatedLoad(execution);
      }
    }
  }

  private boolean canStart(Suspect suspect) {
    return remainingDelayTicks == 0
        && (suspect.isLastRun()
            ? runningSuspects.isEmpty()
            : suspect.getRequiredPermitCount() <= freePermitCount);
  }
}
