package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.InvalidSignalException;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.StartOptions;
import dev.baton.sdk.TaskCancelledException;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A suspended task continues without an operator where that is safe. */
class SuspendedTaskTest extends EnvironmentFixture {
  record Change(long amount) {}

  private final AtomicInteger attemptCount = new AtomicInteger();

  private static long bookSeat(TaskContext context, String input) {
    context.runEffect("seat", createCompensatedRequest("seat"));
    return context.awaitSignal("change", Change.class).amount();
  }

  @Test
  void timeoutCompensatesATaskThatAMalformedSignalHasSuspended() {
    deployCode(SuspendedTaskTest::bookSeat);
    TestTask task =
        environment.startTask(
            "task-1", "test", "input", StartOptions.DEFAULT.withTimeout(Duration.ofMinutes(10)));
    task.sendSignal("change", Map.of("amount", "fifty"));
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);

    environment.advanceTime(Duration.ofMinutes(11));

    assertThat(task.getState()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
  }

  @Test
  void defectAfterTheTimeoutDoesNotPreventTheCompensations() {
    deployCode(
        (context, input) -> {
          try {
            return bookSeat(context, input);
          } catch (RuntimeException e) {
            throw new IllegalStateException(e);
          }
        });

    TestTask task =
        environment.startTask(
            "task-1", "test", "input", StartOptions.DEFAULT.withTimeout(Duration.ofMinutes(10)));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
  }

  @Test
  void codeCanSkipAMalformedSignal() {
    environment.forceTakeoverAtEveryStep();
    TestTask task =
        startTask(
            (context, input) -> {
              try {
                return bookSeat(context, input);
              } catch (InvalidSignalException e) {
                return context.awaitSignal("change", Change.class).amount();
              }
            });

    task.sendSignal("change", Map.of("amount", "fifty"));
    task.sendSignal("change", new Change(50));

    assertThat(task.awaitResult(Long.class)).isEqualTo(50);
  }

  @Test
  void rollbackResumesATaskThatTheBadCodeRanOnlyOnce() {
    TestTask task = startTask(SuspendedTaskTest::bookSeat);
    environment.advanceTime(Duration.ofMinutes(1));
    var failureCount = new AtomicInteger();
    deployCode(
        (context, input) -> {
          bookSeat(context, input);
          throw new IllegalStateException("Failure " + failureCount.incrementAndGet());
        });
    task.sendSignal("change", new Change(50));
    environment.advanceTime(Duration.ofHours(1));
    assertThat(task.getState()).isEqualTo(TASK_STATE_SUSPENDED);

    deployCode(SuspendedTaskTest::bookSeat);
    environment.advanceTime(Duration.ofMinutes(1));

    assertThat(task.awaitResult(Long.class)).isEqualTo(50);
    assertThat(failureCount).hasValue(1);
    assertThat(listAppliedEffects()).containsExactly("POST /seat");
  }

  @Test
  void rollbackResumesATaskAfterAReplayMismatch() {
    TestTask task = startTask(SuspendedTaskTest::bookSeat);
    environment.advanceTime(Duration.ofMinutes(1));
    deployCode((context, input) -> context.runEffect("room", createRequest("room")));
    task.sendSignal("change", new Change(50));
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);

    deployCode(SuspendedTaskTest::bookSeat);
    environment.advanceTime(Duration.ofMinutes(1));

    assertThat(task.awaitResult(Long.class)).isEqualTo(50);
  }

  @Test
  void deploymentDoesNotRepeatALocalStepThatThrew() {
    var chargeCount = new AtomicInteger();
    TestTask task =
        startTask(
            (context, input) ->
                context.runLocalStep(
                    "charge",
                    Void.class,
                    () -> {
                      throw new IllegalStateException("Charge " + chargeCount.incrementAndGet());
                    }));

    environment.forceTakeover();
    environment.advanceTime(Duration.ofHours(1));

    assertThat(task.getState()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(chargeCount).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void timeoutCompensatesATaskThatLocalCodeHasSuspended(boolean hasSideEffects) {
    Callable<Void> code = this::failAttempt;
    TestTask task =
        startTaskWithTimeout(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              return hasSideEffects
                  ? context.runLocalStep("charge", Void.class, code)
                  : context.computeValue("price", Void.class, code);
            });
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);

    environment.advanceTime(Duration.ofMinutes(11));

    assertThat(task.getState()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
    if (hasSideEffects) {
      assertThat(attemptCount).hasValue(1);
      assertThat(task.getUnresolvedStepNames()).containsExactly("charge");
    }
  }

  @Test
  void timeoutCompensatesASuspendedLocalStepThatItsStatusQueryFinds() {
    LocalStep<Resource> charge =
        LocalStep.<Resource>of(Resource.class, attempt -> failAttempt())
            .withStatusQuery(key -> Optional.of(new Resource("capture-1")))
            .withCompensation(paid -> EffectRequest.delete("shop", "/{id}", paid.id()));
    TestTask task =
        startTaskWithTimeout(
            (context, input) -> {
              context.runLocalStep("charge", charge);
              return bookSeat(context, input);
            });
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);

    environment.advanceTime(Duration.ofMinutes(11));

    assertThat(task.getState()).isEqualTo(TASK_STATE_FAILED);
    assertThat(attemptCount).hasValue(1);
    assertThat(listAppliedEffects()).containsExactly("DELETE /capture-1");
  }

  @Test
  void localStepThatThrowsAfterTheTimeoutIsRetriedOnceAndListed() {
    TestTask task =
        startTaskWithTimeout(
            (context, input) -> {
              try {
                return bookSeat(context, input);
              } catch (TaskCancelledException e) {
                context.runUninterruptibly(
                    () -> context.runLocalStep("release", Void.class, this::failAttempt));
                throw e;
              }
            });

    environment.advanceTime(Duration.ofMinutes(12));

    assertThat(task.getState()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
    assertThat(attemptCount).hasValue(2);
    assertThat(task.getUnresolvedStepNames()).containsExactly("release");
  }

  @SuppressWarnings("TypeParameterUnusedInFormals") // It never returns.
  private <T> T failAttempt() {
    throw new NullPointerException("Attempt " + attemptCount.incrementAndGet());
  }

  private TestTask startTaskWithTimeout(TaskDefinition<String, ?> code) {
    deployCode(code);
    return environment.startTask(
        "task-1", "test", "input", StartOptions.DEFAULT.withTimeout(Duration.ofMinutes(10)));
  }
}
