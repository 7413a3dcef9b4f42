package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.plan.PlanTask;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PlanTaskTest extends EnvironmentFixture {
  private String getLastBody() {
    return provider.getReceivedCalls().getLast().request().getBody().toStringUtf8();
  }

  @ParameterizedTest
  @EnumSource
  void continuesAfterADeclineUnderTheUsersStepNames(Faults faults) {
    injectFaults(faults);
    provider.stubReply("POST /room", DECLINE);
    TestTask task =
        startPlan(
            """
        {"on_decline": "continue", "steps": [
          {"parallel": [
            {"name": "room", "effect": {"provider": "shop", "path": "/room", "body": {}}},
            {"name": "seat", "effect": {"provider": "shop", "path": "/seat", "body": {}}}]},
          {"name": "delay", "sleep_ms": 5000},
          {"name": "confirmation", "signal": "confirmed"},
          {"name": "pay", "effect": {"provider": "shop", "path": "/capture", "body": [19.90,1e3]}}]}
        """);
    task.sendSignal("confirmed", true);

    assertThat(task.awaitResult(PlanTask.Result.class).declinedSteps()).containsExactly("room");
    assertThat(task.getStepNames()).containsExactly("room", "seat", "delay", "confirmation", "pay");
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "POST /capture");
    assertThat(getLastBody()).isEqualTo("[19.90,1e3]");
  }

  @ParameterizedTest
  @EnumSource
  void compensatesWithAValueOfTheReply(Faults faults) {
    injectFaults(faults);
    provider.stubReply("POST /capture", DECLINE);
    TestTask task =
        startPlan(
            """
        {"steps": [
          {"name": "seat", "effect": {"provider": "shop", "path": "/seat"},
           "compensation": {"provider": "shop", "method": "DELETE", "path": "/{id}",
                            "path_values": {"id": {"step": "seat", "pointer": "/id"}}}},
          {"name": "pay", "effect": {"provider": "shop", "path": "/capture"}}]}
        """);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
  }

  @Test
  void sendsTheOriginalBodiesAfterReplays() {
    environment.forceTakeoverAtEveryStep();
    provider.stubReply("POST /capture", DECLINE).stubReply("POST /refund", DECLINE);
    TestTask task =
        startPlan(
            """
        {"steps": [
          {"name": "seat", "compensation": {"provider": "shop", "path": "/refund", "body": [0]},
           "effect": {"provider": "shop", "path": "/seat", "body": ["é"]}},
          {"name": "room", "effect": {"provider": "shop", "path": "/room", "body": 22}},
          {"name": "pay", "effect": {"provider": "shop", "path": "/capture", "body": [3]}}]}
        """);
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);

    provider.stubReply("POST /refund", createReply("refund"));
    task.retry();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(provider.getReceivedCalls())
        .extracting(call -> call.request().getBody().toStringUtf8())
        .containsExactly("[\"é\"]", "22", "[3]", "[0]", "[0]");
  }

  @Test
  void insertsEarlierValuesExactly() {
    environment.forceTakeoverAtEveryStep();
    provider.stubReply(
        "GET /price",
        StubReply.succeedWith(new JsonPayload(ByteString.copyFromUtf8("{\"total\":19.90}"))));
    TestTask task =
        startPlan(
            """
        {"steps": [
          {"name": "price", "query": {"provider": "shop", "path": "/price"}},
          {"name": "card", "signal": "card"},
          {"name": "pay", "effect": {"provider": "shop", "path": "/capture",
            "body": {"note": "${price}", "limit": 1e3},
            "body_values": {"/amount": {"step": "price", "pointer": "/total"},
                            "/card": {"step": "card"}}}}]}
        """);
    task.sendSignal("card", "c\"1");

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPLETED);
    assertThat(getLastBody())
        .isEqualTo("{\"note\":\"${price}\",\"limit\":1e3,\"amount\":19.90,\"card\":\"c\\\"1\"}");
  }

  @Test
  void failsWhenAReferencedValueIsMissing() {
    TestTask task =
        startPlan(
            """
        {"steps": [
          {"name": "seat", "effect": {"provider": "shop", "path": "/seat"}},
          {"name": "pay", "effect": {"provider": "shop", "path": "/{id}",
            "path_values": {"id": {"step": "seat", "pointer": "/absent"}}}}]}
        """);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).contains("\"pay\"", "\"seat\" has no value at \"/absent\"");
  }

  @Test
  void failsAtASignalTimeoutWithoutAnUnawaitedOutcome() {
    environment
        .addProvider("mail", ProviderGuarantee.NONE)
        .stubReply("POST /send", createReply("mail").withLostReply());
    TestTask task =
        startPlan(
            """
        {"on_decline": "continue", "steps": [
          {"name": "mail", "effect": {"provider": "mail", "path": "/send"}, "await_outcome": false},
          {"name": "confirmation", "signal": "confirmed", "timeout_ms": 60000}]}
        """);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).isEqualTo("Step \"confirmation\" timed out");
    assertThat(task.getUnresolvedStepNames()).containsExactly("mail");
  }

  @Test
  void parallelStageWaitsForAllItsStepsAfterADecline() {
    provider.stubReply("POST /capture", DECLINE).stubReply("POST /room", StubReply.refuseWith(429));
    TestTask task =
        startPlan(
            """
        {"steps": [{"parallel": [
          {"name": "pay", "effect": {"provider": "shop", "path": "/capture"}},
          {"name": "room", "effect": {"provider": "shop", "path": "/room"}}]}]}
        """);
    environment.advanceTime(Duration.ofSeconds(10));
    provider.stubReply("POST /room", createReply("room"));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).contains("pay");
    assertThat(listAppliedEffects()).containsExactly("POST /room");
  }

  @Test
  void parallelStageWaitsForItsStartedStepsAfterAMissingReference() {
    environment.forceTakeoverAtEveryStep();
    provider.stubReply("POST /room", StubReply.refuseWith(429));
    TestTask task =
        startPlan(
            """
        {"steps": [
          {"name": "seat", "effect": {"provider": "shop", "path": "/seat"}},
          {"parallel": [
            {"name": "room", "effect": {"provider": "shop", "path": "/room"}},
            {"name": "pay", "effect": {"provider": "shop", "path": "/{id}",
             "path_values": {"id": {"step": "seat", "pointer": "/missing"}}}}]}]}
        """);
    environment.advanceTime(Duration.ofSeconds(10));
    provider.stubReply("POST /room", createReply("room"));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).contains("pay");
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "POST /room");
  }

  @Test
  void continuesPastACompensationWhoseValueIsMissing() {
    provider.stubReply("POST /capture", DECLINE);
    TestTask task =
        startPlan(
            """
        {"steps": [
          {"name": "seat", "effect": {"provider": "shop", "path": "/seat"},
           "compensation": {"provider": "shop", "method": "DELETE", "path": "/seat-1"}},
          {"name": "room", "effect": {"provider": "shop", "path": "/room"},
           "compensation": {"provider": "shop", "method": "DELETE", "path": "/{id}",
                            "path_values": {"id": {"step": "room", "pointer": "/absent"}}}},
          {"name": "pay", "effect": {"provider": "shop", "path": "/capture"}}]}
        """);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
    assertThat(task.getReason()).contains("\"room\" has no value at \"/absent\"");
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "POST /room", "DELETE /seat-1");
  }
}
