package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.RetryPolicy;
import dev.baton.sdk.TaskFailedException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Local steps whose outcome is unknown. */
class LocalOutcomeTest extends EnvironmentFixture {
  private static final RetryPolicy ONE_ATTEMPT = RetryPolicy.DEFAULT.withMaxAttempts(1);

  private final List<String> chargeKeys = new CopyOnWriteArrayList<>();
  private final LocalStep<Resource> timedOutCharge =
      LocalStep.<Resource>of(
              Resource.class,
              attempt -> {
                chargeKeys.add(attempt.idempotencyKey());
                throw new SocketTimeoutException();
              })
          .withCompensation(charge -> EffectRequest.delete("shop", "/{id}", charge.id()));

  private TestTask startFailingTask(LocalStep<Resource> charge) {
    return startTask(
        (context, input) -> {
          context.runLocalStep("charge", charge);
          throw new TaskFailedException("rejected");
        });
  }

  private Optional<Resource> findCharge(String key) {
    return chargeKeys.contains(key) ? Optional.of(new Resource("capture-1")) : Optional.empty();
  }

  @ParameterizedTest
  @EnumSource
  void listsAStepWhoseAttemptsTimedOutAndCompensatesItsResolution(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startFailingTask(timedOutCharge.withRetryPolicy(RetryPolicy.DEFAULT.withMaxAttempts(3)));
    environment.advanceTime(Duration.ofHours(1));
    environment.forceTakeover();
    assertThat(task.getState()).isEqualTo(TASK_STATE_RUNNING);
    assertThat(task.getUnresolvedStepNames()).containsExactly("charge");

    task.resolveEffect("charge", createReply("capture"));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(chargeKeys).hasSize(3);
    assertThat(listAppliedEffects()).containsExactly("DELETE /capture-1");
  }

  @ParameterizedTest
  @EnumSource
  void statusQueryCompletesAStepWithoutASecondAttempt(Faults faults) {
    injectFaults(faults);

    TestTask task = startFailingTask(timedOutCharge.withStatusQuery(this::findCharge));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(chargeKeys).hasSize(1);
    assertThat(listAppliedEffects()).containsExactly("DELETE /capture-1");
  }

  @ParameterizedTest
  @EnumSource
  void repeatsOnlyTheQueryAfterTheLastAttempt(Faults faults) {
    injectFaults(faults);
    var isVisible = new AtomicBoolean();
    TestTask task =
        startFailingTask(
            timedOutCharge
                .withRetryPolicy(ONE_ATTEMPT)
                .withStatusQuery(key -> findCharge(key).filter(charge -> isVisible.get())));
    environment.advanceTime(Duration.ofMinutes(1));
    assertThat(task.getUnresolvedStepNames()).containsExactly("charge");

    isVisible.set(true);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(chargeKeys).hasSize(1);
    assertThat(listAppliedEffects()).containsExactly("DELETE /capture-1");
  }

  @Test
  void endsTheQueriesOfAStepThatIsNeverFound() {
    var queryCount = new AtomicInteger();
    TestTask task =
        startFailingTask(
            timedOutCharge
                .withRetryPolicy(ONE_ATTEMPT)
                .withStatusQuery(
                    key -> {
                      queryCount.incrementAndGet();
                      throw new SocketTimeoutException();
                    }));

    environment.advanceTime(Duration.ofDays(1));

    assertThat(queryCount).hasValue(10);
    assertThat(task.getUnresolvedStepNames()).containsExactly("charge");
  }

  private static LocalStep<Resource> createStepThatIsRefusedAfterATimeout() {
    return LocalStep.of(
        Resource.class,
        attempt -> {
          throw attempt.number() == 1
              ? new SocketTimeoutException()
              : new TaskFailedException("declined");
        });
  }

  @Test
  void refusalAfterAnUnknownAttemptStaysListed() {
    TestTask task = startFailingTask(createStepThatIsRefusedAfterATimeout());

    environment.advanceTime(Duration.ofHours(1));

    assertThat(task.getUnresolvedStepNames()).containsExactly("charge");
  }

  @Test
  void refusalAfterAnUnknownAttemptIsFinalIfTheQueryFindsNothing() {
    TestTask task =
        startFailingTask(createStepThatIsRefusedAfterATimeout().withStatusQuery(this::findCharge));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).contains("failed in attempt 2");
    assertThat(task.getUnresolvedStepNames()).isEmpty();
  }

  @Test
  void terminationLeavesTheStepListed() {
    TestTask task = startFailingTask(timedOutCharge);

    task.terminate();
    environment.advanceTime(Duration.ofHours(1));

    assertThat(chargeKeys).hasSize(1);
    assertThat(task.getUnresolvedStepNames()).containsExactly("charge");
  }

  @Test
  void localStepsSeeAnEpochThatATakeoverIncreases() {
    TestTask task =
        startTask(
            (context, input) -> {
              long firstEpoch = context.runLocalStep("first", Long.class, context::getOwnerEpoch);
              context.sleep("delay", Duration.ofHours(1));
              return context.runLocalStep(
                      "second", LocalStep.of(Long.class, attempt -> attempt.ownerEpoch()))
                  - firstEpoch;
            });

    environment.forceTakeover();

    assertThat(task.awaitResult(Long.class)).isPositive();
  }

  @Test
  void refusesTheEpochOutsideALocalStep() {
    TestTask task = startTask((context, input) -> context.getOwnerEpoch());

    assertThat(task.getState()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains("Only a local step");
  }

  @Test
  void refusesTheEpochToCodeThatRunsWithoutACommit() {
    TestTask task =
        startTask(
            (context, input) -> context.computeValue("epoch", Long.class, context::getOwnerEpoch));

    assertThat(task.getState()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains("Only a local step's attempt");
  }

  @Test
  void computedValueReplacesALocalStepThatThrew() {
    TestTask task =
        startTask(
            (context, input) ->
                context.runLocalStep("price", Integer.class, () -> Integer.parseInt(input)));
    deployCode(
        (context, input) ->
            context.computeValue("price", Integer.class, () -> 7)
                + context.computeValue("tax", Integer.class, () -> 1));

    task.retry();

    assertThat(task.awaitResult(Integer.class)).isEqualTo(8);
    assertThat(task.getUnresolvedStepNames()).isEmpty();
  }
}
