package dev.baton.benchmarks.features;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.RateLimiter;
import dev.baton.harness.system.ManagedProcess;
import dev.baton.sdk.BatonClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Times {@code awaitResult} for many tasks at once, before and after the loss of a server. */
final class WaitBenchmark {
  private static final String PLAN = TaskShape.formatPlan(TaskShape.formatSignalWait("last"));
  private static final int WAITS_PER_SECOND = 3_000;

  /** The period after which a client repeats its wait. */
  private static final Duration IDLE_DURATION = Duration.ofSeconds(30);

  private final Environment environment;
  private final Timings timings;

  /** Each has another nearest server. */
  private final List<BatonClient> clients;

  WaitBenchmark(Environment environment, List<BatonClient> clients) {
    this.environment = environment;
    this.clients = clients;
    timings = environment.timings();
  }

  void measureCounts(List<Integer> waitCounts) throws Exception {
    for (int waitCount : waitCounts) {
      measureWaits(waitCount);
    }
  }

  private void measureWaits(int waitCount) throws Exception {
    String size = waitCount + " waits";
    String idPrefix = "awaited-" + waitCount + "-";
    Concurrency.runAll(
        waitCount,
        Concurrency.THREAD_COUNT,
        index -> environment.http().startPlan(idPrefix + index, PLAN));
    timings.measureIdleUse();
    var executor = Executors.newVirtualThreadPerTaskExecutor();
    try {
      RateLimiter limiter = RateLimiter.create(WAITS_PER_SECOND);
      List<Future<?>> results = new ArrayList<>();
      for (int index = 0; index < waitCount; index++) {
        String taskId = idPrefix + index;
        BatonClient client = clients.get(index % clients.size());
        limiter.acquire();
        results.add(
            executor.submit(() -> client.awaitResult(taskId, Object.class, Concurrency.TIMEOUT)));
      }
      timings.measureOnce("All wait for 30 s", "SDK", size, () -> Thread.sleep(IDLE_DURATION));
      Concurrency.IndexedOperation finishTask =
          index -> {
            environment.http().signalTask(idPrefix + index, "last", "true");
            results.get(index).get();
          };
      int sampleCount = Math.min(30, waitCount / 2);
      timings.measureInSequence(
          "From a signal to the result", "SDK", size, sampleCount, finishTask);
      ManagedProcess.killAll(List.of(Iterables.getLast(environment.cluster().getServers())));
      timings.measureOnce(
          "From the loss of a server to the last result",
          "SDK",
          size,
          () -> {
            Concurrency.runAll(
                waitCount - sampleCount,
                Concurrency.THREAD_COUNT,
                index ->
                    environment
                        .http()
                        .signalTask(idPrefix + (sampleCount + index), "last", "true"));
            for (Future<?> result : results) {
              result.get();
            }
          });
    } finally {
      executor.shutdownNow();
    }
    environment.cluster().startProcesses();
    environment.http().waitUntilReady();
  }
}
