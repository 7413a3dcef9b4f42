package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskFailedException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CompensationChangeTest extends EnvironmentFixture {

  @ParameterizedTest
  @EnumSource
  void successSupersedesACompensationAlthoughTheCodeHasNotAwaitedIt(Faults faults) {
    injectFaults(faults);

    assertThat(startTask(CompensationChangeTest::failDuringCapture).awaitStop())
        .isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects())
        .containsExactly("POST /seat", "POST /capture", "DELETE /capture-1");
  }

  @Test
  void declineSupersedesNothing() {
    provider.stubReply("POST /capture", DECLINE);

    assertThat(startTask(CompensationChangeTest::failDuringCapture).awaitStop())
        .isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
  }

  @ParameterizedTest
  @EnumSource
  void dropsAndReplacesCompensationsAfterAWait(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startTask(
            (context, input) -> {
              for (String name : List.of("seat", "room", "capture")) {
                context.runEffect(name, createCompensatedRequest(name));
              }
              context.sleep("delay", Duration.ofMinutes(1));
              context.dropCompensation("room");
              context.replaceCompensation("seat", EffectRequest.delete("shop", "/room-1"));
              throw new TaskFailedException("rejected");
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getStepNames()).endsWith("delay", "compensate:capture", "compensate:seat");
    assertThat(listAppliedEffects())
        .endsWith("POST /capture", "DELETE /capture-1", "DELETE /room-1");
  }

  @ParameterizedTest
  @EnumSource
  void nullCompensationIsSkipped(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              context.runEffect("room", createRequest("room").withCompensation(room -> null));
              throw new TaskFailedException("rejected");
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "POST /room", "DELETE /seat-1");
  }

  @Test
  void misspelledStepNameSuspendsBeforeTheEffectIsSent() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              return context.runEffect(
                  "capture", createRequest("capture").withSupersededStep("saet"));
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains("No earlier step named \"saet\"");
    assertThat(listAppliedEffects()).containsExactly("POST /seat");
  }

  private static String failDuringCapture(TaskContext context, String input) {
    context.runEffect("seat", createCompensatedRequest("seat"));
    context
        .startEffect("capture", createCompensatedRequest("capture").withSupersededStep("seat"))
        .detach();
    context.sleep("delay", Duration.ofMillis(50));
    throw new TaskFailedException("rejected");
  }
}
