package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.LocalStep;
import dev.baton.sdk.StartOptions;
import dev.baton.sdk.TaskCancelledException;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @EnumSource
  void startsNoLocalStepWithoutAKeyAfterACaughtCancellation(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startTask(
            (context, input) -> {
              try {
                context.awaitSignal("discount", String.class);
              } catch (RuntimeException e) {
                // The booking continues without a discount.
              }
              return context.runLocalStep("charge", Integer.class, chargeCount::incrementAndGet);
            });

    task.cancel();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(chargeCount).hasValue(0);
  }

  /** Release 0.1.0 recorded a local step only with its result, as {@code computeValue} does. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replaysALocalStepThatAnEarlierReleaseRanAfterACancellation(boolean isUninterruptible) {
    recordReleasedMapping();
    TestTask task =
        startTask(
            createCancellationHandler(
                context ->
                    context.computeValue("fee", Integer.class, chargeCount::incrementAndGet)));
    task.cancel();
    Function<TaskContext, Integer> chargeFee =
        context -> context.runLocalStep("fee", Integer.class, chargeCount::incrementAndGet);

    deployCode(
        createCancellationHandler(
            isUninterruptible
                ? context -> context.callUninterruptibly(() -> chargeFee.apply(context))
                : chargeFee));

    assertThat(task.awaitResult(Integer.class)).isEqualTo(1);
    assertThat(chargeCount).hasValue(1);
  }

  private static TaskDefinition<String, Integer> createCancellationHandler(
      Function<TaskContext, Integer> handler) {
    return (context, input) -> {
      try {
        return context.awaitSignal("confirmed", Integer.class);
      } catch (TaskCancelledException e) {
        int result = handler.apply(context);
        context.runUninterruptibly(() -> context.sleep("grace", Duration.ofHours(1)));
        return result;
      }
    };
  }
}
