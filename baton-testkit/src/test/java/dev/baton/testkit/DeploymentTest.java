package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.protocol.Limits;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.TaskFailedException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DeploymentTest extends EnvironmentFixture {
  record Defect(String expectedReason, TaskDefinition<String, ?> code) {}

  private static String runOriginalCode(TaskContext context, String input) {
    context.runEffect("seat", createCompensatedRequest("seat"));
    context.sleep("delay", Duration.ofMinutes(30));
    context.runEffect("capture", createRequest("capture"));
    return input;
  }

  private static String runVersionedCode(TaskContext context, String input) {
    if (context.getVersion("add-room", 1) == 1) {
      context.runEffect("room", createRequest("room"));
    }
    return runOriginalCode(context, input);
  }

  static Stream<Defect> listIncompatibleChanges() {
    return Stream.of(
        new Defect(
            "step \"seat\" was recorded with a different request body",
            (context, input) -> context.runEffect("seat", createRequest("seat").withJsonBody(1))),
        new Defect(
            "step \"seat\" was recorded with a different request path",
            (context, input) -> context.runEffect("seat", createRequest("room"))),
        new Defect(
            "step \"seat\" was recorded with a different kind",
            (context, input) -> context.runQuery("seat", createRequest("seat"))),
        new Defect(
            "step \"room\" instead of recorded step \"seat\"",
            (context, input) -> context.runEffect("room", createRequest("room"))),
        new Defect(
            "finished instead of requesting recorded step \"seat\"", (context, input) -> input),
        new Defect(
            "failed instead of requesting recorded step \"delay\"",
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              throw new TaskFailedException("sold out");
            }),
        new Defect(
            "step \"room\" instead of recorded step \"seat\"",
            (context, input) -> {
              try {
                return context.runEffect("room", createRequest("room"));
              } catch (Throwable e) {
                return runOriginalCode(context, input);
              }
            }));
  }

  static Stream<Defect> listDefects() {
    return Stream.of(
        new Defect(
            "Task code threw java.lang.NumberFormatException",
            (context, input) -> {
              context.startEffect("seat", createRequest("seat")).detach();
              return Integer.parseInt(input);
            }),
        new Defect(
            "\"seat\" is used twice",
            (context, input) ->
                List.of(
                    context.startEffect("seat", createRequest("seat")),
                    context.startEffect("seat", createRequest("seat")))),
        new Defect(
            "1 to 255 bytes",
            (context, input) -> context.runEffect("é".repeat(128), createRequest("seat"))),
        new Defect(
            "exceeds the limit of 2097152 bytes",
            (context, input) -> "x".repeat(Limits.MAX_PAYLOAD_BYTES)),
        new Defect(
            "provider \"unknown\"",
            (context, input) -> context.runEffect("seat", EffectRequest.delete("unknown", "/"))),
        new Defect(
            "Local step \"outer\" must not use the TaskContext",
            (context, input) -> context.runLocalStep("outer", UUID.class, context::generateUuid)),
        new Defect(
            "Only the task's own thread",
            (context, input) ->
                CompletableFuture.supplyAsync(context::generateUuid, Thread::startVirtualThread)
                    .join()),
        new Defect(
            "Local step \"parse\" threw",
            (context, input) -> {
              try {
                return context.runLocalStep("parse", Integer.class, () -> Integer.parseInt(input));
              } catch (Throwable e) {
                return context.runEffect("seat", createRequest("seat"));
              }
            }));
  }

  private TestTask startSleepingTask() {
    TestTask task = startTask(DeploymentTest::runOriginalCode);
    environment.advanceTime(Duration.ofMinutes(1));
    return task;
  }

  @ParameterizedTest
  @MethodSource("listIncompatibleChanges")
  void suspendsOnAReplayMismatchUntilTheCodeIsRestored(Defect change) {
    TestTask task = startSleepingTask();
    deployCode(change.code());

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains(change.expectedReason());
    assertThat(provider.getReceivedCalls()).hasSize(1);

    deployCode(DeploymentTest::runOriginalCode);
    task.retry();
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPLETED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "POST /capture");
  }

  @ParameterizedTest
  @MethodSource("listIncompatibleChanges")
  void replayerReportsAMismatch(Defect change) {
    byte[] history = startSleepingTask().exportHistory();

    assertThatThrownBy(() -> HistoryReplayer.replayHistory(history, String.class, change.code()))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(change.expectedReason());
  }

  @Test
  void replayerAcceptsCompatibleCodeWithoutRunningItsLocalSteps() {
    TestTask task = startSleepingTask();
    task.awaitStop();
    List<String> reachedPoints = new CopyOnWriteArrayList<>();

    HistoryReplayer.replayHistory(
        task.exportHistory(),
        String.class,
        (context, input) -> {
          reachedPoints.add(runVersionedCode(context, "end of history"));
          return context.runLocalStep(
              "audit", Boolean.class, () -> reachedPoints.add("local step"));
        });

    assertThat(reachedPoints).containsExactly("end of history");
  }

  @ParameterizedTest
  @MethodSource("listDefects")
  void suspendsDefectiveCodeWithoutSending(Defect defect) {
    TestTask task = startTask(defect.code());

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains(defect.expectedReason());
    task.terminate();
    assertThat(task.getState()).isEqualTo(TASK_STATE_FAILED);
    assertThat(provider.getReceivedCalls()).isEmpty();
  }

  @Test
  void getVersionSeparatesOldTasksFromNewOnes() {
    environment.forceTakeoverAtEveryStep();
    TestTask oldTask = startSleepingTask();
    deployCode(DeploymentTest::runVersionedCode);
    TestTask newTask = environment.startTask("task-2", "test", "");

    assertThat(List.of(oldTask.awaitStop(), newTask.awaitStop()))
        .containsOnly(TASK_STATE_COMPLETED);
    assertThat(oldTask.getStepNames()).containsExactly("seat", "delay", "capture");
    assertThat(newTask.getStepNames())
        .containsExactly("baton:version:add-room", "room", "seat", "delay", "capture");
  }

  @Test
  void suspendsATaskOfNewerCodeAfterARollback() {
    TestTask task = startTask(DeploymentTest::runVersionedCode);
    deployCode(DeploymentTest::runOriginalCode);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains("baton:version:add-room");
  }

  @Test
  void taskStaysOnItsTypeVersion() {
    TestTask oldTask = startSleepingTask();
    environment.deployTaskType("test", 2, String.class, (context, input) -> "version 2");

    assertThat(environment.startTask("task-2", "test", "").awaitResult(String.class))
        .isEqualTo("version 2");
    assertThat(oldTask.awaitResult(String.class)).isEqualTo("input");
  }

  @Test
  void taskWaitsForAWorkerOfItsType() {
    TestTask task = environment.startTask("task-1", "test", "input");
    environment.advanceTime(Duration.ofMinutes(5));
    deployCode(DeploymentTest::runOriginalCode);

    assertThat(task.awaitResult(String.class)).isEqualTo("input");
  }

  @Test
  void propertyOrderIsNotAMismatch() {
    environment.forceTakeoverAtEveryStep();
    var body = new TreeMap<>(Map.of("a", 1, "b", 2));
    TestTask task =
        startTask(
            (context, input) ->
                context.runEffect(
                    "seat",
                    createRequest("seat")
                        .withJsonBody(context.isReplaying() ? body.reversed() : body)));

    assertThat(task.awaitResult(Resource.class).id()).isEqualTo("seat-1");
  }
}
