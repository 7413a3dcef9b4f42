package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.StartOptions;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskFailedException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CompensationTest extends EnvironmentFixture {
  private static String bookTrip(TaskContext context, String input) {
    context.runEffect("seat", createCompensatedRequest("seat"));
    context.runEffect("room", createCompensatedRequest("room"));
    context.sleep("delay", Duration.ofMinutes(30));
    context.runEffect("capture", createCompensatedRequest("capture"));
    return input;
  }

  private void assertCompensatedInReverseOrder() {
    assertThat(listAppliedEffects())
        .containsExactly("POST /seat", "POST /room", "DELETE /room-1", "DELETE /seat-1");
  }

  private EffectRequest<Resource> createUnknownCapture() {
    environment
        .addProvider("card", ProviderGuarantee.NONE)
        .stubReply("POST /capture", createReply("capture").withLostReply());
    return EffectRequest.post("card", "/capture", Map.of(), Resource.class);
  }

  @ParameterizedTest
  @EnumSource
  void compensatesAfterADecline(Faults faults) {
    injectFaults(faults);
    provider.stubReply("POST /capture", DECLINE);
    TestTask task = startTask(CompensationTest::bookTrip);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).isEqualTo("Step \"capture\" was declined with status code 402");
    assertCompensatedInReverseOrder();
  }

  @Test
  void restoresDroppedCompensationsByOneReplayThatRepeatsNoLocalStep() {
    var runCount = new AtomicInteger();
    var localRunCount = new AtomicInteger();
    TestTask task =
        startTask(
            (context, input) -> {
              runCount.incrementAndGet();
              context.runEffect("seat", createCompensatedRequest("seat"));
              context.sleep("delay", Duration.ofMinutes(30));
              context.runEffect("room", createCompensatedRequest("room"));
              context.runLocalStep("check", Integer.class, localRunCount::incrementAndGet);
              throw new TaskFailedException("rejected");
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertCompensatedInReverseOrder();
    assertThat(runCount).hasValue(2);
    assertThat(localRunCount).hasValue(1);
  }

  @ParameterizedTest
  @EnumSource
  void compensatesAnEffectThatIsStartedJustBeforeTheFailure(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              context.sleep("delay", Duration.ofMinutes(30));
              var unused = context.startEffect("room", createCompensatedRequest("room"));
              throw new TaskFailedException("rejected");
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertCompensatedInReverseOrder();
  }

  @ParameterizedTest
  @EnumSource
  void compensatesAfterACancellation(Faults faults) {
    injectFaults(faults);
    TestTask task = startTask(CompensationTest::bookTrip);
    environment.advanceTime(Duration.ofMinutes(10));
    task.cancel();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertCompensatedInReverseOrder();
  }

  @ParameterizedTest
  @EnumSource
  void compensatesAfterTheTaskTimeout(Faults faults) {
    injectFaults(faults);
    deployCode(CompensationTest::bookTrip);
    TestTask task =
        environment.startTask(
            "task-1", "test", "", StartOptions.DEFAULT.withTimeout(Duration.ofMinutes(10)));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).contains("timeout");
    assertCompensatedInReverseOrder();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cancellationWaitsForAnUnknownCapture(boolean wasCaptured) {
    environment.forceTakeoverAtEveryStep();
    var capture =
        createUnknownCapture()
            .withCompensation(receipt -> EffectRequest.delete("shop", "/{id}", receipt.id()));
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              context.runEffect("capture", capture);
              return context.runEffect("room", createRequest("room"));
            });
    environment.advanceTime(Duration.ofMinutes(1));
    task.cancel();
    environment.advanceTime(Duration.ofHours(1));
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "POST /capture");

    task.resolveEffect("capture", wasCaptured ? createReply("capture") : StubReply.refuseWith(503));

    assertThat(task.awaitStop()).isEqualTo(wasCaptured ? TASK_STATE_CANCELLED : TASK_STATE_FAILED);
    assertThat(listAppliedEffects().stream().skip(2))
        .isEqualTo(
            wasCaptured
                ? List.of("DELETE /capture-1", "DELETE /seat-1")
                : List.of("DELETE /seat-1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failureWaitsForAnUnknownEffectUnlessItIsDetached(boolean isDetached) {
    var capture = createUnknownCapture();
    TestTask task =
        startTask(
            (context, input) -> {
              var future = context.startEffect("capture", capture);
              if (isDetached) {
                future.detach();
              }
              context.runEffect("seat", createCompensatedRequest("seat"));
              throw new TaskFailedException("sold out");
            });
    environment.advanceTime(Duration.ofHours(1));

    assertThat(task.getState()).isEqualTo(isDetached ? TASK_STATE_FAILED : TASK_STATE_COMPENSATING);
    assertThat(listAppliedEffects().contains("DELETE /seat-1")).isEqualTo(isDetached);
    assertThat(task.getUnresolvedStepNames()).containsExactly("capture");
  }

  @ParameterizedTest
  @EnumSource
  void repeatsAFailedCompensationOnceForEachRetry(Faults faults) {
    injectFaults(faults);
    provider.stubReply("POST /capture", DECLINE).stubReply("DELETE /seat-1", DECLINE);
    TestTask task = startTask(CompensationTest::bookTrip);
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
    assertThat(task.getReason()).contains("compensate:seat");
    task.retry();
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);

    provider.stubReply("DELETE /seat-1", createReply("seat"));
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getStepNames())
        .endsWith("compensate:room", "compensate:seat", "compensate:seat#2", "compensate:seat#3");
    assertCompensatedInReverseOrder();
  }

  @Test
  void retriesAFailedCompensationWithCorrectedCode() {
    provider.stubReply("POST /capture", DECLINE).stubReply("DELETE /wrong", DECLINE);
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect(
                  "seat",
                  createRequest("seat")
                      .withCompensation(seat -> EffectRequest.delete("shop", "/wrong")));
              throw new TaskFailedException("sold out");
            });
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);

    deployCode((context, input) -> context.runEffect("seat", createCompensatedRequest("seat")));
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).isEqualTo("sold out");
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void continuesPastACompensationThatCannotBeSent(boolean isRefusedByServer) {
    environment.forceTakeoverAtEveryStep();
    provider.stubReply("POST /capture", DECLINE);
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              context.runEffect(
                  "room",
                  createRequest("room")
                      .withCompensation(
                          room ->
                              isRefusedByServer
                                  ? EffectRequest.delete("unknown", "/")
                                  : EffectRequest.delete("shop", "/{id}")));
              context.sleep("delay", Duration.ofMinutes(30));
              return context.runEffect("capture", createCompensatedRequest("capture"));
            });
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
    assertThat(task.getReason()).contains("room\"", isRefusedByServer ? "\"unknown\"" : "{id}");
    assertThat(listAppliedEffects()).endsWith("POST /room", "DELETE /seat-1");

    deployCode(CompensationTest::bookTrip);
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).endsWith("POST /room", "DELETE /seat-1", "DELETE /room-1");
  }
}
