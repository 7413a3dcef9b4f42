package dev.baton.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.baton.protocol.ShardHint;
import dev.baton.protocol.TaskHash;
import dev.baton.sdk.failover.FailoverPolicy;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BatonClientTest extends ServerFixture {
  private final List<String> requests = new CopyOnWriteArrayList<>();

  private String startRecordingServer(int statusCode, Supplier<String> replyBody) {
    return startServer(
        request ->
            request
                .body()
                .onSuccess(
                    body -> {
                      requests.add(
                          "%s %s %s %s"
                              .formatted(
                                  request.getHeader("Authorization"),
                                  request.method(),
                                  request.uri(),
                                  body));
                      request.response().setStatusCode(statusCode).end(replyBody.get());
                    }));
  }

  /** For tests that count requests, to which a pause of the JVM would add a hedge. */
  private static BatonClient createClientWithoutHedges(ClusterEndpoint endpoint) {
    // A policy permits no hedge before its start time.
    long startNanos = System.nanoTime() + Duration.ofHours(1).toNanos();
    var policy = new FailoverPolicy(endpoint.getServerUrls().size(), startNanos);
    return new BatonClient(new FailoverHttpClient(endpoint, Duration.ofSeconds(30), policy));
  }

  @Test
  void repeatsTheSameRequestAtTheNextServerAndStaysThere() throws Exception {
    String silentUrl = startServer(request -> {});
    String minorityUrl = startRecordingServer(503, () -> "{\"code\":\"COMMIT_UNKNOWN\"}");
    String healthyUrl = startRecordingServer(201, () -> "{}");

    try (var client =
        createClientWithoutHedges(
            ClusterEndpoint.of(silentUrl, minorityUrl, healthyUrl + "/").withToken("secret"))) {
      client.startTask("trip/é 1", "book", List.of(new BigDecimal("19.90")));
      client.signalTask("trip", "go", "1?", true);
    }

    String start =
        "Bearer secret PUT /v1/tasks/trip%2F%C3%A9%201 {\"type\":\"book\",\"input\":[19.90],\"labels\":{}}";
    assertThat(requests)
        .containsExactly(start, start, "Bearer secret PUT /v1/tasks/trip/signals/go/1%3F true");
  }

  @Test
  void doesNotReportNoQuorumForAServerThatMayHaveSavedTheRequest() {
    String url =
        startRecordingServer(
            503,
            () ->
                "{\"code\":\"%s\"}"
                    .formatted(requests.size() == 1 ? "COMMIT_UNKNOWN" : "NO_QUORUM"));

    try (var client = new BatonClient(ClusterEndpoint.of(url), Duration.ofSeconds(2))) {
      assertThatThrownBy(() -> client.startTask("trip", "book", 1))
          .hasMessageContainingAll(BatonException.UNAVAILABLE, "COMMIT_UNKNOWN")
          .hasMessageNotContaining("NO_QUORUM");
    }
  }

  @Test
  void sendsTheTraceParentOfAStart() throws Exception {
    String traceParent = "00-" + "a1".repeat(16) + "-" + "b2".repeat(8) + "-01";
    String url =
        startServer(
            request -> {
              requests.add(request.getHeader("traceparent"));
              request.response().setStatusCode(201).end("{}");
            });

    try (var client = new BatonClient(ClusterEndpoint.of(url))) {
      client.startTask("trip", "book", 1, StartOptions.DEFAULT.withTraceParent(traceParent));
    }

    assertThat(requests).containsOnly(traceParent);
    assertThatThrownBy(() -> StartOptions.DEFAULT.withTraceParent("00-0-0-01"))
        .hasMessageContaining("traceParent must be");
  }

  @Test
  void sendsTheStartOptions() throws Exception {
    String url = startRecordingServer(201, () -> "{}");

    try (var client = new BatonClient(ClusterEndpoint.of(url))) {
      client.startTask(
          "trip",
          "book",
          1,
          StartOptions.DEFAULT
              .withLabels(Map.of("tier", "gold"))
              .withTypeVersion(2)
              .withTimeout(Duration.ofSeconds(3)));
    }

    assertThat(requests)
        .singleElement()
        .asString()
        .endsWith("\"labels\":{\"tier\":\"gold\"},\"timeout\":\"3s\",\"type_version\":2}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      201 | {"id": "trip"}          | true  | SAVED
      200 | {"id": "trip"}          | false | SAVED
      200 | {"labels_saved": true}  | true  | SAVED
      200 | {"labels_saved": false} | true  | NOT_SAVED
      200 | {"labels_saved": null}  | true  | UNKNOWN
      200 | {"id": "trip"}          | true  | UNKNOWN
      200 | null                    | true  | UNKNOWN
      200 | ''                      | true  | UNKNOWN
      """)
  void reportsWhetherTheLabelsOfAStartAreSaved(
      int statusCode, String replyBody, boolean hasLabels, LabelStatus expectedStatus)
      throws Exception {
    String url = startRecordingServer(statusCode, () -> replyBody);
    var options = StartOptions.DEFAULT.withLabels(hasLabels ? Map.of("tier", "gold") : Map.of());

    try (var client = new BatonClient(ClusterEndpoint.of(url))) {
      assertThat(client.startTaskAndCheckLabels("trip", "book", 1, options))
          .isEqualTo(expectedStatus);
    }
    assertThat(requests).hasSize(1);
  }

  @Test
  void acceptsALateReplyAfterFailingOver() throws Exception {
    var slowRequests = new LinkedBlockingQueue<HttpServerRequest>();
    String slowUrl = startServer(slowRequests::add);
    String silentUrl =
        startServer(request -> slowRequests.element().response().end("{\"state\":\"running\"}"));

    try (var client = createClientWithoutHedges(ClusterEndpoint.of(slowUrl, silentUrl))) {
      assertThat(client.getStatus("trip").state()).isEqualTo("running");
    }
    assertThat(slowRequests).hasSize(1);
  }

  @Test
  void doesNotFailOverWhileAReplyBodyIsArriving() throws Exception {
    String slowUrl = startSlowReplyServer(Duration.ofMillis(3_500));
    String nextUrl = startRecordingServer(200, () -> "{}");

    try (var client = createClientWithoutHedges(ClusterEndpoint.of(slowUrl, nextUrl))) {
      assertThat(client.getStatus("trip").state()).isEqualTo("running");
    }
    assertThat(requests).isEmpty();
  }

  @Test
  void doesNotFailOverWhileAReplyBodyIsArrivingWithinTheRetryTimeout() throws Exception {
    String slowUrl = startSlowReplyServer(Duration.ofSeconds(45));
    String nextUrl = startRecordingServer(200, () -> "{}");

    try (var client =
        new FailoverHttpClient(ClusterEndpoint.of(slowUrl, nextUrl), Duration.ofMinutes(2))) {
      client.sendRequest("GET", "/v1/tasks/trip", ByteString.EMPTY);
    }
    assertThat(requests).isEmpty();
  }

  private String startSlowReplyServer(Duration replyDuration) {
    return startServer(
        request -> {
          HttpServerResponse response = request.response().setChunked(true);
          Vertx vertx = Vertx.currentContext().owner();
          long timerId = vertx.setPeriodic(50, unused -> response.write(" "));
          vertx.setTimer(
              replyDuration.toMillis(),
              unused -> {
                vertx.cancelTimer(timerId);
                response.end("{\"state\":\"running\"}");
              });
        });
  }

  /** FailoverRequestTest covers an upload that lasts until the attempt's timeout. */
  @Test
  void doesNotFailOverWhileARequestBodyIsBeingRead() throws Exception {
    // Checks are at least 1 s apart, so a single deferral of 2.5 s ends before the last one.
    var remainingCheckCount = new AtomicInteger(6);
    var uploads = new LinkedBlockingQueue<HttpServerRequest>();
    String slowUrl =
        startServer(
            request -> {
              if (!request.path().equals("/readyz")) {
                request.pause().endHandler(unused -> request.response().setStatusCode(201).end());
                uploads.add(request);
                return;
              }
              request.response().end();
              if (remainingCheckCount.decrementAndGet() <= 0) {
                uploads.forEach(HttpServerRequest::resume);
              }
            });
    String nextUrl = startRecordingServer(201, () -> "{}");

    try (var client = new BatonClient(ClusterEndpoint.of(slowUrl, nextUrl))) {
      client.startTask("trip", "book", "x".repeat(1_900_000));
    }
    assertThat(requests.size()).as("requests at the next server").isZero();
    assertThat(uploads).hasSize(1);
  }

  @Test
  @Timeout(15) // Less than the 20 s for which a ready server defers the failover.
  void failsOverWithALargeBodyFromSilentAndUnreadyServers() throws Exception {
    String silentUrl = startServer(request -> {});
    String unreadyUrl =
        startServer(
            request -> {
              if (request.path().equals("/readyz")) {
                request.response().setStatusCode(503).end();
              }
            });
    String nextUrl = startRecordingServer(201, () -> "{}");

    try (var client = new BatonClient(ClusterEndpoint.of(silentUrl, unreadyUrl, nextUrl))) {
      client.startTask("trip", "book", "x".repeat(100_000));
    }
    assertThat(requests).filteredOn(request -> request.contains("/v1/tasks")).hasSize(1);
  }

  @Test
  @Timeout(15) // Less than the 20 s for which an arriving body defers the failover.
  void failsOverWhenAReplyBodyStalls() throws Exception {
    String stalledUrl = startServer(request -> request.response().setChunked(true).write("{"));
    String nextUrl = startRecordingServer(200, () -> "{\"state\":\"running\"}");

    try (var client = new BatonClient(ClusterEndpoint.of(stalledUrl, nextUrl))) {
      assertThat(client.getStatus("trip").state()).isEqualTo("running");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {3_600, Long.MAX_VALUE})
  void appliesRetryAfterOnlyToTheServerThatSentIt(long retryAfterSeconds) throws Exception {
    var proxyRequestCount = new AtomicInteger();
    var serverRequestCount = new AtomicInteger();
    String proxyUrl = startUnavailableServer(retryAfterSeconds, proxyRequestCount);
    String serverUrl =
        startServer(
            request ->
                request
                    .response()
                    .setStatusCode(serverRequestCount.incrementAndGet() < 3 ? 503 : 200)
                    .end("{}"));

    try (var client = new BatonClient(ClusterEndpoint.of(proxyUrl, serverUrl))) {
      client.cancelTask("trip");
    }
    assertThat(proxyRequestCount).hasValue(1);
    assertThat(serverRequestCount).hasValue(3);
  }

  @Test
  void repeatsARequestOnlyAfterRetryAfter() throws Exception {
    List<Long> arrivalNanos = new CopyOnWriteArrayList<>();
    String url =
        startServer(
            request -> {
              arrivalNanos.add(System.nanoTime());
              int statusCode = arrivalNanos.size() == 1 ? 429 : 200;
              request.response().setStatusCode(statusCode).putHeader("Retry-After", "1").end("{}");
            });

    try (var client = new BatonClient(ClusterEndpoint.of(url))) {
      client.cancelTask("trip");
    }
    assertThat(arrivalNanos).hasSize(2);
    assertThat(Duration.ofNanos(arrivalNanos.getLast() - arrivalNanos.getFirst()))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void failsWithoutWaitingIfEveryRetryAfterExceedsTheRetryTimeout() {
    var requestCount = new AtomicInteger();
    var endpoint =
        ClusterEndpoint.of(
            startUnavailableServer(3_600, requestCount),
            startUnavailableServer(7_200, requestCount));

    // A wait for the retry timeout would exceed the test's timeout.
    try (var client = new BatonClient(endpoint, Duration.ofMinutes(10))) {
      assertThatThrownBy(() -> client.cancelTask("trip"))
          .hasMessageContaining(BatonException.UNAVAILABLE);
    }
    assertThat(requestCount).hasValue(2);
  }

  private String startUnavailableServer(long retryAfterSeconds, AtomicInteger requestCount) {
    return startServer(
        request -> {
          requestCount.incrementAndGet();
          request
              .response()
              .setStatusCode(503)
              .putHeader("Retry-After", Long.toString(retryAfterSeconds))
              .end();
        });
  }

  @Test
  void doesNotRepeatARefusedRequest() {
    String url =
        startRecordingServer(
            409, () -> "{\"code\":\"TASK_ID_CONFLICT\",\"detail\":\"Another input.\"}");

    try (var client = new BatonClient(ClusterEndpoint.of(url))) {
      assertThatThrownBy(() -> client.startTask("trip", "book", 1))
          .isInstanceOf(BatonException.class)
          .hasMessage("TASK_ID_CONFLICT: Another input.");
    }
    assertThat(requests).hasSize(1);
  }

  @Test
  void namesTheFailureOfEachServerAfterTheRetryTimeout() {
    String url = startRecordingServer(502, () -> "<html>");

    try (var client = new BatonClient(ClusterEndpoint.of(url), Duration.ZERO)) {
      assertThatThrownBy(() -> client.cancelTask("trip"))
          .hasMessageContainingAll(BatonException.UNAVAILABLE, url + "=");
    }
  }

  @Test
  void requestsAStatusWithoutPayloads() throws Exception {
    String url = startRecordingServer(200, () -> "{\"state\":\"running\"}");

    try (var client = new BatonClient(ClusterEndpoint.of(url))) {
      assertThat(client.getStatusWithoutPayloads("trip").state()).isEqualTo("running");
    }
    assertThat(requests).singleElement().asString().contains("/trip?include_payloads=false");
  }

  @Test
  void waitsForTheResult() throws Exception {
    String url =
        startRecordingServer(
            200,
            () ->
                requests.size() < 3
                    ? "{\"state\":\"running\"}"
                    : "{\"state\":\"completed\",\"result\":19.90}");

    try (var client = new BatonClient(ClusterEndpoint.of(url))) {
      assertThatThrownBy(() -> client.awaitResult("trip", BigDecimal.class, Duration.ZERO))
          .isInstanceOf(TimeoutException.class);
      assertThat(client.awaitResult("trip", BigDecimal.class, Duration.ofMinutes(1)))
          .hasToString("19.90");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"failed", "suspended"})
  void reportsWhyATaskHasNotCompleted(String state) {
    String url =
        startRecordingServer(
            200, () -> "{\"id\":\"trip\",\"state\":\"" + state + "\",\"reason\":\"sold out\"}");

    try (var client = new BatonClient(ClusterEndpoint.of(url))) {
      assertThatThrownBy(() -> client.awaitResult("trip", String.class, Duration.ofMinutes(1)))
          .isInstanceOf(TaskNotCompletedException.class)
          .hasMessage("Task \"trip\" is %s: sold out", state);
    }
  }

  @Test
  void leavesAWaitAtAServerThatHasBecomeSilent() throws Exception {
    String silentUrl = startServer(request -> {});
    String healthyUrl = startRecordingServer(200, () -> "{\"state\":\"completed\",\"result\":1}");

    try (var client = new BatonClient(ClusterEndpoint.of(silentUrl, healthyUrl))) {
      assertThat(client.awaitResult("trip", Integer.class, Duration.ofDays(1))).isEqualTo(1);
    }
  }

  @Test
  void pollsAServerThatRefusesToWait() throws Exception {
    String url =
        startServer(
            request -> {
              requests.add(request.uri());
              String state = requests.size() < 4 ? "running" : "completed";
              request
                  .response()
                  .setStatusCode(request.getParam("wait") == null ? 200 : 429)
                  .end("{\"state\":\"" + state + "\",\"result\":1}");
            });

    try (var client = createClientWithoutHedges(ClusterEndpoint.of(url))) {
      assertThat(client.awaitResult("trip", Integer.class, Duration.ofDays(1))).isEqualTo(1);
    }

    assertThat(requests.iterator().next())
        .startsWith("/v1/tasks/trip?include_payloads=false&wait=");
  }

  @ParameterizedTest
  @CsvSource({"true, 2", "false, 0"})
  void followsAHintOnlyToOneOfItsOwnServers(boolean isListed, int expectedCount) throws Exception {
    String taskId = "trip/é+1";
    String holderUrl = startRecordingServer(201, () -> "{}");
    int shard = TaskHash.getShard(TaskHash.computeSlot(taskId), 1000);
    var hint = new ShardHint(URI.create(holderUrl).getAuthority(), shard, 1000);
    String nearestUrl =
        startServer(
            request ->
                request.response().putHeader(ShardHint.HEADER_NAME, hint.formatHeader()).end("{}"));
    var endpoint =
        isListed ? ClusterEndpoint.of(nearestUrl, holderUrl) : ClusterEndpoint.of(nearestUrl);

    try (var client = createClientWithoutHedges(endpoint)) {
      client.startTask(taskId, "book", 1);
      client.signalTask(taskId, "go", true);
      client.getStatusWithoutPayloads(taskId);
      client.startTask("other", "book", 1);
    }

    assertThat(requests).hasSize(expectedCount);
  }

  @Test
  void refusesAnInvalidEndpoint(@TempDir Path directory) throws IOException {
    ClusterEndpoint endpoint = ClusterEndpoint.of("https://127.0.0.1:1");
    Path emptyFile = Files.createFile(directory.resolve("ca.pem"));

    assertThatThrownBy(() -> ClusterEndpoint.of("localhost:7100"))
        .hasMessageContaining("http://HOST:PORT");
    assertThatThrownBy(() -> endpoint.withToken("secret\n")).hasMessageNotContaining("secret");
    assertThatThrownBy(() -> endpoint.withCaFile(emptyFile)).hasMessageContaining("no certificate");
  }
}
