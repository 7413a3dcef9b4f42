package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.admission.Resource;
import dev.baton.sdk.ChildTask;
import dev.baton.sdk.StartOptions;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.UpdateRejectedException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests {@code continueAsNewRun}. */
class NewRunTest extends EnvironmentFixture {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  /** Each run appends one signal or update to its input, and pauses. */
  private static String collectValues(TaskContext context, String values) {
    var signal = context.startSignalWait("signal", "value", String.class, null);
    var update = context.startUpdateWait("update", "value", String.class, null);
    String value;
    if (context.awaitAny(signal, update).equals(signal)) {
      value = signal.get();
    } else {
      value = update.get().getValue();
      update.get().reply(values);
    }
    context.startSignalWait("never-read", "value", String.class, null);
    context.runEffect("pause", createRequest("room"));
    return value.equals("end") ? values : context.continueAsNewRun(values + "," + value);
  }

  @Test
  void loopOutlastsTheLimitOfSteps() {
    environment.deployTaskType(
        "loop",
        1,
        Integer.class,
        (context, roundCount) -> {
          for (int index = 0; index < 4_000; index++) {
            context.generateUuid();
          }
          context.putLabel("round", roundCount.toString());
          context.sleep("pause", MINUTE);
          return roundCount == 3 ? roundCount : context.<Integer>continueAsNewRun(roundCount + 1);
        });
    TestTask task =
        environment.startTask(
            "task-1", "loop", 1, StartOptions.DEFAULT.withLabels(Map.of("team", "fares")));

    assertThat(task.awaitResult(Integer.class)).isEqualTo(3);
    assertThat(task.getRunNumber()).isEqualTo(3);
    assertThat(task.getLabels()).isEqualTo(Map.of("team", "fares", "round", "3"));
    assertThat(environment.startTask("task-1", "loop", 1).getRunNumber()).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource
  void deliversEverySignalAndUpdateOnceAndInOrder(Faults faults) {
    injectFaults(faults);
    provider.stubReply("POST /room", createReply("room").withLatency(Duration.ofSeconds(3)));
    TestTask task = startTask(NewRunTest::collectValues);
    var random = new Random(1);
    String expected = "input";
    Map<String, String> expectedRepliesByValue = new HashMap<>();

    for (int index = 0; index < 30; index++) {
      String value = "v" + index;
      if (random.nextBoolean()) {
        task.sendSignal("value", value);
      } else {
        task.sendUpdate("value", value, value);
        expectedRepliesByValue.put(value, expected);
      }
      expectedRepliesByValue
          .keySet()
          .forEach(earlier -> task.sendUpdate("value", earlier, earlier));
      expected += "," + value;
      environment.advanceTime(Duration.ofSeconds(random.nextInt(5)));
    }
    task.sendSignal("value", "end");

    assertThat(task.awaitResult(String.class)).isEqualTo(expected);
    expectedRepliesByValue.forEach(
        (value, reply) ->
            assertThat(task.sendUpdate("value", value, value).awaitResult(String.class))
                .isEqualTo(reply));
    assertThat(listAppliedEffects()).hasSize(31);
  }

  @Test
  void rejectsAnUpdateThatTheEarlierRunHasNotAnswered() {
    TestTask task =
        startTask(
            (context, input) ->
                context.continueAsNewRun(context.awaitUpdate("value", String.class).getValue()));

    assertThatThrownBy(() -> task.sendUpdate("value", "first").awaitResult(String.class))
        .isInstanceOf(UpdateRejectedException.class);
    assertThat(task.getRunNumber()).isEqualTo(2);
  }

  private static String holdSeats(TaskContext context, String input) {
    context.runEffect("seat", createCompensatedRequest("seat"));
    context.startEffect("room", createRequest("room")).detach();
    return context.continueAsNewRun(input);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "TAKEOVERS"})
  void cancellationCompensatesOnlyTheCurrentRun(Faults faults) {
    injectFaults(faults);
    provider.stubReply("POST /room", createReply("room").withLatency(Duration.ofSeconds(8)));
    TestTask task = startTask(NewRunTest::holdSeats);
    environment.advanceTime(Duration.ofSeconds(12));

    task.cancel();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(task.getRunNumber()).isEqualTo(2);
    assertThat(listAppliedEffects())
        .containsExactly("POST /seat", "POST /room", "POST /seat", "POST /room", "DELETE /seat-1");
  }

  private static String repeatEffect(TaskContext context, String input) {
    if (input.equals("later")) {
      context.runEffect("seat", createRequest("seat"));
    }
    context.sleep("pause", MINUTE);
    return context.continueAsNewRun("later");
  }

  @Test
  void timeoutCoversAllRuns() {
    deployCode(NewRunTest::repeatEffect);

    TestTask task =
        environment.startTask(
            "task-1", "test", "first", StartOptions.DEFAULT.withTimeout(Duration.ofSeconds(150)));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getRunNumber()).isEqualTo(3);
  }

  @Test
  void dataLossHoldsLaterRunsUntilTheirRelease() {
    TestTask task = startTask(NewRunTest::repeatEffect);
    task.surviveDataLoss();

    environment.advanceTime(MINUTE.multipliedBy(5));
    assertThat(task.getUnresolvedStepNames()).containsExactly("seat");
    assertThat(listAppliedEffects()).isEmpty();
    task.release();
    task.resendEffect("seat");
    environment.advanceTime(Duration.ofSeconds(30));
    task.release();
    environment.advanceTime(MINUTE.multipliedBy(2));

    assertThat(listAppliedEffects()).hasSize(3);
  }

  @Test
  void eachRunStartsItsOwnChildren() {
    environment.deployTaskType(
        "leg",
        1,
        String.class,
        (context, input) -> context.runEffect("seat", createCompensatedRequest("seat")));
    TestTask task =
        startTask(
            (context, input) -> {
              context.startChildTask("leg", ChildTask.of("leg", input, Resource.class));
              return input.length() == 7 ? input : context.<String>continueAsNewRun(input + "!");
            });

    assertThat(task.awaitResult(String.class)).isEqualTo("input!!");
    environment.advanceTime(MINUTE);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "POST /seat", "POST /seat");
  }
}
