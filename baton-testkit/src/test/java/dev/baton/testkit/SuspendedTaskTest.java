package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.InvalidSignalException;
import dev.baton.sdk.StartOptions;
import dev.baton.sdk.TaskContext;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A suspended task continues without an operator where that is safe. */
class SuspendedTaskTest extends EnvironmentFixture {
  record Change(long amount) {}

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
}
