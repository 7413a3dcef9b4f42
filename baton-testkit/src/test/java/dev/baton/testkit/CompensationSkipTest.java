package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.sdk.TaskFailedException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CompensationSkipTest extends EnvironmentFixture {
  private static final String PLAN =
      """
      {"steps": [
        {"name": "seat", "effect": {"provider": "shop", "path": "/seat"},
         "compensation": {"provider": "shop", "method": "DELETE", "path": "/seat-1"}},
        {"name": "room", "effect": {"provider": "shop", "path": "/room"},
         "compensation": {"provider": "shop", "method": "DELETE", "path": "/room-1"}},
        {"name": "capture", "effect": {"provider": "shop", "path": "/capture"}}]}
      """;

  private TestTask startPlanWithDeclines(String... requestLines) {
    provider.stubReply("POST /capture", DECLINE);
    for (String requestLine : requestLines) {
      provider.stubReply(requestLine, DECLINE);
    }
    TestTask task = startPlan(PLAN);
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
    return task;
  }

  @ParameterizedTest
  @EnumSource
  void skipFinishesAPlanAndCanBeRepeated(Faults faults) {
    injectFaults(faults);
    TestTask task = startPlanWithDeclines("DELETE /room-1");

    task.skipCompensation("room");
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    task.skipCompensation("room");

    assertThat(task.getStepNames()).endsWith("compensate:room", "compensate:seat");
    assertThat(listAppliedEffects()).endsWith("POST /room", "DELETE /seat-1");
  }

  @ParameterizedTest
  @EnumSource
  void skipRetriesNoOtherCompensationAndARetryOmitsTheSkippedOne(Faults faults) {
    injectFaults(faults);
    TestTask task = startPlanWithDeclines("DELETE /room-1", "DELETE /seat-1");
    provider.stubReply("DELETE /room-1", createReply("room"));
    provider.stubReply("DELETE /seat-1", createReply("seat"));

    task.skipCompensation("room");
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
    assertThat(listAppliedEffects()).endsWith("POST /room");
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).endsWith("POST /room", "DELETE /seat-1");
  }

  @Test
  void skipsACompensationThatCannotBeBuilt() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect(
                  "seat",
                  createRequest("seat")
                      .withCompensation(
                          seat -> {
                            throw new IllegalStateException("no reference");
                          }));
              throw new TaskFailedException("rejected");
            });
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);

    task.skipCompensation("seat");

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
  }

  @Test
  void refusesACompensationThatHasNotFailed() {
    TestTask task = startPlanWithDeclines("DELETE /room-1");
    assertThatThrownBy(() -> task.skipCompensation("seat")).hasMessageContaining("has succeeded");
    assertThatThrownBy(() -> task.skipCompensation("capture"))
        .hasMessageContaining("no compensation");
    provider.stubReply("DELETE /room-1", createReply("room").withLatency(Duration.ofSeconds(5)));

    task.retry();

    assertThatThrownBy(() -> task.skipCompensation("room")).hasMessageContaining("not known");
  }
}
