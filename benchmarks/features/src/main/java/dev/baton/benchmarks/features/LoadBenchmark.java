package dev.baton.benchmarks.features;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Measures the CPU time of frequent requests, with enough of them at once to share their batches.
 */
final class LoadBenchmark {
  private static final TaskShape SHAPE = TaskShape.USUAL;
  private static final int READS_PER_TASK = 6;

  private final HttpInterface http;
  private final Timings timings;
  private final int taskCount;

  LoadBenchmark(Environment environment, int taskCount) {
    this.http = environment.http();
    this.timings = environment.timings();
    this.taskCount = taskCount;
  }

  /** Each round has new tasks. The first rounds show the JVMs' warm-up. */
  void measureRounds(int roundCount) throws Exception {
    for (int round = 1; round <= roundCount; round++) {
      measureReads("round-" + round);
      measureWrites("round-" + round);
    }
  }

  private void measureReads(String round) throws Exception {
    String idPrefix = round + "-finished-";
    Concurrency.runAll(
        taskCount,
        Concurrency.THREAD_COUNT,
        index ->
            http.startPlan(idPrefix + index, TaskShape.formatPlan(SHAPE.formatParallelCalls())));
    http.waitUntilAllFinished();
    timings.measureIdleUse();

    timings.measureConcurrentRequests(
        "Status without payloads, first read",
        round,
        taskCount,
        index -> http.readStatus(idPrefix + index, false, SHAPE.callCount()));
    for (boolean includePayloads : List.of(false, true)) {
      String feature = includePayloads ? "Status" : "Status without payloads";
      timings.measureConcurrentRequests(
          feature + ", Zipf",
          round,
          READS_PER_TASK * taskCount,
          _ -> http.readStatus(idPrefix + drawZipfIndex(), includePayloads, SHAPE.callCount()));
      timings.measureConcurrentRequests(
          feature + ", half for one task",
          round,
          2 * taskCount,
          index ->
              http.readStatus(
                  idPrefix + (index % 2 == 0 ? 0 : index / 2), includePayloads, SHAPE.callCount()));
    }
  }

  private void measureWrites(String round) throws Exception {
    String idPrefix = round + "-waiting-";
    timings.measureConcurrentRequests(
        "Start, up to a signal wait",
        round,
        taskCount,
        index ->
            http.startPlan(
                idPrefix + index,
                TaskShape.formatPlan(
                    TaskShape.formatSignalWait("first"), SHAPE.formatParallelCalls())));
    timings.measureConcurrentRequests(
        "Signal",
        round,
        taskCount,
        index ->
            http.signalTask(
                idPrefix + index, "unawaited", TaskShape.createPayload(SHAPE.payloadBytes())));
    timings.measureConcurrentRequests(
        "Cancel", round, taskCount, index -> http.cancelTask(idPrefix + index));
    http.waitUntilAllFinished();
  }

  /** A log-uniform draw approximates the exponent 1. */
  private int drawZipfIndex() {
    return (int) Math.pow(taskCount + 1, ThreadLocalRandom.current().nextDouble()) - 1;
  }
}
