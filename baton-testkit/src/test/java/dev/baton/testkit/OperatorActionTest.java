package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.EffectNotAppliedException;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.TaskFailedException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What task code sees of a resend, a release and a success after "not applied". */
final class OperatorActionTest extends EnvironmentFixture {
  private final StubProvider card = environment.addProvider("card", ProviderGuarantee.NONE);

  @Test
  void completesBookingWhoseLostCaptureIsResent() {
    TestTask task = startBookingWithLostCapture();
    card.stubReply("POST /capture", createReply("capture"));

    task.resendEffect("capture");

    assertThat(task.awaitResult(Resource.class)).isEqualTo(new Resource("capture-1"));
    assertThat(card.getReceivedCalls()).hasSize(2).containsOnly(card.getReceivedCalls().getFirst());
  }

  @Test
  void compensatesAfterDataLossOnceReleased() {
    TestTask task = startBookingWithLostCapture();
    task.surviveDataLoss();

    task.release();
    task.resolveEffect("capture", StubReply.loseRequest());

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(provider.getReceivedCalls())
        .extracting(StubCall::getRequestLine)
        .containsExactly("POST /seat", "DELETE /seat-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void compensatesLateSuccessOfAFailedTaskOnce(boolean hasSeat) {
    card.stubReply("POST /capture", succeedLate("capture"))
        .stubReply("DELETE /capture-1", createReply("refund"));
    TestTask task =
        startTask(
            (context, input) -> {
              if (hasSeat) {
                context.runEffect("seat", createCompensatedRequest("seat"));
              }
              return context.runEffect("capture", createCapture());
            });
    environment.forceTakeoverAtEveryStep();
    declareNotApplied(task, "capture");
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    String reason = task.getReason();

    environment.advanceTime(Duration.ofHours(2));

    assertThat(task.getState()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).isEqualTo(reason);
    assertThat(card.getReceivedCalls())
        .extracting(StubCall::getRequestLine)
        .containsExactly("POST /capture", "DELETE /capture-1");
    assertThat(provider.getReceivedCalls()).hasSize(hasSeat ? 2 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void compensatesLateSuccessOfACancelledTaskUnlessItIsAcknowledged(boolean isAcknowledged) {
    card.stubReply("POST /capture", succeedLate("capture"))
        .stubReply("DELETE /capture-1", createReply("refund"));
    TestTask task =
        startTask(
            (context, input) -> {
              try {
                context.runEffect("capture", createCapture());
              } catch (EffectNotAppliedException e) {
                context.sleep("wait", Duration.ofDays(1));
              }
              return null;
            });
    declareNotApplied(task, "capture");
    environment.advanceTime(Duration.ofHours(2));
    assertThat(card.getReceivedCalls()).hasSize(1);

    if (isAcknowledged) {
      task.acknowledgeConflict("capture");
    }
    task.cancel();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects())
        .isEqualTo(
            isAcknowledged
                ? List.of("POST /capture")
                : List.of("POST /capture", "DELETE /capture-1"));
  }

  @Test
  void repeatsNoCompensationThatHasSucceededLate() {
    card.stubReply("POST /capture", createReply("capture"))
        .stubReply("DELETE /capture-1", succeedLate("refund"));
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("capture", createCapture());
              throw new TaskFailedException("No ticket");
            });
    declareNotApplied(task, "compensate:capture");
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
    environment.advanceTime(Duration.ofHours(2));

    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(card.getReceivedCalls()).hasSize(2);
  }

  private static StubReply succeedLate(String name) {
    return StubReply.acceptWith(Map.of()).withWebhook(Duration.ofMinutes(30), createReply(name));
  }

  private static EffectRequest<Resource> createCapture() {
    return EffectRequest.post("card", "/capture", Map.of(), Resource.class)
        .withCompensation(capture -> EffectRequest.delete("card", "/{id}", capture.id()));
  }

  private void declareNotApplied(TestTask task, String stepName) {
    environment.advanceTime(Duration.ofSeconds(5));
    task.resolveEffect(stepName, StubReply.loseRequest());
  }

  private TestTask startBookingWithLostCapture() {
    card.stubReply("POST /capture", StubReply.loseRequest());
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              return context.runEffect("capture", createCapture());
            });
    environment.advanceTime(Duration.ofSeconds(1));
    assertThat(task.getUnresolvedStepNames()).containsExactly("capture");
    return task;
  }
}
