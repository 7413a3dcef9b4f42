package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.ProviderReply;
import dev.baton.sdk.TaskDefinition;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class OmittedReplyTest extends EnvironmentFixture {
  @Test
  void compensatesTaskThatAnOmittedReplyHasSuspended() {
    provider.stubReply(
        "POST /room",
        StubReply.succeedWith(new ProviderReply(200, "application/json", ByteString.EMPTY, true)));
    TestTask task = startTask(createBooking(createCompensatedRequest("room")));
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);

    task.cancel();
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "POST /room", "DELETE /seat-1");

    deployCode(
        createBooking(
            EffectRequest.post("shop", "/room", Map.of(), ProviderReply.class)
                .withCompensation(reply -> EffectRequest.delete("shop", "/room-1"))));
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects())
        .containsExactly("POST /seat", "POST /room", "DELETE /seat-1", "DELETE /room-1");
  }

  private static TaskDefinition<String, ?> createBooking(EffectRequest<?> roomRequest) {
    return (context, input) -> {
      context.runEffect("seat", createCompensatedRequest("seat"));
      context.runEffect("room", roomRequest);
      return context.runEffect("capture", createRequest("capture"));
    };
  }
}
