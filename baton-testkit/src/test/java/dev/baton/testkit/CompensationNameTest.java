package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.TaskFailedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Step names that resemble the names which the SDK derives for compensations. */
class CompensationNameTest extends EnvironmentFixture {
  private TestTask startFailingTask(String seatStepName, String roomStepName) {
    environment.forceTakeoverAtEveryStep();
    return startTask(
        (context, input) -> {
          context.runEffect(seatStepName, createCompensatedRequest("seat"));
          context.runEffect(roomStepName, createCompensatedRequest("room"));
          throw new TaskFailedException("sold out");
        });
  }

  @ParameterizedTest
  @CsvSource({"hold, hold#2, seat", "hold#2, hold, room"})
  void retriesACompensationOnceUnderAUniqueName(
      String seatStepName, String roomStepName, String declinedResource) {
    String deletion = "DELETE /" + declinedResource + "-1";
    provider.stubReply(deletion, DECLINE);
    TestTask task = startFailingTask(seatStepName, roomStepName);
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);

    provider.stubReply(deletion, createReply(declinedResource));
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects())
        .containsExactlyInAnyOrder("POST /seat", "POST /room", "DELETE /room-1", "DELETE /seat-1")
        .endsWith(deletion);
    assertThat(task.getStepNames())
        .containsExactlyInAnyOrder(
            "hold", "hold#2", "compensate:hold", "compensate:hold#2", "compensate:hold#3");
  }

  @Test
  void compensatesAnEffectWhoseCompensationNameAnotherStepUses() {
    TestTask task = startFailingTask("hold", "compensate:hold");

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects())
        .containsExactly("POST /seat", "POST /room", "DELETE /room-1", "DELETE /seat-1");
    assertThat(task.getStepNames()).doesNotHaveDuplicates();
  }
}
