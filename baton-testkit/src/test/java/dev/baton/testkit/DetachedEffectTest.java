package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.TaskFailedException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DetachedEffectTest extends EnvironmentFixture {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failingTaskStillSendsItsDetachedEffect(boolean hasCompensation) {
    provider.stubReply("POST /room", StubReply.refuseWith(429));
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect(
                  "seat",
                  hasCompensation ? createCompensatedRequest("seat") : createRequest("seat"));
              context.startEffect("email", createRequest("room")).detach();
              throw new TaskFailedException("sold out");
            });
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);

    provider.stubReply("POST /room", createReply("room"));
    environment.advanceTime(Duration.ofHours(1));

    assertThat(listAppliedEffects()).containsOnlyOnce("POST /room");
  }

  @Test
  void noCompensationPrecedesTheOutcomeOfADetachedEffectThatHasOne() {
    provider.stubReply("POST /seat", createReply("seat").withLatency(Duration.ofSeconds(20)));
    TestTask task =
        startTask(
            (context, input) -> {
              context.startEffect("seat", createCompensatedRequest("seat")).detach();
              context.runEffect("room", createCompensatedRequest("room"));
              throw new TaskFailedException("sold out");
            });
    environment.advanceTime(Duration.ofSeconds(10));
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "POST /room");

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).endsWith("DELETE /room-1", "DELETE /seat-1");
  }
}
