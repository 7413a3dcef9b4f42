package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.RetryPolicy;
import dev.baton.sdk.TaskCancelledException;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.TaskFailedException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lost writes may have run any remaining local step of a task that survives a data loss. */
class LocalDataLossTest extends EnvironmentFixture {
  private final AtomicInteger attemptCount = new AtomicInteger();
  private final LocalStep<Integer> charge =
      LocalStep.of(Integer.class, attempt -> attemptCount.incrementAndGet());

  /** Runs {@code code} after the loss. */
  private TestTask startSurvivingTask(TaskDefinition<String, ?> code) {
    TestTask task =
        startTask(
            (context, input) -> {
              context.sleep("delay", Duration.ofMinutes(1));
              return code.run(context, input);
            });
    task.surviveDataLoss();
    environment.advanceTime(Duration.ofHours(1));
    return task;
  }

  private void assertHeld(TestTask task, String stepName, int expectedAttemptCount) {
    assertThat(attemptCount).hasValue(expectedAttemptCount);
    assertThat(task.getUnresolvedStepNames()).containsExactly(stepName);
  }

  @ParameterizedTest
  @EnumSource
  void holdsEachStepWithoutAKeyUntilTheTaskIsReleased(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startSurvivingTask(
            (context, input) -> {
              context.runLocalStep("save", Integer.class, attemptCount::incrementAndGet);
              context.runLocalStep("charge", Integer.class, attemptCount::incrementAndGet);
              return context.runLocalStep("mail", Integer.class, attemptCount::incrementAndGet);
            });
    assertHeld(task, "save", 0);
    assertThat(task.getState()).isEqualTo(TASK_STATE_RUNNING);
    task.resolveEffect("save", StubReply.succeedWith(0));
    environment.advanceTime(Duration.ofHours(1));
    assertHeld(task, "charge", 0);

    task.release();
    task.resendEffect("charge");

    assertThat(task.awaitResult(Integer.class)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void resendPermitsAnAttemptWhateverThePolicy(int maxAttempts) {
    LocalStep<Integer> step =
        charge
            .withRetryPolicy(RetryPolicy.DEFAULT.withMaxAttempts(maxAttempts))
            .withStatusQuery(key -> Optional.empty());
    TestTask task = startSurvivingTask((context, input) -> context.runLocalStep("charge", step));
    assertHeld(task, "charge", 0);

    task.resendEffect("charge");

    assertThat(task.awaitResult(Integer.class)).isEqualTo(1);
  }

  @Test
  void statusQueryCompletesAHeldStep() {
    LocalStep<Integer> step = charge.withStatusQuery(key -> Optional.of(42));

    TestTask task = startSurvivingTask((context, input) -> context.runLocalStep("charge", step));

    assertThat(task.awaitResult(Integer.class)).isEqualTo(42);
    assertThat(attemptCount).hasValue(0);
  }

  @Test
  void holdsTheRetriesOfAnOpenStep() {
    LocalStep<Void> step =
        LocalStep.ofAction(
            attempt -> {
              attemptCount.incrementAndGet();
              throw new SocketTimeoutException();
            });
    TestTask task = startTask((context, input) -> context.runLocalStep("charge", step));

    task.surviveDataLoss();
    environment.advanceTime(Duration.ofHours(1));

    assertHeld(task, "charge", 1);
    assertThat(task.getState()).isEqualTo(TASK_STATE_RUNNING);
  }

  @Test
  void holdsALocalCompensation() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createRequest("seat").withCompensation(seat -> charge));
              context.sleep("delay", Duration.ofMinutes(1));
              throw new TaskFailedException("rejected");
            });
    environment.advanceTime(Duration.ofSeconds(1));
    task.surviveDataLoss();
    environment.advanceTime(Duration.ofHours(1));
    assertHeld(task, "compensate:seat", 0);

    task.resendEffect("compensate:seat");

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(attemptCount).hasValue(1);
  }

  /** In the lost writes, the step may have preceded the cancellation. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void listsAStepThatFollowsACancellation(boolean hasCompensation) {
    LocalStep<Integer> step =
        hasCompensation
            ? charge.withCompensation(paid -> EffectRequest.delete("shop", "/capture-1"))
            : charge;
    TestTask task =
        startSurvivingTask(
            (context, input) -> {
              try {
                context.awaitSignal("discount", String.class);
              } catch (TaskCancelledException e) {
                // The booking continues without a discount.
              }
              return context.runLocalStep("charge", step);
            });

    task.cancel();
    environment.advanceTime(Duration.ofHours(1));

    assertHeld(task, "charge", 0);
    assertThat(task.getState())
        .isEqualTo(hasCompensation ? TASK_STATE_RUNNING : TASK_STATE_CANCELLED);
  }
}
