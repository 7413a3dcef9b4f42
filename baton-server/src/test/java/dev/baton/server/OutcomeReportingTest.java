package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.ProviderReply;
import dev.baton.sdk.TaskCancelledException;
import dev.baton.sdk.TaskContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What operators and webhooks read and write on real servers. All tests share one cluster. */
class OutcomeReportingTest {
  private static final List<String> NODE_NAMES = List.of("a1", "b1", "c1");
  private static final Closer resources = Closer.create();

  @TempDir private static Path directory;
  private static InProcessCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    var provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    provider.createContext("/", OutcomeReportingTest::replyWithStatusInPath);
    provider.start();
    resources.register(() -> provider.stop(0));
    String providerUrl = "http://127.0.0.1:" + provider.getAddress().getPort();
    cluster =
        new InProcessCluster(
            directory,
            InProcessCluster.allocateNodes(NODE_NAMES.toArray(String[]::new)),
            URI.create(providerUrl));
    resources.register(cluster::close);

    cluster.startMembers(NODE_NAMES);
    BatonWorker worker =
        BatonWorker.builder(cluster.createEndpoint("a1", "worker"), "a")
            .registerTaskType("call", 1, String[].class, OutcomeReportingTest::callProvider)
            .registerTaskType(
                "late-call", 1, String[].class, OutcomeReportingTest::callProviderAfterCancellation)
            .start();
    resources.register(worker::close);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    resources.close();
  }

  @Test
  void acceptedReplyIsReadableUnlessPayloadsAreExcluded() throws Exception {
    String key = startCall("accepted", "card", 202, "application/json", "accepted");

    assertThat(fetchText("/v1/effects/" + key)).contains("reply-1");
    String path = "/v1/tasks/accepted/events?follow=false&include_payloads=";
    assertThat(fetchText(path + true)).contains("reply-1");
    assertThat(fetchText(path + false)).contains("\"status_code\":202").doesNotContain("reply-1");
  }

  @Test
  void decliningWebhookAfterASuccessIsListedAndCounted() throws Exception {
    String key = startCall("contradicted", "card", 200, "application/json", "completed");

    var response = sendJson("PUT", "/v1/effects/" + key + "/outcome", "{'outcome':'declined'}");

    assertThat(response.statusCode()).isEqualTo(409);
    assertThat(fetchText("/v1/effects?state=conflicted&provider=card"))
        .contains(key, "late_decline", "\"step_name\":\"book\"");
    assertThat(fetchText("/v1/providers")).contains("\"conflicted_count\":1");
    waitForMetricSum("baton_conflicted_effects{provider=\"card\"}", 1);
  }

  @Test
  void effectThatWasDroppedWhenScheduledIsComparedWithNotApplied() throws Exception {
    sendJson("PUT", "/v1/tasks/dropped", "{'type':'late-call','input':['card','/200','text/xml']}");
    waitForValue("dropped", "/steps/0");
    assertThat(sendJson("POST", "/v1/tasks/dropped/cancel", "{}").statusCode()).isEqualTo(202);
    assertThat(waitForValue("dropped", "/steps/1/result/outcome").asText())
        .isEqualTo("not_applied");
    String key = waitForValue("dropped", "/steps/1/effect_key").asText();
    String path = "/v1/effects/" + key;

    assertThat(sendJson("PUT", path + "/outcome", "{'outcome':'not_applied','reason':'r'}").body())
        .contains("\"saved\":true");
    assertThat(sendJson("PUT", path + "/outcome", "{'outcome':'declined'}").body())
        .contains("OUTCOME_CONFLICT", "outcome=not_applied");
    assertThat(fetchText("/v1/effects?state=conflicted")).doesNotContain(key);

    assertThat(resolveEffect(key, "'status_code':200").statusCode()).isEqualTo(409);
    assertThat(fetchText("/v1/effects?state=conflicted")).contains(key, "late_success");
    assertThat(sendJson("POST", path + "/acknowledge", "{'reason':'refunded'}").statusCode())
        .isEqualTo(200);
  }

  @Test
  void alertRulesUseOnlyMetricsThatServersExport() throws Exception {
    String rules = Files.readString(Path.of("../deploy/prometheus/alerts.yaml"));
    List<String> names =
        Pattern.compile("baton_\\w+").matcher(rules).results().map(MatchResult::group).toList();

    assertThat(names)
        .contains(
            "baton_suspended_tasks",
            "baton_compensation_failed_tasks",
            "baton_conflicted_effects",
            "baton_certificate_expiry_timestamp_seconds");
    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(fetchText("/metrics")).contains(names));
  }

  /** {@code arguments} holds the provider, the path and the request's content type. */
  private static String callProvider(TaskContext context, String[] arguments) {
    ProviderReply reply =
        context.runEffect(
            "book",
            EffectRequest.post(arguments[0], arguments[1], 1, ProviderReply.class)
                .withBody(arguments[2], new byte[] {'1'}));
    return reply.contentType() + " " + reply.body().toStringUtf8();
  }

  private static String callProviderAfterCancellation(TaskContext context, String[] arguments) {
    try {
      return context.awaitSignal("confirmation", String.class);
    } catch (TaskCancelledException e) {
      return callProvider(context, arguments);
    }
  }

  private static void replyWithStatusInPath(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = "{\"id\":\"reply-1\"}".getBytes(UTF_8);
      int statusCode = Integer.parseInt(exchange.getRequestURI().getPath().substring(1));
      exchange.sendResponseHeaders(statusCode, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  /** Returns the effect key, once the step has {@code expectedState}. */
  private static String startCall(
      String taskId, String provider, int statusCode, String contentType, String expectedState)
      throws Exception {
    sendJson(
        "PUT",
        "/v1/tasks/" + taskId,
        "{'type':'call','input':['%s','/%d','%s']}".formatted(provider, statusCode, contentType));
    await()
        .atMost(TIMEOUT)
        .until(() -> waitForValue(taskId, "/steps/0/state").asText().equals(expectedState));
    return waitForValue(taskId, "/steps/0/effect_key").asText();
  }

  private static JsonNode waitForValue(String taskId, String pointer) {
    return await()
        .atMost(TIMEOUT)
        .until(() -> getJson("/v1/tasks/" + taskId).at(pointer), value -> !value.isMissingNode());
  }

  private static void waitForMetricSum(String series, long expectedSum) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                readMetric("a1", series) + readMetric("b1", series) + readMetric("c1", series)
                    == expectedSum);
  }

  private static long readMetric(String nodeName, String series) throws Exception {
    return cluster
        .fetchPath(nodeName, "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(series + " "))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(series.length())))
        .sum();
  }

  private static HttpResponse<String> resolveEffect(String key, String fields) {
    return sendJson(
        "PUT", "/v1/effects/" + key + "/outcome", "{'outcome':'succeeded'," + fields + "}");
  }

  /** Repeats the request while a change of leader makes the servers answer 503. */
  private static HttpResponse<String> sendJson(String method, String path, String singleQuoted) {
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () -> cluster.sendRequest("a1", method, path, singleQuoted.replace('\'', '"')),
            response -> response.statusCode() != 503);
  }

  private static String fetchText(String path) {
    return sendJson("GET", path, "").body();
  }

  private static JsonNode getJson(String path) {
    return JsonCodec.ENVELOPE.readTree(ByteString.copyFromUtf8(fetchText(path)));
  }
}
