package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.TaskContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What needs an operator shows in the metrics of the alert rules until the operator has acted. */
class OperatorAlertTest extends ServerTestBase {
  private static final Path ALERT_RULES = Path.of("../deploy/prometheus/alerts.yaml");
  private static final List<String> NODE_NAMES = List.of("a1", "b1", "c1");
  private static final String TASK_PATH = "/v1/tasks/trip";
  private static final String REASON = "{\"reason\": \"test\"}";

  private InProcessCluster cluster;
  private BatonWorker worker;

  @BeforeEach
  void startServersAndWorker() throws Exception {
    cluster = startCluster(NODE_NAMES.toArray(String[]::new));
    worker =
        BatonWorker.builder(cluster.createEndpoint("a1", "worker"), "a")
            .registerTaskType("long-path", 1, Integer.class, OperatorAlertTest::sendLongPath)
            .registerTaskType(
                "defect",
                1,
                String.class,
                (context, passport) -> {
                  throw new IllegalStateException("Passport " + passport);
                })
            .start();
  }

  @AfterEach
  void stopWorker() {
    worker.close();
  }

  @Test
  void reportsAndCompensatesATaskThatIsSuspendedByALongPath() throws Exception {
    replyPermits.release();
    createClient(cluster, "a1", TIMEOUT).startTask("trip", "long-path", 1);
    waitForSample("baton_suspended_tasks 1.0");
    waitForText(TASK_PATH, "over the limit of 6144");

    replyStatusCode = 402;
    replyPermits.release();
    submitRequest("POST", TASK_PATH + "/cancel", REASON, 202);
    submitRequest("POST", TASK_PATH + "/retry", REASON, 202);
    waitForSample("baton_compensation_failed_tasks 1.0");

    replyStatusCode = 200;
    replyPermits.release();
    submitRequest("POST", TASK_PATH + "/retry", REASON, 202);
    waitForText(TASK_PATH, "\"state\":\"cancelled\"");
    assertThat(receivedKeys).hasSize(3);
    assertThat(fetchMetrics()).contains(listAlertMetricNames());
  }

  @Test
  void reportsAndListsATaskWhoseTypeHasNoWorker() throws Exception {
    createClient(cluster, "a1", TIMEOUT).startTask("trip", "retired", 1);

    waitForSample("baton_tasks_without_worker 1.0");
    waitForText("/v1/tasks?without_worker=true", "\"id\":\"trip\"");
  }

  @Test
  void showsTheReleaseOfEachServerAndWorker() {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              JsonNode status =
                  JsonCodec.ENVELOPE.readTree(
                      ByteString.copyFromUtf8(cluster.fetchPath("b1", "/v1/cluster").body()));
              assertThat(status.path("nodes"))
                  .hasSameSizeAs(NODE_NAMES)
                  .map(node -> node.path("version").asText())
                  .containsOnly(FormatVersions.RELEASE);
              assertThat(status.path("workers"))
                  .map(entry -> entry.path("version").asText())
                  .containsOnly(FormatVersions.RELEASE);
            });
  }

  @Test
  void showsTheExceptionOfASuspendedTaskOnlyWithPayloads() throws Exception {
    createClient(cluster, "a1", TIMEOUT).startTask("trip", "defect", "X1234567");

    waitForText(TASK_PATH, "\"exception\":\"java.lang.IllegalStateException: Passport X1234567");
    assertThat(createClient(cluster, "a1", TIMEOUT).getStatusWithoutPayloads("trip").toString())
        .contains("IllegalStateException")
        .doesNotContain("X1234567");
  }

  @Test
  void reportsAConflictUntilAnAcknowledgementNamesIt() throws Exception {
    replyStatusCode = 500;
    replyPermits.release();
    createClient(cluster, "a1", TIMEOUT).startTask("trip", TASK_TYPE, 1);
    await().atMost(TIMEOUT).until(() -> !receivedKeys.isEmpty());
    String effectPath = "/v1/effects/" + receivedKeys.element();
    submitRequest("PUT", effectPath + "/outcome", "{\"outcome\": \"not_applied\"}", 200);
    submitRequest("PUT", effectPath + "/outcome", "{\"outcome\": \"succeeded\"}", 409);
    String acknowledgement = "{\"conflict\": \"%s\", \"reason\": \"test\"}";
    String path = effectPath + "/acknowledge";

    submitRequest("POST", path, acknowledgement.formatted("late_acceptance"), 409);

    waitForText(effectPath, "\"conflict\":\"late_success\"");
    waitForSample("baton_conflicted_effects{provider=\"card\"} 1.0");
    submitRequest("POST", path, acknowledgement.formatted("late_success"), 200);
    waitForText("/v1/effects?state=conflicted", "\"effects\":[]");
  }

  private static Integer sendLongPath(TaskContext context, Integer amount) {
    context.runEffect(
        "capture",
        EffectRequest.post("card", "/captures", amount, Integer.class)
            .withCompensation(
                reply -> EffectRequest.post("card", "/refunds", reply, Integer.class)));
    return context.runEffect(
        "receipt", EffectRequest.post("card", "/" + "a".repeat(7_000), amount, Integer.class));
  }

  private static List<String> listAlertMetricNames() throws Exception {
    return Pattern.compile("baton_\\w+")
        .matcher(Files.readString(ALERT_RULES))
        .results()
        .map(MatchResult::group)
        .toList();
  }

  /** Repeats the request only while the reply is 429 or 503, as during a change of leader. */
  private void submitRequest(String method, String path, String body, int expectedStatusCode) {
    String requestId = UUID.randomUUID().toString();
    var response =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> cluster.sendRequest("a1", method, path, body, "Baton-Request-Id", requestId),
                reply -> reply.statusCode() != 429 && reply.statusCode() != 503);
    assertThat(response.statusCode()).as("%s", response.body()).isEqualTo(expectedStatusCode);
  }

  private String fetchMetrics() throws Exception {
    var metrics = new StringBuilder();
    for (String nodeName : NODE_NAMES) {
      metrics.append(cluster.fetchPath(nodeName, "/metrics").body());
    }
    return metrics.toString();
  }

  private void waitForSample(String sample) {
    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(fetchMetrics()).contains(sample));
  }

  private void waitForText(String path, String text) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(cluster.fetchPath("a1", path).body()).contains(text));
  }
}
