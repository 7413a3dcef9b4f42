package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.TaskCancelledException;
import dev.baton.sdk.TaskDefinition;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class UninterruptibleStepTest extends EnvironmentFixture {

  @ParameterizedTest
  @EnumSource
  void runsStepsAfterACancellationAndThenCompensates(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startWaitingTask(
            (context, input) -> {
              context.sleep("grace", Duration.ofMinutes(5));
              return context.runEffect("notice", createRequest("room"));
            });

    task.cancel();
    environment.advanceTime(Duration.ofMinutes(4));
    assertThat(listAppliedEffects()).containsExactly("POST /seat");

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "POST /room", "DELETE /seat-1");
  }

  @Test
  void sendsADetachedEffectAfterTheTaskHasEnded() {
    provider.stubReply("POST /room", StubReply.refuseWith(429));
    TestTask task =
        startWaitingTask(
            (context, input) -> {
              context.startEffect("notice", createRequest("room")).detach();
              return input;
            });
    task.cancel();
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);

    provider.stubReply("POST /room", createReply("room"));
    environment.advanceTime(Duration.ofMinutes(5));

    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1", "POST /room");
  }

  @Test
  void terminationDropsAnUninterruptibleEffect() {
    provider.stubReply("POST /room", StubReply.refuseWith(429));
    TestTask task =
        startWaitingTask((context, input) -> context.runEffect("notice", createRequest("room")));
    task.cancel();
    environment.advanceTime(Duration.ofSeconds(1));

    task.terminate();
    provider.stubReply("POST /room", createReply("room"));
    environment.advanceTime(Duration.ofMinutes(5));

    assertThat(listAppliedEffects()).containsExactly("POST /seat");
  }

  @Test
  void interruptsTheFirstStepAfterTheScope() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.runUninterruptibly(() -> context.sleep("delay", Duration.ofHours(1)));
              return context.runEffect("room", createRequest("room"));
            });

    task.cancel();
    assertThat(task.getState()).isEqualTo(TASK_STATE_RUNNING);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects()).isEmpty();
  }

  private TestTask startWaitingTask(TaskDefinition<String, ?> cancellationHandler) {
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              try {
                return context.awaitSignal("confirmed", String.class);
              } catch (TaskCancelledException e) {
                context.runUninterruptibly(() -> cancellationHandler.run(context, input));
                throw e;
              }
            });
    environment.advanceTime(Duration.ofMinutes(1));
    return task;
  }
}
