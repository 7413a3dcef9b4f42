package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.VALID_PERMIT;
import static dev.baton.gateway.GatewayFixture.createPost;
import static dev.baton.gateway.GatewayFixture.waitUntil;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.core.port.ProviderCall;
import dev.baton.core.port.SendPermit;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Header;
import io.netty.handler.codec.http2.Http2Error;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionFailureTest {
  private static final String HTTP_2 = "http_version: '2'";

  @AutoClose final GatewayFixture fixture = new GatewayFixture();
  @AutoClose final StubProvider provider = new StubProvider();

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      '';                                                          UNKNOWN
      not http||;                                                  UNKNOWN
      HTTP/1.1 200 OK|Content-Le;                                  UNKNOWN
      HTTP/1.1 100 Continue||;                                     UNKNOWN
      HTTP/1.1 103 Hints||HTTP/1.1 402 No|Content-Length: 2||{};   DECLINED
      HTTP/1.0 200 OK||{};                                         SUCCEEDED
      HTTP/1.1 200 OK|Transfer-Encoding: chunked||1|{|1|}|0||;     SUCCEEDED
      """)
  void classifiesHttp1BytesFollowedByClose(String response, String expectedStatus)
      throws IOException {
    var arrivalCount = new AtomicInteger();
    try (var server = createHttp1Server(response, arrivalCount)) {
      fixture.configureProvider(server.getUrl());

      AttemptResult result = fixture.sendCall("/holds");

      assertThat(result.getStatus().name()).isEqualTo("ATTEMPT_STATUS_" + expectedStatus);
      assertThat(result.getResponse().getBody().toStringUtf8())
          .isEqualTo(expectedStatus.equals("UNKNOWN") ? "" : "{}");
      assertThat(arrivalCount).hasValue(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.1 200 OK|Content-Length: 10||{",
        "HTTP/1.1 200 OK|Transfer-Encoding: chunked||2|{}|",
        "HTTP/1.1 200 OK|Content-Type: application/json||{\"status\": \"decl",
        "HTTP/1.1 200 OK||{}{",
        "HTTP/1.1 200 OK||19",
        "HTTP/1.1 200 OK||<reply><status>decl",
        "HTTP/1.1 200 OK||status=decl",
        "HTTP/1.1 200 OK||"
      })
  void leavesReplyUnknownUnlessItIsProvablyComplete(String response) throws IOException {
    try (var server = createHttp1Server(response, new AtomicInteger())) {
      fixture.configureProvider(server.getUrl());

      AttemptResult result = fixture.sendCall("/holds");

      assertThat(result.getStatus()).isEqualTo(ATTEMPT_STATUS_UNKNOWN);
      assertThat(result.getReason()).isEqualTo("response_truncated");
      assertThat(result.getResponse().getStatusCode()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.0 200 OK||[1]|",
        "HTTP/1.0 200 OK||<?xml version='1.0'?><a:reply><ok/></a:reply>",
        "HTTP/1.0 204 No Content||"
      })
  void acceptsCompleteReplyWithoutLength(String response) throws IOException {
    try (var server = createHttp1Server(response, new AtomicInteger())) {
      fixture.configureProvider(server.getUrl());

      assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
    }
  }

  @Test
  void leavesHttp2ReplyBelowContentLengthUnknown() {
    fixture.configureProvider(provider.getUrl(), HTTP_2);
    provider.setHandler(
        arrival -> {
          var response = arrival.addReplyHeader("content-length", "10").request().response();
          response.write("{").onComplete(_ -> response.end());
        });

    assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_UNKNOWN);
  }

  @Test
  void checksPermitOnlyAfterWaitingForConnection() {
    fixture.configureProvider(provider.getUrl(), "max_connections_per_server: 1");
    provider.setHandler(_ -> {});
    var first = fixture.startCall("/first", VALID_PERMIT);
    waitUntil(() -> provider.arrivals.size() == 1);
    var decision = new AtomicReference<>(SendPermit.Decision.SEND);
    var queued = fixture.startCall("/queued", decision::get);
    waitUntil(() -> !fixture.canReserve());

    decision.set(SendPermit.Decision.DROP);
    provider.arrivals.getFirst().sendReply(200, "{}");

    assertThat(first.join().getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
    assertThat(queued.join().getStatus()).isEqualTo(ATTEMPT_STATUS_NOT_SENT);
    assertThat(provider.arrivals).hasSize(1);
  }

  @Test
  void readsReplyThatArrivedDuringPauseBeforeEnforcingTimeout() {
    fixture.configureProvider(provider.getUrl(), "request_timeout: 2s");
    provider.setHandler(_ -> {});
    var answeredDuringPause = fixture.startCall("/first", VALID_PERMIT);
    waitUntil(() -> provider.arrivals.size() == 1);
    // The callback runs on the gateway's thread, so blocking it acts like a process pause.
    var pause =
        fixture
            .startCall("/second", VALID_PERMIT)
            .thenRun(
                () -> {
                  provider.arrivals.getFirst().sendReply(200, "{}");
                  Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2_100));
                });
    waitUntil(() -> provider.arrivals.size() == 2);

    provider.arrivals.getLast().sendReply(200, "{}");
    pause.join();

    assertThat(answeredDuringPause.join().getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
  }

  @Test
  void reusesHttp1Connection() {
    fixture.configureProvider(provider.getUrl(), "idle_timeout: 60s");

    fixture.sendCall("/first");
    fixture.sendCall("/second");

    assertThat(provider.countConnections()).isEqualTo(1);
  }

  /** The provider has processed the request, as a Node.js server does after session.goaway(). */
  @ParameterizedTest
  @CsvSource({
    "REFUSED_STREAM, '', stream_refused",
    "REFUSED_STREAM, 'deduplication: {retention: 1h}', stream_refused",
    "CANCEL, '', stream_reset",
    "NO_ERROR, '', stream_reset"
  })
  void leavesResetStreamUnknown(Http2Error error, String setting, String expectedReason) {
    fixture.configureProvider(provider.getUrl(), HTTP_2, setting);
    provider.setHandler(arrival -> arrival.request().response().reset(error.code()));

    assertThat(fixture.sendCall("/holds"))
        .isEqualTo(AttemptResults.createResult(ATTEMPT_STATUS_UNKNOWN, expectedReason));
    assertThat(provider.arrivals).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"NO_ERROR", "INTERNAL_ERROR"})
  void leavesStreamAboveGoAwayUnknown(Http2Error error) {
    fixture.configureProvider(provider.getUrl(), HTTP_2);
    provider.setHandler(arrival -> arrival.request().connection().goAway(error.code(), 0));

    assertThat(fixture.sendCall("/holds"))
        .isEqualTo(AttemptResults.createResult(ATTEMPT_STATUS_UNKNOWN, "stream_refused"));
    assertThat(provider.arrivals).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.1", "2"})
  void replacesConnectionAfterMaxRequests(String httpVersion) {
    fixture.configureProvider(
        provider.getUrl(),
        "http_version: '" + httpVersion + "'",
        "idle_timeout: 10m",
        "max_connections_per_server: 1",
        "max_requests_per_connection: 3");

    for (int index = 0; index < 7; index++) {
      assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
    }

    assertThat(provider.countConnections()).isEqualTo(3);
  }

  @Test
  void replacesOnlyHttp2ConnectionWhileItsLastCallIsOpen() {
    fixture.configureProvider(
        provider.getUrl(),
        HTTP_2,
        "request_timeout: 10m",
        "max_connections_per_server: 1",
        "max_requests_per_connection: 1");
    var slowCallCount = new AtomicInteger();
    provider.setHandler(
        arrival -> {
          if (arrival.request().path().equals("/slow")) {
            slowCallCount.incrementAndGet();
          } else {
            arrival.request().response().end();
          }
        });
    var slow = fixture.startCall("/slow", VALID_PERMIT);
    waitUntil(() -> slowCallCount.get() == 1);

    assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
    assertThat(slow).isNotDone();
  }

  @Test
  void detectsSilentHttp2ConnectionBeforeRequestTimeout() throws IOException {
    var droppedPort = new AtomicInteger();
    try (var proxy =
        new ScriptedSocketServer(
            client -> forwardBytes(client, port -> port == droppedPort.get()))) {
      fixture.configureProvider(proxy.getUrl(), HTTP_2, "request_timeout: 10m");
      provider.setHandler(
          arrival -> {
            if (arrival.request().path().equals("/lost")) {
              droppedPort.set(arrival.request().remoteAddress().port());
            }
          });
      var lost = fixture.startCall("/lost", VALID_PERMIT);
      waitUntil(() -> droppedPort.get() != 0);
      // After 1 s of silence the connection takes no further call.
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1_500));
      var slow = fixture.startCall("/slow", VALID_PERMIT);

      assertThat(lost.join())
          .isEqualTo(AttemptResults.createResult(ATTEMPT_STATUS_UNKNOWN, "connection_lost"));
      waitUntil(() -> provider.arrivals.size() == 2);
      provider.arrivals.getLast().sendReply(200, "{}");
      assertThat(slow.join().getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
    }
  }

  @Test
  void probesIdleProviderWithoutRequest() {
    fixture.configureProvider(provider.getUrl());
    Set<String> names = Set.of(GatewayFixture.PROVIDER, "unconfigured");

    waitUntil(
        () -> {
          fixture.gateway.probeProviders(names);
          return !fixture.gateway.getRespondingProviders().isEmpty();
        });
    provider.close();
    waitUntil(
        () -> {
          fixture.gateway.probeProviders(names);
          return !fixture.gateway.getUnreachableProviders().isEmpty();
        });

    assertThat(provider.arrivals).isEmpty();
  }

  @Test
  void reportsSilentProviderButNotSlowProviderAsUnreachable() throws IOException {
    var isSilent = new AtomicBoolean();
    try (var proxy =
        new ScriptedSocketServer(client -> forwardBytes(client, _ -> isSilent.get()))) {
      fixture.configureProvider(
          proxy.getUrl(), HTTP_2, "request_timeout: 10m", "connect_timeout: 10m");
      provider.setHandler(_ -> {});
      var slow = fixture.startCall("/slow", VALID_PERMIT);
      waitUntil(() -> provider.arrivals.size() == 1);
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
      assertThat(fixture.gateway.getUnreachableProviders()).isEmpty();

      waitUntil(() -> !fixture.gateway.getRespondingProviders().isEmpty());
      isSilent.set(true);

      waitUntil(() -> !fixture.gateway.getUnreachableProviders().isEmpty());
      assertThat(fixture.gateway.getRespondingProviders()).isEmpty();
      assertThat(fixture.canReserve()).isFalse();
      assertThat(slow).isNotDone();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'deduplication: {retention: 1h}', ATTEMPT_STATUS_UNKNOWN",
    "'deduplication: {retention: 1h, methods: [PUT]}', ATTEMPT_STATUS_SUCCEEDED",
    "'', ATTEMPT_STATUS_SUCCEEDED"
  })
  void abandonsOpenCallsAfterConnectTimeoutOnlyWithDeduplication(
      String setting, AttemptStatus expectedStatus) throws IOException {
    var forwardingGate = new Semaphore(1);
    IntPredicate awaitGate =
        _ -> {
          forwardingGate.acquireUninterruptibly();
          forwardingGate.release();
          return false;
        };
    try (var proxy = new ScriptedSocketServer(client -> forwardBytes(client, awaitGate))) {
      // Loads the HTTP/2 classes, which can take longer than the short timeout.
      fixture.configureProvider(proxy.getUrl(), HTTP_2);
      fixture.sendCall("/warm-up");
      fixture.configureProvider(proxy.getUrl(), HTTP_2, "connect_timeout: 1.5s", setting);
      provider.setHandler(
          arrival -> {
            forwardingGate.acquireUninterruptibly();
            arrival.sendReply(200, "{}");
          });

      var call = fixture.startCall("/holds", VALID_PERMIT);
      waitUntil(() -> !fixture.gateway.getUnreachableProviders().isEmpty());
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
      forwardingGate.release();

      assertThat(call.join().getStatus()).isEqualTo(expectedStatus);
      waitUntil(fixture::canReserve);
    }
  }

  @ParameterizedTest
  @CsvSource({"429, NOT_APPLIED", "422, DECLINED", "400, UNKNOWN", "402, UNKNOWN"})
  void keepsOutcomeOfTruncatedRefusalUnlessBodyIsNeededOrStored(
      int statusCode, String expectedStatus) throws IOException {
    String response = "HTTP/1.1 %d No|Content-Length: 10||{".formatted(statusCode);
    try (var server = createHttp1Server(response, new AtomicInteger())) {
      fixture.configureProvider(
          server.getUrl(),
          "deduplication: {retention: 1h, stored_status_codes: [402]}",
          "response_rules: [{when: {status_codes: [400], body_contains: exists}, outcome: accepted}]");

      assertThat(fixture.sendCall("/holds").getStatus().name())
          .isEqualTo("ATTEMPT_STATUS_" + expectedStatus);
    }
  }

  @ParameterizedTest
  @CsvSource({"POST, 1", "DELETE, 2"})
  void limitsCallsThatCannotBeResentOnOneHttp2Connection(String method, int expectedCount) {
    var options = new HttpServerOptions();
    options.getInitialSettings().setMaxConcurrentStreams(1_000);
    try (var server = new StubProvider(options)) {
      server.setHandler(_ -> {});
      fixture.configureProvider(
          server.getUrl(),
          HTTP_2,
          "deduplication: {retention: 1h}",
          "max_connections_per_server: 2");
      var call = new ProviderCall(createPost("/holds", "").setMethod(method).build(), "key", 1, "");

      for (int index = 0; index < 200; index++) {
        var _ = fixture.startCall(call, VALID_PERMIT);
      }

      waitUntil(() -> server.arrivals.size() == 200);
      assertThat(server.countConnections()).isEqualTo(expectedCount);
    }
  }

  @Test
  void reportsHeadersOverHttp2LimitAsNotSent() {
    var options = new HttpServerOptions();
    options.getInitialSettings().setMaxHeaderListSize(4_096);
    try (var server = new StubProvider(options)) {
      fixture.configureProvider(server.getUrl(), HTTP_2);
      var header = Header.newBuilder().setName("X-Note").setValue("x".repeat(5_000));

      assertThat(fixture.sendCall(createPost("/large", "{}").addHeaders(header)))
          .isEqualTo(AttemptResults.createResult(ATTEMPT_STATUS_NOT_SENT, "headers_too_large"));
      assertThat(fixture.sendCall("/small").getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
      assertThat(server.arrivals).hasSize(1);
    }
  }

  /** Discards what the provider sends to a port for which {@code isDropped} holds. */
  private void forwardBytes(Socket client, IntPredicate isDropped) throws IOException {
    try (var upstream = new Socket(InetAddress.ofLiteral("127.0.0.1"), provider.getPort())) {
      ScriptedSocketServer.runScript(
          upstream, _ -> client.getInputStream().transferTo(upstream.getOutputStream()));
      InputStream input = upstream.getInputStream();
      byte[] buffer = new byte[4_096];
      for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
        if (!isDropped.test(upstream.getLocalPort())) {
          client.getOutputStream().write(buffer, 0, length);
        }
      }
    }
  }

  /**
   * Reads a request with the body {}, then writes {@code response} with CRLF for each vertical bar.
   */
  private static ScriptedSocketServer createHttp1Server(String response, AtomicInteger arrivalCount)
      throws IOException {
    return new ScriptedSocketServer(
        socket -> {
          InputStream input = socket.getInputStream();
          for (int next = input.read(); next != '}'; next = input.read()) {
            if (next < 0) {
              return;
            }
          }
          arrivalCount.incrementAndGet();
          socket.getOutputStream().write(response.replace("|", "\r\n").getBytes(UTF_8));
        });
  }
}
