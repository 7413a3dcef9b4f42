package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.protocol.Limits;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.LocalAttempt;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.LocalStepFailedException;
import dev.baton.sdk.RetryPolicy;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.TaskFailedException;
import java.sql.SQLException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LocalStepTest extends EnvironmentFixture {

  private static final RetryPolicy THREE_ATTEMPTS = RetryPolicy.DEFAULT.withMaxAttempts(3);

  private final List<LocalAttempt> attempts = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @EnumSource
  void retriesWithOneKeyAndIncreasingDelays(Faults faults) {
    injectFaults(faults);
    Instant startTime = environment.getCurrentTime();
    TestTask task =
        startTask((context, input) -> context.runLocalStep("save", createFailingStep(3)));

    assertThat(task.awaitResult(Integer.class)).isEqualTo(4);
    assertThat(attempts).extracting(LocalAttempt::number).containsExactly(1, 2, 3, 4);
    assertThat(listKeys()).singleElement().asString().matches("[a-z2-7]{20}");
    assertThat(Duration.between(startTime, environment.getCurrentTime()))
        .isBetween(Duration.ofMillis(5_600), Duration.ofMillis(7_100));
  }

  @Test
  void keyDiffersBetweenStepsAndTasks() {
    startTask(
        (context, input) ->
            context.runLocalStep("a", createFailingStep(0))
                + context.runLocalStep("b", createFailingStep(0)));
    environment.startTask("task-2", "test", "input");

    assertThat(listKeys()).hasSize(4);
  }

  @ParameterizedTest
  @EnumSource
  void replaysTheLastFailureWithoutRunningTheCode(Faults faults) {
    injectFaults(faults);
    List<String> observations = new CopyOnWriteArrayList<>();
    TestTask task =
        startTask(
            (context, input) -> {
              try {
                context.runLocalStep("save", createRefusedStep());
              } catch (LocalStepFailedException e) {
                observations.add(
                    String.join(" ", e.getMessage(), e.getFailureMessage(), e.getIdempotencyKey()));
              }
              context.sleep("delay", Duration.ofHours(1));
              return input;
            });
    environment.advanceTime(Duration.ofMinutes(1));
    environment.forceTakeover();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPLETED);
    assertThat(attempts).hasSize(1);
    assertThat(observations)
        .hasSizeGreaterThan(1)
        .containsOnly(
            "Local step \"save\" failed in attempt 1 with java.sql.SQLException ada@example.com "
                + listKeys().getFirst());
  }

  @Test
  void uncaughtFailureCompensatesAndKeepsItsMessageOutOfTheReason() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("room", createCompensatedRequest("room"));
              return context.runLocalStep("save", createRefusedStep());
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).contains("SQLException").doesNotContain("ada@");
    assertThat(listAppliedEffects()).containsExactly("POST /room", "DELETE /room-1");
  }

  @Test
  void doesNotRetryASubtypeOfANonRetryableType() {
    TestTask task =
        startTask(
            (context, input) ->
                context.runLocalStep(
                    "save",
                    LocalStep.ofAction(
                            attempt -> {
                              throw new SQLIntegrityConstraintViolationException();
                            })
                        .withRetryPolicy(
                            RetryPolicy.DEFAULT.withNonRetryable(SQLException.class))));

    assertThat(task.getState()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getStepNames()).containsExactly("save");
  }

  @Test
  void defectSuspendsAndTheRetryKeepsTheKey() {
    TestTask task =
        startTask(
            (context, input) ->
                context.runLocalStep(
                    "save",
                    LocalStep.of(
                        String.class,
                        attempt -> {
                          attempts.add(attempt);
                          return List.of("unused", "unused", "value").get(4 - attempts.size());
                        })));
    assertThat(task.getState()).isEqualTo(TASK_STATE_SUSPENDED);

    task.retry();

    assertThat(task.awaitResult(String.class)).isEqualTo("value");
    assertThat(attempts).extracting(LocalAttempt::number).containsExactly(1, 2);
    assertThat(listKeys()).hasSize(1);
  }

  @Test
  void replaysRecordedAttemptsBeyondALoweredLimit() {
    TestTask task =
        startTask((context, input) -> context.runLocalStep("save", createFailingStep(9)));
    environment.advanceTime(Duration.ofSeconds(10));
    assertThat(attempts).hasSize(4);

    deployCode(
        (context, input) ->
            context.runLocalStep("save", createFailingStep(9).withRetryPolicy(THREE_ATTEMPTS)));

    environment.advanceTime(Duration.ofHours(1));

    assertThat(task.getUnresolvedStepNames()).containsExactly("save");
    assertThat(attempts).hasSize(4);
  }

  @ParameterizedTest
  @EnumSource
  void resendPermitsOneMoreAttemptAfterTheLast(Faults faults) {
    injectFaults(faults);
    int maxAttempts = RetryPolicy.DEFAULT.maxAttempts();
    TestTask task =
        startTask(
            (context, input) -> context.runLocalStep("save", createFailingStep(maxAttempts + 1)));
    environment.advanceTime(Duration.ofHours(1));
    assertThat(attempts).hasSize(maxAttempts);

    task.resendEffect("save");
    environment.advanceTime(Duration.ofHours(1));
    assertThat(attempts).hasSize(maxAttempts + 1);
    task.resendEffect("save");

    assertThat(task.awaitResult(Integer.class)).isEqualTo(maxAttempts + 2);
    assertThat(listKeys()).hasSize(1);
  }

  @Test
  void callableSuspendsAtItsFirstException() {
    var runCount = new AtomicInteger();
    TestTask task =
        startTask(
            (context, input) ->
                context.runLocalStep(
                    "save",
                    Integer.class,
                    () -> {
                      if (runCount.incrementAndGet() == 1) {
                        throw new SQLException();
                      }
                      return runCount.get();
                    }));
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);

    task.retry();

    assertThat(task.awaitResult(Integer.class)).isEqualTo(2);
    assertThat(task.getStepNames()).containsExactly("save");
  }

  @Test
  void keepsTheZoneOfItsResult() {
    ZonedDateTime time = ZonedDateTime.parse("2027-03-01T09:00+01:00[Europe/Berlin]");
    TestTask task =
        startTask(
            (context, input) ->
                context
                    .runLocalStep("read", LocalStep.of(ZonedDateTime.class, attempt -> time))
                    .getZone()
                    .getId());

    assertThat(task.awaitResult(String.class)).isEqualTo("Europe/Berlin");
  }

  @Test
  void suspendsInsteadOfRetryingCodeThatUsesTheContext() {
    TestTask task =
        startTask(
            (context, input) ->
                context.runLocalStep(
                    "save", LocalStep.ofAction(attempt -> context.generateUuid())));

    assertThat(task.getState()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains("must not use the TaskContext");
  }

  @ParameterizedTest
  @EnumSource
  void compensatesATaskThatWasSuspendedBetweenAttempts(Faults faults) {
    injectFaults(faults);
    LocalStep<Void> defectiveStep =
        LocalStep.ofAction(
            attempt -> {
              throw attempt.number() == 1 ? new SQLException() : new ClassCastException();
            });
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("room", createCompensatedRequest("room"));
              return context.runLocalStep("save", defectiveStep);
            });
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);

    task.cancel();
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects()).containsExactly("POST /room", "DELETE /room-1");
  }

  @ParameterizedTest
  @EnumSource
  void retriesAStepInACompensationFunctionOnlyInItsFirstRun(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              context.runEffect(
                  "room",
                  createRequest("room")
                      .withCompensation(
                          room -> {
                            context.runLocalStep("look-up", createFailingStep(2));
                            return EffectRequest.delete("shop", "/{id}", room.id());
                          }));
              throw new TaskFailedException("rejected");
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(attempts).extracting(LocalAttempt::number).containsExactly(1, 2, 3);
    assertThat(listAppliedEffects()).endsWith("DELETE /room-1", "DELETE /seat-1");
  }

  @Test
  void retriesALocalCompensationAtTheStepLimit() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect(
                  "room", createRequest("room").withCompensation(room -> createFailingStep(2)));
              for (int count = 1; count < Limits.MAX_STEP_COUNT; count++) {
                context.generateUuid();
              }
              throw new TaskFailedException("rejected");
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(attempts).hasSize(3);
  }

  @Test
  void continuesAHistoryOfTheCallableForm() {
    TestTask task =
        startTask(
            (context, input) -> {
              int value = context.runLocalStep("save", Integer.class, () -> 7);
              context.sleep("delay", Duration.ofHours(1));
              return value;
            });
    assertThat(task.getStepNames()).containsExactly("save", "delay");

    deployCode(
        (context, input) -> {
          int value =
              context.runLocalStep(
                  "save", createFailingStep(0).withCompensation(id -> createRequest("seat")));
          context.sleep("delay", Duration.ofHours(1));
          return value;
        });

    assertThat(task.awaitResult(Integer.class)).isEqualTo(7);
  }

  @ParameterizedTest
  @EnumSource
  void cancellationAwaitsTheRetriesAndCompensatesTheirResult(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startTask(
            (context, input) -> {
              context.runLocalStep(
                  "save", createFailingStep(2).withCompensation(id -> createRequest("seat")));
              return context.runEffect("room", createRequest("room"));
            });

    task.cancel();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(attempts).hasSize(3);
    assertThat(listAppliedEffects()).containsExactly("POST /seat");
  }

  @Test
  void compensatesAStepThatADefectDirectlyFollows() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.runLocalStep(
                  "save", createFailingStep(0).withCompensation(id -> createRequest("seat")));
              return Integer.parseInt(input);
            });

    task.cancel();
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat");
  }

  @ParameterizedTest
  @EnumSource
  void localCompensationIsRetriedInOrderAndKeepsItsKeyAfterAnOperatorsRetry(Faults faults) {
    injectFaults(faults);
    LocalStep<Integer> deletion =
        LocalStep.of(
                Integer.class,
                attempt -> {
                  attempts.add(attempt);
                  if (attempts.size() <= 4) {
                    throw new SQLException();
                  }
                  return 1;
                })
            .withRetryPolicy(THREE_ATTEMPTS);
    List<String> saveKeys = new CopyOnWriteArrayList<>();
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              context.runLocalStep(
                  "save",
                  LocalStep.ofAction(attempt -> saveKeys.add(attempt.idempotencyKey()))
                      .withCompensation(unused -> deletion));
              context.runEffect("room", createCompensatedRequest("room"));
              throw new TaskFailedException("rejected");
            });
    environment.advanceTime(Duration.ofHours(1));
    assertThat(listAppliedEffects()).endsWith("DELETE /room-1", "DELETE /seat-1");
    task.resolveEffect("compensate:save", DECLINE);
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);

    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).endsWith("DELETE /room-1", "DELETE /seat-1");
    assertThat(attempts).extracting(LocalAttempt::number).containsExactly(1, 2, 3, 1, 2);
    assertThat(listKeys()).hasSize(1).doesNotContainAnyElementsOf(saveKeys);
  }

  @Test
  void historyReplayerRunsNoAttempt() {
    TaskDefinition<String, ?> code =
        (context, input) -> context.runLocalStep("save", createFailingStep(1));
    TestTask task = startTask(code);
    task.awaitStop();

    HistoryReplayer.replayHistory(
        task.exportHistory(),
        String.class,
        (context, input) -> {
          code.run(context, input);
          return context.runLocalStep("audit", createFailingStep(0));
        });

    assertThat(attempts).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, RetryPolicy.MAX_ATTEMPTS + 1})
  void refusesAnAttemptCountOutOfRange(int maxAttempts) {
    assertThatThrownBy(() -> RetryPolicy.DEFAULT.withMaxAttempts(maxAttempts))
        .hasMessageContaining("maxAttempts=" + maxAttempts);
  }

  private LocalStep<Integer> createFailingStep(int failureCount) {
    return LocalStep.of(
        Integer.class,
        attempt -> {
          attempts.add(attempt);
          if (attempt.number() <= failureCount) {
            throw new SQLException("ada@example.com");
          }
          return attempt.number();
        });
  }

  private LocalStep<Integer> createRefusedStep() {
    return createFailingStep(1)
        .withRetryPolicy(RetryPolicy.DEFAULT.withNonRetryable(SQLException.class));
  }

  private List<String> listKeys() {
    return attempts.stream().map(LocalAttempt::idempotencyKey).distinct().toList();
  }
}
