package dev.baton.benchmarks.features;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskFailedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Times local steps, labels, and an operator's actions on tasks of SDK code. */
final class RepairBenchmark {
  private static final String TASK_TYPE = "repaired";

  /** Each local step takes a commit. */
  private static final int MAX_LOCAL_STEP_COUNT = 300;

  /** What a task does besides its steps. */
  enum Program {
    VALUES,
    LABELS,
    LOCAL_STEPS,
    DEFECT,
    FAILED_COMPENSATION,
    UNKNOWN_OUTCOME
  }

  record Input(Program program, int stepCount) {}

  private final Environment environment;
  private final BatonClient client;
  private final int repeatCount;

  RepairBenchmark(Environment environment, BatonClient client, int repeatCount) {
    this.environment = environment;
    this.client = client;
    this.repeatCount = repeatCount;
  }

  void measureStepCounts(List<Integer> stepCounts) throws Exception {
    try (var _ =
        BatonWorker.builder(environment.cluster().createEndpoint("worker"), "a")
            .registerTaskType(TASK_TYPE, 1, Input.class, RepairBenchmark::runTask)
            .start()) {
      for (int stepCount : stepCounts) {
        environment.timings().measureIdleUse();
        measureRun("Run: computed values", Program.VALUES, stepCount);
        measureRun("Run: computed values, each with a label", Program.LABELS, stepCount);
        measureRun(
            "Run: local steps, at most " + MAX_LOCAL_STEP_COUNT, Program.LOCAL_STEPS, stepCount);
        measureResets(stepCount);
        measureSkips(stepCount);
      }
      measureResends(stepCounts);
    }
  }

  /** The tasks have no worker, so a cancellation ends them at once. */
  void measureBulkActions(List<Integer> taskCounts) throws Exception {
    for (int taskCount : taskCounts) {
      for (var user : listInterfaces(UserInterface.BulkRepairer.class)) {
        for (String action : List.of("cancel", "terminate")) {
          String type = UUID.randomUUID().toString();
          Concurrency.runAll(
              taskCount,
              Concurrency.THREAD_COUNT,
              index -> client.startTask(type + index, type, index));
          environment
              .timings()
              .measureOnce(
                  "Bulk " + action,
                  user.getName(),
                  taskCount + " tasks",
                  () -> user.changeAllTasks(action, type));
          UserInterface.checkCount(
              environment.http().listItems("tasks", "state=running&type=" + type, "id", 1).size(),
              0);
        }
      }
    }
  }

  private void measureRun(String feature, Program program, int stepCount) throws Exception {
    measureAction(
        feature,
        "SDK",
        stepCount,
        _ -> {
          String taskId = startTask(program, stepCount);
          UserInterface.checkCount(
              client.awaitResult(taskId, Integer.class, Concurrency.TIMEOUT), stepCount);
        });
  }

  private void measureResets(int stepCount) throws Exception {
    for (var user : listInterfaces(UserInterface.BulkRepairer.class)) {
      List<String> taskIds = startTasks(Program.DEFECT, stepCount);
      waitForState(taskIds, "suspended");
      measureAction(
          "Reset",
          user.getName(),
          stepCount,
          index -> user.resetTask(taskIds.get(index), "step-" + (stepCount - 1)));
    }
  }

  private void measureSkips(int stepCount) throws Exception {
    for (var user : listInterfaces(UserInterface.Repairer.class)) {
      List<String> taskIds = startTasks(Program.FAILED_COMPENSATION, stepCount);
      waitForState(taskIds, "compensation_failed");
      measureAction(
          "Skip a compensation",
          user.getName(),
          stepCount,
          index -> user.skipCompensation(taskIds.get(index), "call"));
      waitForState(taskIds, "failed");
    }
  }

  /** All calls fail at once, because the first failures open the circuit breaker. */
  private void measureResends(List<Integer> stepCounts) throws Exception {
    record Batch(UserInterface.Repairer user, int stepCount, List<String> taskIds) {}
    List<Batch> batches = new ArrayList<>();
    for (int stepCount : stepCounts) {
      for (var user : listInterfaces(UserInterface.Repairer.class)) {
        batches.add(new Batch(user, stepCount, startTasks(Program.UNKNOWN_OUTCOME, stepCount)));
      }
    }
    int callCount = batches.size() * repeatCount;
    Concurrency.waitUntil(
        "all calls are sent", () -> environment.provider().getHeldCallCount() == callCount);
    environment.provider().failHeldCalls();
    Concurrency.waitUntil(
        "all effects are listed", () -> environment.http().listEffectKeys().size() == callCount);
    for (Batch batch : batches) {
      List<String> keys = new ArrayList<>();
      for (String taskId : batch.taskIds()) {
        keys.add(
            requireNonNull(client.getStatusWithoutPayloads(taskId).steps().getLast().effectKey()));
      }
      measureAction(
          "Resend",
          batch.user().getName(),
          batch.stepCount(),
          index -> batch.user().resendEffect(keys.get(index)));
    }
  }

  private void measureAction(
      String feature, String interfaceName, int stepCount, Concurrency.IndexedOperation action)
      throws Exception {
    environment
        .timings()
        .measureInSequence(feature, interfaceName, stepCount + " steps", repeatCount, action);
  }

  private <T> Iterable<T> listInterfaces(Class<T> type) {
    return Iterables.filter(environment.interfaces(), type);
  }

  private List<String> startTasks(Program program, int stepCount) throws InterruptedException {
    List<String> taskIds = new ArrayList<>();
    while (taskIds.size() < repeatCount) {
      taskIds.add(startTask(program, stepCount));
    }
    return taskIds;
  }

  private String startTask(Program program, int stepCount) throws InterruptedException {
    String taskId = UUID.randomUUID().toString();
    client.startTask(taskId, TASK_TYPE, new Input(program, stepCount));
    return taskId;
  }

  private void waitForState(List<String> taskIds, String state) throws Exception {
    for (String taskId : taskIds) {
      Concurrency.waitUntil(
          taskId + " is " + state,
          () -> client.getStatusWithoutPayloads(taskId).state().equals(state));
    }
  }

  private static Integer runTask(TaskContext context, Input input) {
    for (int index = 0; index < input.stepCount(); index++) {
      String name = "step-" + index;
      if (input.program() == Program.LABELS) {
        context.putLabel("stage-" + index % 8, name);
      }
      if (input.program() == Program.LOCAL_STEPS && index < MAX_LOCAL_STEP_COUNT) {
        context.runLocalStep(name, UUID.class, UUID::randomUUID);
      } else {
        context.computeValue(name, UUID.class, UUID::randomUUID);
      }
    }
    switch (input.program()) {
      case DEFECT -> {
        context.sleep("save", Duration.ZERO);
        throw new IllegalStateException("The benchmark suspends this task");
      }
      case FAILED_COMPENSATION -> {
        context.runEffect(
            "call",
            createRequest(ProviderServer.REPLYING_PROVIDER, TaskShape.USUAL.getReplyPath())
                .withCompensation(
                    _ ->
                        createRequest(
                            ProviderServer.REPLYING_PROVIDER, ProviderServer.DECLINE_PATH)));
        throw new TaskFailedException("The benchmark compensates this task");
      }
      case UNKNOWN_OUTCOME ->
          context.runEffect(
              "call", createRequest(ProviderServer.FAILING_PROVIDER, ProviderServer.HOLD_PATH));
      default -> {}
    }
    return input.stepCount();
  }

  private static EffectRequest<Void> createRequest(String provider, String path) {
    return EffectRequest.post(provider, path, true, Void.class);
  }
}
