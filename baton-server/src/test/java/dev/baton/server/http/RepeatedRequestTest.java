package dev.baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.StepId;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskState;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RepeatedRequestTest {
  @AutoClose private ApiFixture api;

  @BeforeEach
  void startApi(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/providers/card/resume",
        "/v1/tasks/trip/retry",
        "/v1/effects/" + Samples.CAPTURE_KEY + "/acknowledge"
      })
  void derivesRequestIdFromTheHeader(String path) throws Exception {
    assertThat(sendWithRequestId(path, "first"))
        .isEqualTo(sendWithRequestId(path, "first"))
        .isNotEqualTo(sendWithRequestId(path, "second"));
  }

  @Test
  void derivesRequestIdOfABulkRetryFromTheHeader() throws Exception {
    String path = "/v1/bulk/retry";
    String body = "{\"filter\":{\"type\":\"plan\"},\"dry_run\":false,\"reason\":\"test\"}";

    assertThat(sendWithRequestId(path, body, "first"))
        .isEqualTo(sendWithRequestId(path, body, "first"))
        .isNotEqualTo(sendWithRequestId(path, body, "second"));
  }

  @Test
  void keepsRequestIdOfAResetWhenTheHistoryHasGrown() throws Exception {
    String path = "/v1/tasks/trip/reset";
    String body = "{\"step\":\"approve\",\"reason\":\"test\"}";
    api.cluster.task = ConsoleSamples.createWaitingTask("trip", TaskState.TASK_STATE_SUSPENDED);
    long requestId = sendWithRequestId(path, body, "first");

    TaskSnapshot.Builder task = api.cluster.task.toBuilder();
    task.addEventsBuilder().setSequence(6).getSignalReceivedBuilder().setName("late");
    api.cluster.task = task.build();

    assertThat(sendWithRequestId(path, body, "first"))
        .isEqualTo(requestId)
        .isNotEqualTo(sendWithRequestId(path, body, "second"));
    assertThat(api.cluster.commands)
        .extracting(command -> command.getRetryTask().getReset().getEventCount())
        .containsExactly(6, 7, 7);
  }

  @Test
  void reportsUnknownCommitOfABulkResolutionAsNull() throws Exception {
    api.cluster.commandCode = ResultCode.RESULT_CODE_COMMIT_UNKNOWN;
    String body =
        "{\"effect_keys\":[\"%s\"],\"outcome\":\"declined\",\"reason\":\"report\"}"
            .formatted(Samples.CAPTURE_KEY);

    assertThat(api.sendRequest("POST", "/v1/effects/outcomes", body).body())
        .contains("\"saved\":null");
  }

  @Test
  void showsNoStepOfALaterTaskWithTheIdOfAnEffectsTask() throws Exception {
    TaskSnapshot.Builder laterTask = api.cluster.task.toBuilder();
    laterTask.getSummaryBuilder().setInstance(2);
    api.cluster.task = laterTask.build();

    ApiFixture.assertProblem(
        api.sendRequest("GET", "/v1/effects/" + Samples.CAPTURE_KEY, ""),
        404,
        "TASK_NOT_FOUND",
        "retention");
  }

  @Test
  void showsConflictOfAnExpiredTask() throws Exception {
    api.cluster.expiredConflict =
        EffectSummary.newBuilder()
            .setEffectKey(Samples.CAPTURE_KEY)
            .setProvider("card")
            .setStep(StepId.newBuilder().setTaskId("expired-trip"))
            .setSavedOutcome(Outcome.OUTCOME_NOT_APPLIED)
            .setReason("late_success")
            .build();

    var response = api.sendRequest("GET", "/v1/effects/" + Samples.CAPTURE_KEY, "");

    assertThat(response.statusCode()).as("%s", response.body()).isEqualTo(200);
    assertThat(response.body())
        .contains(
            "expired-trip", "not_applied", "late_success", "\"conflicted\":true", "\"events\":[]");
  }

  private long sendWithRequestId(String path, String header) throws Exception {
    return sendWithRequestId(path, "{\"reason\":\"test\"}", header);
  }

  private long sendWithRequestId(String path, String body, String header) throws Exception {
    api.sendRequest("POST", path, body, "Baton-Request-Id", header);
    return api.cluster.commands.getLast().getRequestId();
  }
}
