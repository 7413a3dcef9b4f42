package dev.baton.benchmarks.features;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.ChildTask;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskNotCompletedException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Times parents whose children each make one call that has a compensation. */
final class ChildBenchmark {
  private static final String PARENT_TYPE = "parent";
  private static final String REQUEST =
      "{\"provider\":\"%s\",\"path\":\"%s100\",\"body\":{}}"
          .formatted(ProviderServer.REPLYING_PROVIDER, ProviderServer.REPLY_PATH);
  private static final String CHILD_PLAN =
      TaskShape.formatPlan(
          "{\"name\":\"hold\",\"effect\":%s,\"compensation\":%s}".formatted(REQUEST, REQUEST));
  private static final String DECLINED_STEP =
      "{\"name\":\"capture\",\"effect\":{\"provider\":\"%s\",\"path\":\"%s\"}}"
          .formatted(ProviderServer.REPLYING_PROVIDER, ProviderServer.DECLINE_PATH);
  private static final int WARM_UP_PARENT_COUNT = 20;
  private static final int WARM_UP_CHILD_COUNT = 500;

  private final Environment environment;
  private final Timings timings;
  private final BatonClient client;
  private final int repeatCount;

  ChildBenchmark(Environment environment, BatonClient client, int repeatCount) {
    this.environment = environment;
    this.client = client;
    this.repeatCount = repeatCount;
    timings = environment.timings();
  }

  void measureCounts(List<Integer> childCounts) throws Exception {
    try (var _ =
        BatonWorker.builder(environment.cluster().createEndpoint("worker"), "a")
            .registerTaskType(PARENT_TYPE, 1, Integer.class, ChildBenchmark::runChildren)
            .start()) {
      for (int index = 0; index < WARM_UP_PARENT_COUNT; index++) {
        runPlan(TaskShape.formatPlan(formatChildren(WARM_UP_CHILD_COUNT)));
        runCode(WARM_UP_CHILD_COUNT / 10);
      }
      timings.measureIdleUse();
      for (int childCount : childCounts) {
        measureParents(childCount);
      }
    }
  }

  private void measureParents(int childCount) throws Exception {
    String plan = TaskShape.formatPlan(formatChildren(childCount));
    timings.measureInSequence(
        "The same tasks without a parent",
        "HTTP",
        childCount,
        repeatCount,
        _ -> Concurrency.runAll(childCount, Concurrency.THREAD_COUNT, _ -> runPlan(CHILD_PLAN)));
    timings.measureInSequence("Run children", "HTTP", childCount, repeatCount, _ -> runPlan(plan));
    timings.measureInSequence(
        "Run children", "SDK", childCount, repeatCount, _ -> runCode(childCount));
    timings.measureInSequence(
        "Run and compensate children",
        "HTTP",
        childCount,
        repeatCount,
        _ -> runFailingPlan(childCount));
    measureOtherTasks(childCount, plan);
  }

  /** Runs one-call tasks in sequence for as long as the parents run. */
  private void measureOtherTasks(int childCount, String plan) throws Exception {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> parents =
          executor.submit(
              () -> {
                Concurrency.runAll(repeatCount, 1, _ -> runPlan(plan));
                return null;
              });
      long maxNanos = 0;
      do {
        long startNanos = System.nanoTime();
        runPlan(CHILD_PLAN);
        maxNanos = Math.max(maxNanos, System.nanoTime() - startNanos);
      } while (!parents.isDone());
      parents.get();
      timings.recordDuration("The slowest other task meanwhile", "HTTP", childCount, maxNanos);
    }
  }

  private void runPlan(String plan) throws Exception {
    String taskId = UUID.randomUUID().toString();
    environment.http().startPlan(taskId, plan);
    client.awaitResult(taskId, Object.class, Concurrency.TIMEOUT);
  }

  private void runFailingPlan(int childCount) throws Exception {
    try {
      runPlan(TaskShape.formatPlan(formatChildren(childCount), DECLINED_STEP));
      throw new IllegalStateException("The declined plan has completed");
    } catch (TaskNotCompletedException e) {
      checkState(e.getStatus().state().equals("failed"), "%s", e.getMessage());
    }
  }

  private void runCode(int childCount) throws Exception {
    String taskId = UUID.randomUUID().toString();
    client.startTask(taskId, PARENT_TYPE, childCount);
    checkState(client.awaitResult(taskId, Integer.class, Concurrency.TIMEOUT) == childCount);
  }

  private static Integer runChildren(TaskContext context, Integer childCount) {
    var child =
        ChildTask.of("plan", new JsonPayload(ByteString.copyFromUtf8(CHILD_PLAN)), Void.class);
    var futures =
        IntStream.range(0, childCount)
            .mapToObj(index -> context.startChildTask("leg-" + index, child))
            .toList();
    context.awaitAll(futures);
    return futures.size();
  }

  private static String formatChildren(int childCount) {
    return IntStream.range(0, childCount)
        .mapToObj(
            index ->
                "{\"name\":\"leg-%d\",\"child\":{\"type\":\"plan\",\"input\":%s}}"
                    .formatted(index, CHILD_PLAN))
        .collect(Collectors.joining(",", "{\"parallel\":[", "]}"));
  }
}
