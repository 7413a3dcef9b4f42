package dev.baton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.baton.protocol.plan.Plan;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.ProviderReply;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.plan.PlanTask;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.SecurityConfig;
import java.net.http.HttpResponse;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The reply to an outcome or a repeated start says what is saved. */
class OutcomeApiTest extends ServerTestBase {
  private static final String START =
      """
      {"type": "plan", "input": {"steps": [{"name": "capture", "effect": {"provider": "card",
        "path": "/", "headers": {"X-Merchant": "m-42"}, "body": {"id": "provider"}}}]}}
      """;
  private static final String LABELED_START =
      "{\"labels\": {\"customer\": \"c1\"}, " + START.substring(1);

  private InProcessCluster cluster;
  private BatonWorker worker;

  @BeforeEach
  void startServersAndWorker() throws Exception {
    cluster = startCluster("a1", "b1", "c1");
    worker =
        BatonWorker.builder(cluster.createEndpoint("a1", "worker"), "a")
            .registerTaskType(Plan.TASK_TYPE, PlanTask.VERSION, JsonPayload.class, new PlanTask())
            .registerTaskType("xml", 1, Integer.class, OutcomeApiTest::sendXml)
            .start();
  }

  @AfterEach
  void stopWorker() {
    worker.close();
  }

  @Test
  void savesXmlOutcomeUnquotedAndRefusesAnotherBody() throws Exception {
    cluster.sendRequest("a1", "PUT", "/v1/tasks/trip", "{\"type\": \"xml\", \"input\": 1}");
    await().atMost(InProcessCluster.TIMEOUT).until(() -> !receivedKeys.isEmpty());

    assertThat(sendOutcome("\"<id>1</id>\"").statusCode()).isEqualTo(200);

    assertThat(sendOutcome("\"<id>1</id>\"").body()).contains("\"saved\":true");
    assertThat(sendOutcome("null").body()).contains("\"saved\":true");
    assertAll(
        () -> assertThat(sendOutcome("\"<id>2</id>\"").statusCode()).isEqualTo(409),
        () ->
            assertThat(cluster.fetchPath("a1", "/v1/tasks/trip").body())
                .contains("\"body\":\"<id>1</id>\",\"body_encoding\":\"text\""));
  }

  @Test
  void reportsWhatIsSavedOfACompletedPlan() throws Exception {
    replyPermits.release();
    cluster.sendRequest("a1", "PUT", "/v1/tasks/trip", START);
    createClient(cluster, "a1", InProcessCluster.TIMEOUT)
        .awaitResult("trip", JsonPayload.class, InProcessCluster.TIMEOUT);
    ClusterConfig config = cluster.getConfig();

    cluster
        .getServer("a1")
        .reloadConfig(
            new ClusterConfig(
                config.clusterName(),
                null,
                config.shardCount(),
                null,
                null,
                null,
                config.nodes(),
                new SecurityConfig(
                    config.security().mode(),
                    config.security().tls(),
                    config.security().tokens().stream()
                        .filter(token -> token.provider() == null)
                        .toList()),
                Map.of(),
                null));

    assertAll(
        () -> assertThat(sendOutcome("{\"id\": \"webhook\"}").body()).contains("\"saved\":false"),
        () ->
            assertThat(cluster.fetchPath("a1", "/v1/effects/" + receivedKeys.element()).body())
                .contains("m-42"),
        () ->
            assertThat(cluster.sendRequest("a1", "PUT", "/v1/tasks/trip", START).statusCode())
                .as("repeated start")
                .isEqualTo(200),
        () ->
            assertThat(cluster.sendRequest("a1", "PUT", "/v1/tasks/trip", LABELED_START).body())
                .contains("\"labels_saved\":false"),
        () ->
            assertThat(cluster.sendRequest("a1", "PUT", "/v1/tasks/other", START).statusCode())
                .as("new start")
                .isEqualTo(400));
  }

  private static Integer sendXml(TaskContext context, Integer input) {
    context.runEffect(
        "book",
        EffectRequest.of("POST", "card", "/", ProviderReply.class)
            .withBody("text/xml", "<a/>".getBytes(UTF_8)));
    return input;
  }

  private HttpResponse<String> sendOutcome(String body) throws Exception {
    return cluster.sendRequest(
        "a1",
        "PUT",
        "/v1/effects/" + receivedKeys.element() + "/outcome",
        "{\"outcome\": \"succeeded\", \"body\": %s}".formatted(body));
  }
}
