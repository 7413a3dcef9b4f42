package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.TaskFailedException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compensation functions that use the context, throw, or return no valid request. */
class CompensationFunctionTest extends EnvironmentFixture {
  private static EffectRequest<?> createRefund(Object body) {
    return EffectRequest.post("shop", "/refund", body, Void.class);
  }

  /** The compensation of "room" runs first. That of "seat" sends a generated UUID. */
  private static TaskDefinition<String, ?> createFailingCode(
      Function<TaskContext, EffectRequest<?>> roomCompensation) {
    return (context, input) -> {
      context.runEffect(
          "seat",
          createRequest("seat").withCompensation(seat -> createRefund(context.generateUuid())));
      context.runEffect(
          "room", createRequest("room").withCompensation(room -> roomCompensation.apply(context)));
      throw new TaskFailedException("sold out");
    };
  }

  @BeforeEach
  void stubRefunds() {
    environment.forceTakeoverAtEveryStep();
    provider.stubReply("POST /refund", createReply("refund"));
  }

  private List<String> listRefundBodies() {
    return environment.getAppliedEffects().stream()
        .filter(call -> call.getRequestLine().equals("POST /refund"))
        .map(call -> call.readBody(String.class))
        .toList();
  }

  @Test
  void generatesADistinctUuidForEachCompensation() {
    TestTask task = startTask(createFailingCode(context -> createRefund(context.generateUuid())));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listRefundBodies()).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void runsALocalStepOnceForAllAttempts() {
    var runCount = new AtomicInteger();
    provider.stubReply("POST /refund", DECLINE);
    TestTask task =
        startTask(
            createFailingCode(
                context ->
                    createRefund(
                        context.runLocalStep(
                            "reference", String.class, () -> "r" + runCount.incrementAndGet()))));
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);

    provider.stubReply("POST /refund", createReply("refund"));
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listRefundBodies()).hasSize(2).startsWith("r1");
    assertThat(runCount).hasValue(1);
  }

  @Test
  void replaysTheStateThatCompensationFunctionsShare() {
    TestTask task =
        startTask(
            (context, input) -> {
              var refundCount = new AtomicInteger();
              for (String name : List.of("seat", "room")) {
                context.runEffect(
                    name,
                    createRequest(name)
                        .withCompensation(
                            reply -> createRefund("r" + refundCount.incrementAndGet())));
              }
              throw new TaskFailedException("sold out");
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listRefundBodies()).containsExactly("r1", "r2");
  }

  @ParameterizedTest
  @CsvSource({"shop, /{missing}, Cannot build", "unknown, /, unknown"})
  void continuesAfterAnInvalidCompensationAndSendsItOnceItIsCorrected(
      String providerName, String path, String expectedReason) {
    TestTask task =
        startTask(createFailingCode(context -> EffectRequest.delete(providerName, path)));
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
    assertThat(task.getReason()).contains(expectedReason, "room");
    assertThat(listRefundBodies()).hasSize(1);

    deployCode(createFailingCode(context -> createRefund(context.generateUuid())));
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listRefundBodies()).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void sendsACorrectionBehindAVersionThatCompensationsShare() {
    provider.stubReply("DELETE /seat-1", DECLINE);
    TestTask task = startTask(createVersionedCode(context -> TaskContext.INITIAL_VERSION));
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);

    deployCode(createVersionedCode(context -> context.getVersion("refund-format", 1)));
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listRefundBodies()).containsExactly("seat-1");
  }

  @Test
  void finishedCompensationKeepsTheVersionWithWhichItWasSent() {
    List<String> builds = new CopyOnWriteArrayList<>();
    provider.stubReply("DELETE /seat-1", DECLINE);
    TestTask task = startTask(createVersionedCode(context -> TaskContext.INITIAL_VERSION));
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
    deployCode(
        createVersionedCode(
            context -> {
              builds.add("version " + context.getVersion("refund-format", 1));
              return TaskContext.INITIAL_VERSION;
            }));

    for (int retryCount = 0; retryCount < 2; retryCount++) {
      builds.clear();
      task.retry();

      assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
      assertThat(Lists.partition(builds, 2))
          .as("room and seat in each replay")
          .containsOnly(List.of("version 0", "version 1"));
    }
  }

  private static TaskDefinition<String, ?> createVersionedCode(
      Function<TaskContext, Integer> versionFunction) {
    return (context, input) -> {
      for (String name : List.of("seat", "room")) {
        context.runEffect(
            name,
            createRequest(name)
                .withCompensation(
                    reply ->
                        versionFunction.apply(context) == TaskContext.INITIAL_VERSION
                            ? EffectRequest.delete("shop", "/{id}", reply.id())
                            : createRefund(reply.id())));
      }
      throw new TaskFailedException("sold out");
    };
  }

  @Test
  void skipsANullCompensation() {
    assertThat(startTask(createFailingCode(context -> null)).awaitStop())
        .isEqualTo(TASK_STATE_FAILED);
    assertThat(listRefundBodies()).hasSize(1);
  }
}
