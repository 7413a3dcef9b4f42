package dev.baton.benchmarks.datapath;

import static com.google.common.base.Preconditions.checkState;
import static dev.baton.protocol.StepKind.STEP_KIND_SIGNAL;
import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;

import com.google.protobuf.ByteString;
import dev.baton.core.Shard;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.port.WorkerSession;
import dev.baton.protocol.Command;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.Hello;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TaskType;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.WorkerMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;

/** A worker that runs {@link TaskScript}s, and the client that starts and signals them. */
final class ScriptedWorker implements WorkerSession {
  private static final String TASK_TYPE = "booking";
  private static final List<String> PROVIDERS = List.of("airline", "airline", "hotel", "payments");
  private static final int INPUT_BYTES = 2_000;
  private static final int REQUEST_BYTES = 1_000;
  private static final int VALUE_BYTES = 200;
  private static final Hello HELLO =
      Hello.newBuilder()
          .setWorkerName("worker")
          .setRegion("a")
          .addTaskTypes(TaskType.newBuilder().setName(TASK_TYPE).setVersion(1))
          .build();

  private final Map<String, TaskScript> scripts = new HashMap<>();
  private final Shard shard;
  private final EventLoop loop;
  private final Random random;
  private final Payloads payloads;
  private final Consumer<String> finishHandler;

  ScriptedWorker(
      Shard shard,
      EventLoop loop,
      Random random,
      Payloads payloads,
      Consumer<String> finishHandler) {
    this.shard = shard;
    this.loop = loop;
    this.random = random;
    this.payloads = payloads;
    this.finishHandler = finishHandler;
  }

  void startTask(String taskId, TaskScript script) {
    scripts.put(taskId, script);
    submitCommand(
        Command.newBuilder()
            .setStartTask(
                StartTask.newBuilder()
                    .setTaskId(taskId)
                    .setDigest(createDigest())
                    .setSpecification(
                        TaskSpecification.newBuilder()
                            .setType(TASK_TYPE)
                            .setInput(payloads.createPayload(INPUT_BYTES)))));
  }

  @Override
  public Hello getHello() {
    return HELLO;
  }

  @Override
  public void sendMessage(ServerMessage message) {
    if (message.hasNotification()) {
      loop.scheduleAction(1, () -> handleNotification(message.getNotification()));
    }
  }

  private void handleNotification(TaskNotification notification) {
    TaskScript script = scripts.get(notification.getExecution().getTaskId());
    if (notification.hasCompleted() || notification.hasSpeculative()) {
      script.completedStepCount++;
    } else if (notification.hasConfirmedStepIndex()) {
      return;
    }
    if (script.completedStepCount == script.stepCount) {
      TaskUpdate update = buildUpdate(notification.getExecution(), script);
      shard.handleWorkerMessage(this, WorkerMessage.newBuilder().setUpdate(update).build());
    }
  }

  private TaskUpdate buildUpdate(ExecutionId execution, TaskScript script) {
    String taskId = execution.getTaskId();
    TaskUpdate.Builder update =
        TaskUpdate.newBuilder().setExecution(execution).setFirstStepIndex(script.stepCount);
    TaskScript.Stage stage = script.stages.poll();
    if (stage == null) {
      scripts.remove(taskId);
      finishHandler.accept(taskId);
      return update
          .setStateChange(
              StateChanged.newBuilder()
                  .setState(TASK_STATE_COMPLETED)
                  .setResult(payloads.createPayload(VALUE_BYTES)))
          .build();
    }
    for (int offset = 0; offset < stage.stepCount(); offset++) {
      update.addSteps(buildStep(taskId, "step-" + script.stepCount++, stage));
    }
    return update.setBlockedAtCompletedCount(script.completedStepCount).build();
  }

  private StepDefinition.Builder buildStep(String taskId, String name, TaskScript.Stage stage) {
    StepDefinition.Builder step = StepDefinition.newBuilder().setName(name).setKind(stage.kind());
    long waitMillis = Math.max(1, stage.endMillis() - loop.getMillis());
    return switch (stage.kind()) {
      case STEP_KIND_SLEEP -> step.setDurationMillis(waitMillis);
      case STEP_KIND_SIGNAL -> {
        loop.scheduleAction(
            waitMillis,
            () ->
                submitCommand(
                    Command.newBuilder()
                        .setSignalTask(
                            SignalTask.newBuilder()
                                .setTaskId(taskId)
                                .setName(name)
                                .setDigest(createDigest())
                                .setValue(payloads.createPayload(VALUE_BYTES)))));
        yield step.setSignalName(name).setDurationMillis(Duration.ofHours(1).toMillis());
      }
      default ->
          step.setRequest(
              ProviderRequest.newBuilder()
                  .setProvider(PROVIDERS.get(random.nextInt(PROVIDERS.size())))
                  .setMethod("POST")
                  .setPath("/reservations/" + random.nextInt(100_000_000))
                  .setBody(payloads.createPayload(REQUEST_BYTES)));
    };
  }

  private ByteString createDigest() {
    byte[] digest = new byte[16];
    random.nextBytes(digest);
    return ByteString.copyFrom(digest);
  }

  private void submitCommand(Command.Builder command) {
    shard.submitCommand(
        command.build(),
        result -> checkState(CommandResults.isOk(result), "The shard answered %s", result));
  }
}
