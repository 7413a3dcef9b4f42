package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.ProviderReply;
import dev.baton.sdk.TaskDefinition;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class OmittedReplyTest extends EnvironmentFixture {
  private static final StubReply ABRIDGED_REPLY =
      StubReply.succeedWith(
          new ProviderReply(
              200,
              "application/json",
              ByteString.copyFromUtf8("{\"voucher\":\"baton:omitted\",\"id\":\"room-1\"}"),
              true));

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

  @Test
  void codeThatReadsNoOmittedValueContinuesAndCompensates() {
    provider.stubReply("POST /room", ABRIDGED_REPLY).stubReply("POST /capture", DECLINE);

    TestTask task = startTask(createBooking(createCompensatedRequest("room")));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects())
        .containsExactly("POST /seat", "POST /room", "DELETE /room-1", "DELETE /seat-1");
  }

  @Test
  void codeThatReadsAnOmittedValueIsSuspendedAndCanBeCancelled() {
    record Room(String id, String voucher) {}
    provider.stubReply("POST /room", ABRIDGED_REPLY);
    TestTask task =
        startTask(
            createBooking(
                EffectRequest.post("shop", "/room", Map.of(), Room.class)
                    .withCompensation(room -> EffectRequest.delete("shop", "/{id}", room.id()))));
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains("Room", "was omitted");

    task.cancel();
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects())
        .containsExactly("POST /seat", "POST /room", "DELETE /room-1", "DELETE /seat-1");
  }

  @Test
  void planReadsTheSmallValuesOfALargeReplyAndSendsNoMarker() {
    provider.stubReply("POST /room", ABRIDGED_REPLY);

    TestTask task =
        startPlan(
            """
            {"steps": [
              {"name": "room", "effect": {"provider": "shop", "path": "/room", "body": {}},
               "compensation": {"provider": "shop", "method": "DELETE", "path": "/{id}",
                                "path_values": {"id": {"step": "room", "pointer": "/id"}}}},
              {"name": "seat", "effect": {"provider": "shop", "path": "/{voucher}", "body": {},
                                "path_values": {"voucher": {"step": "room", "pointer": "/voucher"}}}}]}""");

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).contains("/voucher", "was omitted");
    assertThat(listAppliedEffects()).containsExactly("POST /room", "DELETE /room-1");
  }

  private static TaskDefinition<String, ?> createBooking(EffectRequest<?> roomRequest) {
    return (context, input) -> {
      context.runEffect("seat", createCompensatedRequest("seat"));
      context.runEffect("room", roomRequest);
      return context.runEffect("capture", createRequest("capture"));
    };
  }
}
