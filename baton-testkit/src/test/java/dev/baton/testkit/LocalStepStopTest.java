package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.LocalStep;
import dev.baton.sdk.StartOptions;
import dev.baton.sdk.TaskCancelledException;
import dev.baton.sdk.TaskContext;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Local steps of a task that is cancelled or times out. */
class LocalStepStopTest extends EnvironmentFixture {
  private final AtomicInteger chargeCount = new AtomicInteger();
  private final AtomicBoolean isDatabaseUp = new AtomicBoolean(true);

  private Object bookSeat(TaskContext context, String input) {
    context.runEffect("seat", createCompensatedRequest("seat"));
    context.runLocalStep("save", Boolean.class, this::saveRow);
    return context.runLocalStep("charge", Integer.class, chargeCount::incrementAndGet);
  }

  private boolean saveRow() throws SQLException {
    if (!isDatabaseUp.get()) {
      throw new SQLException();
    }
    return true;
  }

  @ParameterizedTest
  @EnumSource
  void startsNoStepAfterACancellation(Faults faults) {
    injectFaults(faults);
    provider.stubReply("POST /seat", createReply("seat").withLatency(Duration.ofSeconds(2)));
    TestTask task = startTask(this::bookSeat);

    task.cancel();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(chargeCount).hasValue(0);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
  }

  @Test
  void startsNoStepAfterTheTasksTimeout() {
    provider.stubReply("POST /seat", createReply("seat").withLatency(Duration.ofSeconds(2)));
    deployCode(this::bookSeat);

    TestTask task =
        environment.startTask(
            "task-1", "test", "input", StartOptions.DEFAULT.withTimeout(Duration.ofSeconds(1)));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(chargeCount).hasValue(0);
  }

  @ParameterizedTest
  @EnumSource
  void cancelThenRetryRunsNothingAndListsTheStepThatThrew(Faults faults) {
    injectFaults(faults);
    isDatabaseUp.set(false);
    TestTask task = startTask(this::bookSeat);
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    isDatabaseUp.set(true);

    task.cancel();
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(chargeCount).hasValue(0);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
    assertThat(task.getUnresolvedStepNames()).containsExactly("save");
  }

  @Test
  void cancellationEndsTheRetriesOfAStepWithoutACompensation() {
    LocalStep<Boolean> save = LocalStep.of(Boolean.class, attempt -> saveRow());
    isDatabaseUp.set(false);
    TestTask task = startTask((context, input) -> context.runLocalStep("save", save));
    isDatabaseUp.set(true);

    task.cancel();

    assertThat(task.getState()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(task.getUnresolvedStepNames()).containsExactly("save");
  }

  @Test
  void laterOutcomeOfAnAbandonedStepDoesNotChangeTheReplay() {
    isDatabaseUp.set(false);
    TestTask task =
        startTask(
            (context, input) -> {
              try {
                return bookSeat(context, input);
              } catch (TaskCancelledException e) {
                context.runUninterruptibly(() -> context.sleep("grace", Duration.ofHours(1)));
                throw e;
              }
            });
    task.awaitStop();
    task.cancel();
    task.retry();

    task.resolveEffect("save", StubReply.succeedWith(true));
    environment.forceTakeover();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(task.getStepNames()).doesNotContain("charge");
  }

  @Test
  void startsNoLocalStepWithAKeyAfterACaughtCancellation() {
    LocalStep<Integer> charge =
        LocalStep.of(Integer.class, attempt -> chargeCount.incrementAndGet());
    TestTask task =
        startTask(
            (context, input) -> {
              try {
                return context.awaitSignal("confirmed", String.class);
              } catch (TaskCancelledException e) {
                return context.runLocalStep("charge", charge);
              }
            });

    task.cancel();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(chargeCount).hasValue(0);
  }

  @Test
  void runsAnUninterruptibleStepAfterACancellation() {
    TestTask task =
        startTask(
            (context, input) -> {
              try {
                return context.awaitSignal("confirmed", String.class);
              } catch (TaskCancelledException e) {
                context.runUninterruptibly(
                    () ->
                        context.runLocalStep(
                            "fee", LocalStep.ofAction(attempt -> chargeCount.incrementAndGet())));
                throw e;
              }
            });

    task.cancel();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(chargeCount).hasValue(1);
  }
}
