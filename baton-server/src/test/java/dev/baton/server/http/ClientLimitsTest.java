package dev.baton.server.http;

import static dev.baton.server.http.ApiFixture.assertProblem;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.baton.protocol.EffectKeys;
import dev.baton.protocol.StepId;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import dev.baton.server.security.TestCredentials;
import io.vertx.core.json.JsonObject;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Slow, oversized and foreign clients, on raw sockets. */
@Timeout(60)
class ClientLimitsTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);
  private static final String SIGNAL_HEAD =
      "PUT /v1/tasks/trip/signals/a HTTP/1.1\r\nHost: localhost\r\n";
  private static final String HEALTH_REQUEST = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n";

  private final List<Socket> sockets = new ArrayList<>();
  @TempDir Path directory;
  @AutoClose private ApiFixture api;

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void refusesAnOversizedBodyBeforeItIsComplete() throws Exception {
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);

    Socket declared =
        openSocket(SIGNAL_HEAD + "Expect: 100-continue\r\nContent-Length: 9999999999\r\n\r\n");
    Socket chunked =
        openSocket(
            SIGNAL_HEAD + "Transfer-Encoding: chunked\r\n\r\nfffffff\r\n" + " ".repeat(3 << 20));

    assertThat(readStatusLine(declared)).contains("413");
    assertThat(readStatusLine(chunked)).contains("413");
    assertThat(readStatusLine(openSocket(SIGNAL_HEAD + "Content-Length: x\r\n\r\n")))
        .contains("400");
  }

  @Test
  void requestsTheBodyBeforeItSwitchesProtocols() throws Exception {
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);

    Socket socket =
        openSocket(
            SIGNAL_HEAD
                + "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABk\r\n"
                + "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n");

    assertThat(readStatusLine(socket)).contains("100");
    socket.getOutputStream().write("{}".getBytes(UTF_8));
    assertThat(readStatusLine(socket)).contains("201");
  }

  @Test
  void keepsTheProtocolWhileALargeBodyArrives() throws Exception {
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);

    Socket socket =
        openSocket(
            SIGNAL_HEAD
                + "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABk\r\n"
                + "Content-Length: 100002\r\n\r\n");
    socket.getOutputStream().write(("\"" + "x".repeat(100_000) + "\"").getBytes(UTF_8));

    assertThat(readStatusLine(socket)).contains("201");
  }

  @Test
  void timesOutAnIncompleteBody() throws Exception {
    api =
        new ApiFixture(
            directory, Mode.INSECURE, new HttpLimits(9, 9, 1 << 20, SHORT_TIMEOUT, LONG_TIMEOUT));

    assertThat(readStatusLine(openSocket(SIGNAL_HEAD + "Content-Length: 2\r\n\r\n1")))
        .contains("408");
    assertThat(api.cluster.commands).isEmpty();
  }

  @Test
  void closesAConnectionThatSendsItsHeadByteByByte() throws Exception {
    api =
        new ApiFixture(
            directory, Mode.SECURE, new HttpLimits(9, 9, 1 << 20, LONG_TIMEOUT, SHORT_TIMEOUT));
    var factory = TestCredentials.createClientContext(directory).getSocketFactory();

    try (Socket socket = factory.createSocket("127.0.0.1", api.port)) {
      socket.getOutputStream().write("GET /".getBytes(UTF_8));
      await()
          .atMost(WAIT_TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> socket.getOutputStream().write('a'))
                      .isInstanceOf(IOException.class));
    }
  }

  @Test
  void boundsBufferedBodiesAndReleasesThemOnDisconnect() throws Exception {
    api =
        new ApiFixture(
            directory, Mode.INSECURE, new HttpLimits(9, 9, 1 << 20, LONG_TIMEOUT, LONG_TIMEOUT));
    String largeValue = '"' + "x".repeat(700_000) + '"';

    assertProblem(sendSignal(largeValue + " ".repeat(200_000)), 429, "OVERLOADED", "786432");
    assertThat(api.meterRegistry.counter("baton.http.errors", "code", "OVERLOADED").count())
        .isOne();
    openSocket(SIGNAL_HEAD + "Content-Length: 2000000\r\n\r\n" + largeValue).close();

    for (int repetition = 0; repetition < 3; repetition++) {
      await().atMost(WAIT_TIMEOUT).until(() -> sendSignal(largeValue).statusCode() == 201);
    }
  }

  @Test
  void confirmsASavedBulkResolutionWhoseReplyExceedsTheBudget() throws Exception {
    api =
        new ApiFixture(
            directory, Mode.INSECURE, new HttpLimits(9, 9, 16 << 10, LONG_TIMEOUT, LONG_TIMEOUT));
    List<String> keys =
        IntStream.range(0, 500)
            .mapToObj(
                index ->
                    EffectKeys.deriveKey("test", StepId.getDefaultInstance(), index, "capture"))
            .toList();
    var body = JsonObject.of("effect_keys", keys, "outcome", "declined", "reason", "report");

    var response = api.sendRequest("POST", "/v1/effects/outcomes", body.encode());

    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.body()).hasSizeGreaterThan(16 << 10);
    assertThat(api.cluster.commands).hasSameSizeAs(keys);
    assertThat(api.cluster.queries).hasSize(1);
  }

  @Test
  void releasesAReplyThatTheClientDoesNotRead() throws Exception {
    api =
        new ApiFixture(
            directory,
            Mode.INSECURE,
            new HttpLimits(9, 9, 32 << 20, Duration.ofSeconds(3), LONG_TIMEOUT));
    api.cluster.task = Samples.createTask("trip", ByteString.copyFrom(new byte[16 << 20]));
    String request = "GET /v1/tasks/trip/history HTTP/1.1\r\nHost: localhost\r\n\r\n";
    Socket stalled = openSocket(request);
    assertThat(readStatusLine(stalled)).contains("200");

    await()
        .pollInterval(SHORT_TIMEOUT)
        .atMost(WAIT_TIMEOUT)
        .until(() -> readStatusLine(openSocket(request)).contains("200"));

    assertThat(stalled.getInputStream().readAllBytes().length).isLessThan(15 << 20);
  }

  @Test
  void evictsTheLeastRecentlyUsedConnectionAtTheLimit() throws Exception {
    api =
        new ApiFixture(
            directory, Mode.INSECURE, new HttpLimits(2, 9, 1 << 20, LONG_TIMEOUT, LONG_TIMEOUT));

    for (int index = 0; index < 3; index++) {
      assertThat(readStatusLine(openSocket(HEALTH_REQUEST))).contains("200");
    }

    assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void countsConnectionsBeforeTheirTlsHandshakeEnds() throws Exception {
    api =
        new ApiFixture(
            directory, Mode.SECURE, new HttpLimits(2, 9, 1 << 20, LONG_TIMEOUT, LONG_TIMEOUT));

    for (int index = 0; index < 3; index++) {
      openSocket("").setSoTimeout((int) SHORT_TIMEOUT.toMillis());
    }

    await()
        .atMost(WAIT_TIMEOUT)
        .until(() -> sockets.stream().anyMatch(ClientLimitsTest::isClosedByServer));
  }

  @Test
  void boundsEventStreams() throws Exception {
    api =
        new ApiFixture(
            directory, Mode.INSECURE, new HttpLimits(999, 1, 1 << 20, LONG_TIMEOUT, LONG_TIMEOUT));
    String request = "GET /v1/tasks/trip/events HTTP/1.1\r\nHost: localhost\r\n\r\n";

    assertThat(readStatusLine(openSocket(request))).contains("200");
    assertThat(readStatusLine(openSocket(request))).contains("429");

    sockets.getFirst().close();
    await().atMost(WAIT_TIMEOUT).until(() -> readStatusLine(openSocket(request)).contains("200"));
  }

  @Test
  void boundsWaitsAndReleasesThoseOfClosedConnections() throws Exception {
    api =
        new ApiFixture(
            directory, Mode.INSECURE, new HttpLimits(3, 1, 1 << 20, LONG_TIMEOUT, LONG_TIMEOUT));
    String request =
        "GET /v1/tasks/trip?wait=%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";

    openSocket(request.formatted("60s"));
    await().atMost(WAIT_TIMEOUT).until(() -> !api.cluster.queries.isEmpty());
    assertThat(readStatusLine(openSocket(request.formatted("1ms")))).contains("429");

    sockets.getFirst().close();
    await()
        .atMost(WAIT_TIMEOUT)
        .until(() -> readStatusLine(openSocket(request.formatted("1ms"))).contains("200"));
    assertThat(readStatusLine(openSocket(request.formatted("61s")))).contains("400");
    assertThat(readStatusLine(openSocket(request.formatted("soon")))).contains("400");
  }

  @Test
  void keepsAWorkerSessionUntilItsTokenIsRevoked() throws Exception {
    api =
        new ApiFixture(
            directory,
            Mode.SECURE,
            new HttpLimits(1, 9, 1 << 20, LONG_TIMEOUT, Duration.ofSeconds(3)));
    WebSocket session =
        api.client
            .newWebSocketBuilder()
            .header("Authorization", "Bearer " + api.readToken("worker"))
            .buildAsync(
                URI.create("wss://127.0.0.1:" + api.port + "/v1/worker"),
                new WebSocket.Listener() {})
            .join();
    api.getJson("/healthz");
    await().atMost(WAIT_TIMEOUT).during(Duration.ofSeconds(4)).until(() -> trySendMessage(session));

    api.reloadWithoutToken("worker");

    await().atMost(WAIT_TIMEOUT).until(() -> !trySendMessage(session));
  }

  @ParameterizedTest
  @CsvSource({
    "localhost:7100, http://localhost:7100, 202",
    "[::1]:7100, http://[::1]:7100, 202",
    "localhost:7100, http://localhost:3000, 403",
    "localhost:7100, null, 403",
    "localhost:7100, http://other.example, 403",
    "other.example:7100, http://other.example:7100, 403"
  })
  void insecureClusterRefusesPagesOfOtherOrigins(String host, String origin, String statusCode)
      throws Exception {
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);

    Socket socket =
        openSocket(
            "POST /v1/tasks/trip/cancel HTTP/1.1\r\nHost: %s\r\nOrigin: %s\r\n\r\n"
                .formatted(host, origin));

    assertThat(readStatusLine(socket)).contains(statusCode);
    assertThat(api.cluster.commands).hasSize(statusCode.equals("202") ? 1 : 0);
  }

  private HttpResponse<String> sendSignal(String value) throws Exception {
    return api.sendRequest("PUT", "/v1/tasks/trip/signals/a", value);
  }

  private Socket openSocket(String request) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), api.port);
    sockets.add(socket);
    socket.setSoTimeout((int) WAIT_TIMEOUT.toMillis());
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private static boolean isClosedByServer(Socket socket) {
    try {
      return socket.getInputStream().read() == -1;
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }

  private static boolean trySendMessage(WebSocket session) {
    return session.sendText("ping", true).handle((_, failure) -> failure == null).join();
  }

  private static String readStatusLine(Socket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
  }
}
