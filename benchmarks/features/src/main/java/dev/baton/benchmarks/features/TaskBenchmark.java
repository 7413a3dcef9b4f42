package dev.baton.benchmarks.features;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Times the requests that concern one task, for tasks of several sizes. */
final class TaskBenchmark {
  private static final int WARM_UP_THREAD_COUNT = 16;
  private static final int SIGNAL_WAIT_COUNT = 2;

  private final Environment environment;
  private final HttpInterface http;
  private final int repeatCount;

  TaskBenchmark(Environment environment, int repeatCount) {
    this.environment = environment;
    this.http = environment.http();
    this.repeatCount = repeatCount;
  }

  void measureShapes(List<TaskShape> shapes, int warmUpTaskCount) throws Exception {
    Concurrency.runAll(
        warmUpTaskCount, WARM_UP_THREAD_COUNT, index -> runWarmUpTask("warm-up-" + index));
    for (TaskShape shape : shapes) {
      environment.timings().measureIdleUse();
      for (UserInterface userInterface : environment.interfaces()) {
        measureTasks(userInterface, shape);
      }
    }
  }

  private void runWarmUpTask(String taskId) throws Exception {
    http.startPlan(taskId, createPlan(TaskShape.USUAL));
    runCalls(taskId, TaskShape.USUAL);
    for (UserInterface.TaskRead read : http.getTaskReads().values()) {
      read.readTask(taskId, countSteps(TaskShape.USUAL));
    }
    http.cancelTask(taskId);
  }

  private void measureTasks(UserInterface userInterface, TaskShape shape) throws Exception {
    // The console cannot start or signal, so its tasks repeat those measurements over HTTP.
    UserInterface.Client client = userInterface instanceof UserInterface.Client own ? own : http;
    String idPrefix = userInterface.getName() + "-" + shape + "-";
    List<String> plans = createInputs(() -> createPlan(shape));
    List<String> values = createInputs(() -> TaskShape.createPayload(shape.payloadBytes()));

    measureFeature(
        "Start", client, shape, index -> client.startPlan(idPrefix + index, plans.get(index)));
    measureFeature(
        "Run all calls in parallel", http, shape, index -> runCalls(idPrefix + index, shape));
    for (var read : userInterface.getTaskReads().entrySet()) {
      measureFeature(
          read.getKey(),
          userInterface,
          shape,
          index -> read.getValue().readTask(idPrefix + index, countSteps(shape)));
    }
    measureFeature(
        "Signal",
        client,
        shape,
        index -> client.signalTask(idPrefix + index, "unawaited", values.get(index)));
    measureFeature(
        "Cancel", userInterface, shape, index -> userInterface.cancelTask(idPrefix + index));
    for (int index = 0; index < repeatCount; index++) {
      http.waitForEvent(idPrefix + index, 2 * shape.callCount(), "\"state\":\"cancelled\"");
    }
  }

  private void measureFeature(
      String feature,
      UserInterface userInterface,
      TaskShape shape,
      Concurrency.IndexedOperation operation)
      throws Exception {
    environment
        .timings()
        .measureInSequence(feature, userInterface.getName(), shape, repeatCount, operation);
  }

  private List<String> createInputs(Supplier<String> generator) {
    return Stream.generate(generator).limit(repeatCount).toList();
  }

  private void runCalls(String taskId, TaskShape shape) throws Exception {
    http.signalTask(taskId, "first", "null");
    http.waitForEvent(taskId, 2 * shape.callCount(), "\"signal\":\"last\"");
  }

  private static String createPlan(TaskShape shape) {
    return TaskShape.formatPlan(
        TaskShape.formatSignalWait("first"),
        shape.formatParallelCalls(),
        TaskShape.formatSignalWait("last"));
  }

  private static int countSteps(TaskShape shape) {
    return shape.callCount() + SIGNAL_WAIT_COUNT;
  }
}
