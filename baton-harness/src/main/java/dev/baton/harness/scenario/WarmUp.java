package dev.baton.harness.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.harness.load.LoadGenerator;
import dev.baton.harness.load.LoadProgress;
import java.time.Duration;
import java.util.concurrent.ExecutionException;

/** Starts the load and raises it until the cluster is in a steady state. */
record WarmUp(Scenario scenario, LoadGenerator load, RunMonitor monitor, ProgressPrinter progress) {
  private static final int STEADY_STATE_SECONDS = 4;
  private static final int RAMP_STEP_CALLS_PER_SECOND = 20;
  private static final int MAX_RAMP_STEP_COUNT = 40;
  private static final Duration MAX_EXTRA_WARM_UP = Duration.ofSeconds(90);

  /**
   * Cold JVMs on few cores are many times slower than warm ones. A backlog from that time must
   * neither overwhelm them nor count toward the first fault.
   */
  void reachSteadyState() throws InterruptedException, ExecutionException {
    progress.printEvent("Warming up");
    boolean needsRamp = scenario.workload().preloadedTaskCount() == 0;
    load.setStartRateMultiplier(needsRamp ? 0 : 1);
    long fixedEndNanos = System.nanoTime() + scenario.warmUp().toNanos();
    monitor.waitUntilDone(load.start());
    if (scenario.workload().waitingTasksDueAfter() != null) {
      // The timers count from the start of the preload, so the faults must too.
      load.setStartRateMultiplier(1);
      monitor.waitUntil(fixedEndNanos);
      return;
    }
    long deadlineNanos = System.nanoTime() + scenario.warmUp().plus(MAX_EXTRA_WARM_UP).toNanos();
    int stepCount =
        Math.clamp(
            (long) scenario.workload().computeCallsPerSecond() / RAMP_STEP_CALLS_PER_SECOND,
            1,
            MAX_RAMP_STEP_COUNT);
    for (int step = 1; needsRamp && step <= stepCount; step++) {
      awaitSteadyState(1, deadlineNanos);
      load.setStartRateMultiplier((double) step / stepCount);
    }
    monitor.waitUntil(System.nanoTime() + scenario.warmUp().toNanos());
    if (!awaitSteadyState(STEADY_STATE_SECONDS, deadlineNanos)) {
      progress.printEvent(
          "WARNING: calls are overdue without a fault. The machine may be too slow or too busy for this load.");
    }
  }

  /** Returns whether calls arrived, with next to none overdue, for that many seconds in a row. */
  private boolean awaitSteadyState(int requiredSeconds, long deadlineNanos)
      throws InterruptedException, ExecutionException {
    for (int steadySeconds = 0; steadySeconds < requiredSeconds; ) {
      monitor.waitUntil(System.nanoTime() + SECONDS.toNanos(1));
      LoadProgress current = load.getProgress();
      if (current.callCount() > 0
          && 1000L * current.overdueTaskCount() <= current.liveTaskCount()) {
        steadySeconds++;
      } else if (System.nanoTime() < deadlineNanos) {
        steadySeconds = 0;
      } else {
        return false;
      }
    }
    return true;
  }
}
