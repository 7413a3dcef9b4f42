package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Limits;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.StartOptions;
import dev.baton.sdk.TaskCancelledException;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A cancelled task completes only if it lost no effect, and otherwise runs its compensations. */
class CancellationTest extends EnvironmentFixture {
  private static final Duration CAPTURE_LATENCY = Duration.ofMinutes(1);
  private static final EffectRequest<?> INVALID_REQUEST = EffectRequest.delete("unknown", "/");

  static Stream<Named<TaskDefinition<String, ?>>> listDefects() {
    return Stream.of(
        Named.of(
            "signal of another type",
            (context, input) -> context.awaitSignal("approval", Resource.class)),
        Named.of("invalid request", (context, input) -> context.runEffect("x", INVALID_REQUEST)),
        Named.of(
            "reply of another type",
            (context, input) ->
                context.runQuery("x", EffectRequest.post("shop", "/room", input, Integer.class))),
        Named.of("exception", (context, input) -> Integer.parseInt(input)),
        Named.of(
            "failing local step",
            (context, input) ->
                context.runLocalStep("x", Integer.class, () -> Integer.parseInt(input))),
        Named.of("oversized result", (context, input) -> "x".repeat(Limits.MAX_PAYLOAD_BYTES)),
        Named.of(
            "repeated step name",
            (context, input) -> context.runEffect("seat", createRequest("room"))));
  }

  private static String captureAndSendReceipt(TaskContext context, String input) {
    context.runEffect("capture", createCompensatedRequest("capture"));
    context.startEffect("receipt", createRequest("room")).detach();
    return input;
  }

  private void delayCapture() {
    provider.stubReply("POST /capture", createReply("capture").withLatency(CAPTURE_LATENCY));
  }

  private void cancelDuringCapture(TestTask task) {
    environment.advanceTime(CAPTURE_LATENCY.dividedBy(2));
    task.cancel();
  }

  @ParameterizedTest
  @MethodSource("listDefects")
  void compensatesASuspendedTaskAfterCancelAndRetry(TaskDefinition<String, ?> defect) {
    environment.forceTakeoverAtEveryStep();
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              return defect.run(context, input);
            });
    task.sendSignal("approval", "yes");
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    String suspensionReason = task.getReason();

    task.cancel();
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(task.getReason()).contains(suspensionReason);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
  }

  @Test
  void needsNoRetryIfTheStepAfterTheCancellationIsInvalid() {
    delayCapture();
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("capture", createCompensatedRequest("capture"));
              return context.runEffect("x", INVALID_REQUEST);
            });
    cancelDuringCapture(task);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects()).containsExactly("POST /capture", "DELETE /capture-1");
  }

  @Test
  void retryRunsAFailedCancellationHandlerAgain() {
    var isDatabaseAvailable = new AtomicBoolean();
    TestTask task =
        startTask(
            (context, input) -> {
              try {
                context.sleep("delay", Duration.ofHours(1));
                return input;
              } catch (TaskCancelledException e) {
                context.runUninterruptibly(
                    () ->
                        context.runLocalStep(
                            "release",
                            Integer.class,
                            () -> 1 / (isDatabaseAvailable.get() ? 1 : 0)));
                throw e;
              }
            });
    task.cancel();
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);

    isDatabaseAvailable.set(true);
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(task.getStepNames()).containsExactly("delay", "release");
  }

  @Test
  void compensatesNothingUntilTheCodeMatchesTheHistory() {
    TaskDefinition<String, ?> code =
        (context, input) -> {
          context.runEffect("seat", createCompensatedRequest("seat"));
          context.runEffect("room", createCompensatedRequest("room"));
          return Integer.parseInt(input);
        };
    TestTask task = startTask(code);
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    deployCode(
        (context, input) ->
            Integer.parseInt(context.runEffect("seat", createCompensatedRequest("seat")).id()));
    task.cancel();
    task.retry();
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "POST /room");

    deployCode(code);
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects()).endsWith("DELETE /room-1", "DELETE /seat-1");
  }

  @ParameterizedTest
  @EnumSource
  void cancelsAPlanWhoseLastStepIsNotAwaited(Faults faults) {
    injectFaults(faults);
    delayCapture();
    TestTask task =
        startPlan(
            """
        {"steps": [
          {"name": "capture", "effect": {"provider": "shop", "path": "/capture"},
           "compensation": {"provider": "shop", "method": "DELETE", "path": "/capture-1"}},
          {"name": "receipt", "effect": {"provider": "shop", "path": "/room"},
           "await_outcome": false}]}
        """);
    cancelDuringCapture(task);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects()).containsExactly("POST /capture", "DELETE /capture-1");
  }

  @Test
  void failsIfItsTimeoutDropsADetachedEffect() {
    delayCapture();
    deployCode(CancellationTest::captureAndSendReceipt);
    TestTask task =
        environment.startTask(
            "task-1", "test", "", StartOptions.DEFAULT.withTimeout(CAPTURE_LATENCY.dividedBy(2)));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).containsExactly("POST /capture", "DELETE /capture-1");
  }

  @ParameterizedTest
  @CsvSource({"PT0.1S", "PT1H"})
  void cancelsIfAnEarlierDetachedEffectIsNotApplied(Duration refusalLatency) {
    delayCapture();
    provider.stubReply("POST /room", StubReply.refuseWith(429).withLatency(refusalLatency));
    TestTask task =
        startTask(
            (context, input) -> {
              context.startEffect("receipt", createRequest("room")).detach();
              return context.runEffect("capture", createCompensatedRequest("capture"));
            });
    cancelDuringCapture(task);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects()).containsExactly("POST /capture", "DELETE /capture-1");
  }

  @Test
  void completesIfTheCancellationDropsNoEffect() {
    delayCapture();
    TestTask task =
        startTask(
            (context, input) -> {
              var unused = context.startSleep("deadline", Duration.ofHours(1));
              return context.runEffect("capture", createCompensatedRequest("capture"));
            });
    cancelDuringCapture(task);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPLETED);
    assertThat(listAppliedEffects()).containsExactly("POST /capture");
  }
}
