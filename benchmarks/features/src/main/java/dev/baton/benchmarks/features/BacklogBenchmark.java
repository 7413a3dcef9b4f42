package dev.baton.benchmarks.features;

import dev.baton.protocol.Limits;
import java.util.List;
import java.util.UUID;

/** Times the listing and bulk resolution of unresolved effects. */
final class BacklogBenchmark {
  private static final int PAYLOAD_BYTES = TaskShape.USUAL.payloadBytes();

  private final Environment environment;
  private final HttpInterface http;

  BacklogBenchmark(Environment environment) {
    this.environment = environment;
    this.http = environment.http();
  }

  void measureCounts(List<Integer> effectCounts) throws Exception {
    for (int effectCount : effectCounts) {
      measureBacklog(effectCount + " tasks", effectCount, new TaskShape(1, PAYLOAD_BYTES));
    }
    for (int effectCount : effectCounts) {
      int callCount = Math.min(effectCount, Limits.MAX_STEP_COUNT);
      measureBacklog(callCount + " in one task", 1, new TaskShape(callCount, PAYLOAD_BYTES));
    }
  }

  private void measureBacklog(String size, int taskCount, TaskShape shape) throws Exception {
    int effectCount = taskCount * shape.callCount();
    for (var operator : environment.listOperatorInterfaces()) {
      Concurrency.runAll(
          taskCount, Concurrency.THREAD_COUNT, _ -> startCalls(shape, ProviderServer.HOLD_PATH));
      Concurrency.waitUntil("all effects are listed", () -> failCallsIfAllSent(effectCount));
      environment.timings().measureIdleUse();

      environment
          .timings()
          .measureOnce(
              "List all unresolved effects",
              operator.getName(),
              size,
              () -> operator.listEffects(effectCount));
      environment
          .timings()
          .measureOnce("Resolve all", operator.getName(), size, operator::resolveListedEffects);
      http.listEffects(0);
      closeCircuitBreakers();
    }
  }

  /** Returns whether all effects are listed. An election can list calls that were never sent. */
  private boolean failCallsIfAllSent(int effectCount) throws Exception {
    int listedCount = http.listEffectKeys().size();
    if (listedCount + environment.provider().getHeldCallCount() >= effectCount) {
      environment.provider().failHeldCalls();
    }
    return listedCount == effectCount;
  }

  /** Sends successful calls through every server. */
  private void closeCircuitBreakers() throws Exception {

    var shape = new TaskShape(1, PAYLOAD_BYTES);
    Concurrency.runAll(
        Concurrency.THREAD_COUNT,
        Concurrency.THREAD_COUNT,
        _ -> startCalls(shape, shape.getReplyPath()));
    http.waitUntilAllFinished();
  }

  private void startCalls(TaskShape shape, String path) throws Exception {
    http.startPlan(
        UUID.randomUUID().toString(),
        TaskShape.formatPlan(shape.formatParallelCalls(ProviderServer.FAILING_PROVIDER, path)));
  }
}
