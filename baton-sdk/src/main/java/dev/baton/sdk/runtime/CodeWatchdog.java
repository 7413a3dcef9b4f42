package dev.baton.sdk.runtime;

import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * Isolates and then suspends task code that does not block. It counts ticks instead of reading a
 * clock, so that a pause of the whole process suspends nothing.
 */
final class CodeWatchdog {
  static final Duration TICK_INTERVAL = Duration.ofMillis(200);

  private static final int OCCUPIED_TICK_COUNT = 2;

  private final RuntimeActivity activity;
  private final Duration codeTimeout;
  private final long maxTickCount;
  private final CarrierPool carriers = new CarrierPool();

  CodeWatchdog(RuntimeActivity activity, Duration codeTimeout) {
    this.activity = activity;
    this.codeTimeout = codeTimeout;
    maxTickCount = codeTimeout.dividedBy(TICK_INTERVAL) + 1;
  }

  void checkExecutions() {
    int occupiedCarrierCount = 0;
    for (Execution execution : activity.runningExecutions) {
      int tickCount = execution.countRunningTick();
      Thread thread = execution.getThread();
      if (tickCount < OCCUPIED_TICK_COUNT || thread == null) {
        continue;
      }
      if (thread.getState() == Thread.State.RUNNABLE) {
        occupiedCarrierCount++;
      }
      if (tickCount > maxTickCount && !execution.isEnded()) {
        String location =
            Arrays.stream(thread.getStackTrace())
                .limit(10)
                .map(String::valueOf)
                .collect(Collectors.joining(", "));
        Suspensions.suspendTask(
            execution,
            "Task code exceeded codeTimeout=%d ms at %s"
                .formatted(codeTimeout.toMillis(), location),
            null);
        thread.interrupt();
      }
    }
    carriers.replaceOccupiedCarriers(occupiedCarrierCount);
  }
}
