package dev.baton.benchmarks.features;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.StepFuture;
import dev.baton.sdk.TaskContext;
import dev.baton.testkit.HistoryReplayer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Times the replay of SDK code: by a new worker, and by the test kit from an exported history. */
final class ReplayBenchmark {
  private static final String TASK_TYPE = "replayed";

  private final Environment environment;
  private final int repeatCount;

  ReplayBenchmark(Environment environment, int repeatCount) {
    this.environment = environment;
    this.repeatCount = repeatCount;
  }

  void measureShapes(List<TaskShape> shapes) throws Exception {
    for (TaskShape shape : shapes) {
      String idPrefix = shape + "-";
      recordHistories(idPrefix, shape);
      measureWorker(idPrefix, shape);
      measureTestKit(idPrefix, shape);
    }
  }

  private void recordHistories(String idPrefix, TaskShape shape) throws Exception {
    try (var _ = startWorker();
        var client = new BatonClient(environment.cluster().createEndpoint("client"))) {
      for (int index = 0; index < repeatCount; index++) {
        client.startTask(idPrefix + index, TASK_TYPE, shape.toString());
        environment
            .http()
            .waitForEvent(idPrefix + index, 2 * shape.callCount(), "\"signal\":\"last\"");
      }
    }
  }

  private void measureWorker(String idPrefix, TaskShape shape) throws Exception {
    try (BatonWorker worker = startWorker()) {
      int serverCount = environment.cluster().getServers().size();
      Concurrency.waitUntil(
          "the worker is connected", () -> worker.getSessionCount() == serverCount);
      environment.timings().measureIdleUse();
      environment
          .timings()
          .measureInSequence(
              "Replay by a new worker, from signal to completion",
              "SDK",
              shape,
              repeatCount,
              index -> {
                environment.http().signalTask(idPrefix + index, "last", "true");
                environment
                    .http()
                    .waitForEvent(
                        idPrefix + index, 2 * shape.callCount(), "\"state\":\"completed\"");
              });
    }
  }

  private void measureTestKit(String idPrefix, TaskShape shape) throws Exception {
    List<byte[]> histories = new ArrayList<>();
    environment
        .timings()
        .measureInSequence(
            "Export",
            "HTTP",
            shape,
            repeatCount,
            index -> histories.add(environment.http().exportHistory(idPrefix + index)));
    environment
        .timings()
        .measureInSequence(
            "Replay of an export",
            "test kit",
            shape,
            repeatCount,
            index ->
                HistoryReplayer.replayHistory(
                    histories.get(index), String.class, ReplayBenchmark::runTask));
  }

  private BatonWorker startWorker() throws IOException {
    return BatonWorker.builder(environment.cluster().createEndpoint("worker"), "a")
        .registerTaskType(TASK_TYPE, 1, String.class, ReplayBenchmark::runTask)
        .start();
  }

  private static Integer runTask(TaskContext context, String shapeText) {
    TaskShape shape = TaskShape.parseShape(shapeText);
    List<StepFuture<JsonNode>> calls = new ArrayList<>();
    for (int index = 0; index < shape.callCount(); index++) {
      calls.add(
          context.startEffect(
              "call-" + index,
              EffectRequest.post(
                  ProviderServer.REPLYING_PROVIDER, shape.getReplyPath(), index, JsonNode.class)));
    }
    int itemCount = calls.stream().mapToInt(call -> call.get().path("items").size()).sum();
    context.awaitSignal("last", JsonPayload.class);
    return itemCount;
  }
}
