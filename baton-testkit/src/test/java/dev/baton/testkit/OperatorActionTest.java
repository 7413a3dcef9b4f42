package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.EffectRequest;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What task code sees of a resend and a release. */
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

  private TestTask startBookingWithLostCapture() {
    card.stubReply("POST /capture", StubReply.loseRequest());
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              return context.runEffect(
                  "capture",
                  EffectRequest.post("card", "/capture", Map.of(), Resource.class)
                      .withCompensation(
                          capture -> EffectRequest.delete("card", "/{id}", capture.id())));
            });
    environment.advanceTime(Duration.ofSeconds(1));
    assertThat(task.getUnresolvedStepNames()).containsExactly("capture");
    return task;
  }
}
