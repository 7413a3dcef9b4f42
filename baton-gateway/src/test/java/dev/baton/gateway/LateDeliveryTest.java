package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.VALID_PERMIT;
import static dev.baton.gateway.GatewayFixture.createPost;
import static dev.baton.gateway.GatewayFixture.waitUntil;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.core.port.ProviderCall;
import dev.baton.core.port.SendPermit;
import dev.baton.testsupport.ExpectedFailure;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** After a FIN the kernel retransmits an unacknowledged request. A reset discards it. */
class LateDeliveryTest {
  private static final String HTTP_2 = "http_version: '2'";
  private static final String NO_CONTENT_RESPONSE = "HTTP/1.1 204 No Content\r\n\r\n";
  private static final byte[] EMPTY_SETTINGS_FRAME = HexFormat.of().parseHex("000000040000000000");
  private static final byte[] WINDOW_UPDATE_FRAME =
      HexFormat.of().parseHex("00000408000000000000000400");

  /** HEADERS with END_STREAM for stream 3, with the literal ":status: 204". */
  private static final byte[] NO_CONTENT_FRAME =
      HexFormat.of().parseHex("0000050105000000030803323034");

  enum CloseCause {
    IDLE_TIMEOUT,
    SHUTDOWN,
    SHUTDOWN_AFTER_RELOAD
  }

  @AutoClose final GatewayFixture fixture = new GatewayFixture();

  private final CompletableFuture<Boolean> requestRead = new CompletableFuture<>();
  private final CompletableFuture<Boolean> secondRequestRead = new CompletableFuture<>();
  private final CompletableFuture<Boolean> connectionReset = new CompletableFuture<>();

  /** Like the end of the process, the event loop's shutdown only closes the file descriptor. */
  @Test
  void resetsConnectionWithOpenCallWhenTheGatewayEnds() throws IOException {
    try (var server = createServer(new byte[0], "")) {
      fixture.configureProvider(server.getUrl());
      var _ = fixture.startCall("/holds", VALID_PERMIT);
      waitUntil(requestRead::isDone);

      fixture.close();

      assertThat(connectionReset.orTimeout(30, SECONDS).join()).isTrue();
    }
  }

  @Test
  void resetsHttp2ConnectionWithTimedOutCall() throws IOException {
    try (var server = createServer(EMPTY_SETTINGS_FRAME, "")) {
      fixture.configureProvider(server.getUrl(), HTTP_2, "request_timeout: 0.2s");

      assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_UNKNOWN);

      assertThat(connectionReset.orTimeout(30, SECONDS).join()).isTrue();
    }
  }

  @Test
  void resetsHttp2ConnectionWithTimedOutCallAfterLargeSuccess() throws IOException {
    var response = new String(NO_CONTENT_FRAME, UTF_8);
    try (var server = createServer(EMPTY_SETTINGS_FRAME, response)) {
      fixture.configureProvider(server.getUrl(), HTTP_2, "request_timeout: 4s");
      assertThat(fixture.sendCall(createPost("/holds", " ".repeat(9_000) + "{}")).getStatus())
          .isEqualTo(ATTEMPT_STATUS_SUCCEEDED);

      assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_UNKNOWN);

      assertThat(connectionReset.orTimeout(30, SECONDS).join()).isTrue();
    }
  }

  /** The provider has read the timed-out call, and may still be reading the later one. */
  @Test
  void closesHttp2ConnectionWithoutResetIfACallAfterTheTimedOutOneWasAnswered() throws IOException {
    try (var provider = new StubProvider();
        var proxy = createProxy(provider)) {
      provider.setHandler(
          arrival -> {
            if (arrival.request().path().endsWith("/holds")) {
              arrival.sendReply(200, "{}");
            }
          });
      fixture.configureProvider(
          proxy.getUrl(), HTTP_2, "request_timeout: 5s", "max_connections_per_server: 1");
      var unanswered = fixture.startCall("/unanswered", VALID_PERMIT);
      waitUntil(() -> provider.arrivals.size() == 1);
      assertThat(fixture.sendCall(createPost("/holds", " ".repeat(9_000) + "{}")).getStatus())
          .isEqualTo(ATTEMPT_STATUS_SUCCEEDED);

      assertThat(unanswered.join().getReason()).isEqualTo("request_timeout");

      assertThat(connectionReset.orTimeout(30, SECONDS).join()).isFalse();
    }
  }

  @Test
  void closesIdleConnectionWithoutReset() throws IOException {
    try (var server = createServer(new byte[0], NO_CONTENT_RESPONSE)) {
      fixture.configureProvider(server.getUrl());

      assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);

      assertThat(connectionReset.orTimeout(30, SECONDS).join()).isFalse();
    }
  }

  @Test
  void closesAnsweredConnectionWithoutResetWhenTheGatewayEnds() throws IOException {
    try (var server = createServer(new byte[0], NO_CONTENT_RESPONSE)) {
      fixture.configureProvider(server.getUrl(), "idle_timeout: 10m");
      assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);

      fixture.close();

      assertThat(connectionReset.orTimeout(30, SECONDS).join()).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"2, true", "8193, false"})
  void resetsConnectionWithOpenCallOnlyIfEarlierSuccessWasSmall(int bodyBytes, boolean isReset)
      throws IOException {
    assertThat(closeGatewayWithOpenCallAfterSuccess(bodyBytes)).isEqualTo(isReset);
  }

  @Test
  @ExpectedFailure("K46")
  void resetsConnectionWithOpenCallAfterLargeSuccess() throws IOException {
    assertThat(closeGatewayWithOpenCallAfterSuccess(8193)).isTrue();
  }

  /** Returns whether the connection was reset. */
  private boolean closeGatewayWithOpenCallAfterSuccess(int bodyBytes) throws IOException {
    try (var server = createServer(new byte[0], NO_CONTENT_RESPONSE)) {
      fixture.configureProvider(server.getUrl(), "idle_timeout: 10m");
      assertThat(
              fixture.sendCall(createPost("/holds", " ".repeat(bodyBytes - 2) + "{}")).getStatus())
          .isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
      var _ = fixture.startCall("/holds", VALID_PERMIT);
      waitUntil(secondRequestRead::isDone);

      fixture.close();

      return connectionReset.orTimeout(30, SECONDS).join();
    }
  }

  @Test
  void endsRetransmissionBeforeRequestTimeout() {
    try (var provider = new StubProvider();
        var relay = new LossyRelay(provider.getPort())) {
      fixture.configureProvider(relay.getUrl(), "request_timeout: 10m", "idle_timeout: 10m");
      fixture.sendCall("/before");

      relay.setPacketLoss(true);
      assertThat(fixture.sendCall("/lost"))
          .isEqualTo(AttemptResults.createResult(ATTEMPT_STATUS_UNKNOWN, "connection_lost"));
      relay.setPacketLoss(false);

      fixture.sendCall("/after");
      assertThat(provider.arrivals)
          .extracting(arrival -> arrival.request().path())
          .containsExactly("/before", "/after");
    }
  }

  /** A full receive buffer keeps the request's end in the gateway's socket, as packet loss does. */
  @Test
  @ExpectedFailure("K46")
  void discardsUnacknowledgedRequestWhenItsPermitIsRevoked() throws IOException {
    var decision = new AtomicReference<>(SendPermit.Decision.SEND);
    var mayRead = new CompletableFuture<Boolean>();
    var isDelivered = new CompletableFuture<Boolean>();
    ScriptedSocketServer.Script script =
        socket -> {
          InputStream input = socket.getInputStream();
          if (!skipThrough(input, '{')) {
            return;
          }
          requestRead.complete(true);
          mayRead.join();
          try {
            isDelivered.complete(skipThrough(input, '}'));
          } catch (SocketException _) {
            isDelivered.complete(false);
          }
        };
    try (var server = new ScriptedSocketServer(createSmallBufferListener(), script)) {
      fixture.configureProvider(server.getUrl(), "request_timeout: 10m");
      var request = createPost("/holds", "{" + " ".repeat(12_000) + "}").build();
      var call =
          fixture.startCall(new ProviderCall(request, GatewayFixture.KEY, 1, ""), decision::get);
      waitUntil(requestRead::isDone);

      decision.set(SendPermit.Decision.DROP);
      var _ = call.thenApply(_ -> true).completeOnTimeout(false, 500, MILLISECONDS).join();
      mayRead.complete(true);

      waitUntil(isDelivered::isDone);
      assertThat(isDelivered).isCompletedWithValue(false);
    }
  }

  /** The request exceeds the provider's receive buffer, so its end is in the gateway's socket. */
  @Test
  void deliversRestOfRequestAfterEarlySuccessAndHalfClose() throws IOException {
    int bodyBytes = 12_000;
    var mayRead = new CompletableFuture<Boolean>();
    var receivedBytes = new CompletableFuture<Integer>();
    ScriptedSocketServer.Script script =
        socket -> {
          InputStream input = socket.getInputStream();
          if (!skipThrough(input, '{')) {
            return;
          }
          socket.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n{}".getBytes(UTF_8));
          socket.shutdownOutput();
          mayRead.join();
          try {
            receivedBytes.complete(1 + input.readAllBytes().length);
          } catch (SocketException e) {
            receivedBytes.completeExceptionally(e);
          }
        };
    try (var server = new ScriptedSocketServer(createSmallBufferListener(), script)) {
      fixture.configureProvider(server.getUrl());

      var result = fixture.sendCall(createPost("/holds", "{" + " ".repeat(bodyBytes - 2) + "}"));
      fixture.close();
      mayRead.complete(true);

      // The outcome is unknown if the kernel had not accepted the whole request before the reply.
      if (result.getStatus() == ATTEMPT_STATUS_SUCCEEDED) {
        assertThat(receivedBytes.orTimeout(30, SECONDS).join()).isEqualTo(bodyBytes);
      } else {
        assertThat(result.getReason()).isEqualTo("request_truncated");
      }
    }
  }

  /** A closed socket would answer the WINDOW_UPDATE with a reset, and discard the request's end. */
  @ParameterizedTest
  @EnumSource
  void deliversRestOfHttp2RequestIfTheProviderWritesAfterTheClose(CloseCause cause)
      throws IOException {
    var isDelivered = new CompletableFuture<Boolean>();
    ScriptedSocketServer.Script script =
        socket -> {
          InputStream input = socket.getInputStream();
          socket.getOutputStream().write(EMPTY_SETTINGS_FRAME);
          if (!skipThrough(input, '{')) {
            return;
          }
          socket.getOutputStream().write(NO_CONTENT_FRAME);
          Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
          try {
            socket.getOutputStream().write(WINDOW_UPDATE_FRAME);
            isDelivered.complete(new String(input.readAllBytes(), UTF_8).contains("  }"));
          } catch (SocketException _) {
            isDelivered.complete(false);
          }
        };
    try (var server = new ScriptedSocketServer(createSmallBufferListener(), script)) {
      fixture.configureProvider(
          server.getUrl(),
          HTTP_2,
          cause == CloseCause.IDLE_TIMEOUT ? "idle_timeout: 0.3s" : "idle_timeout: 10m");

      var result = fixture.sendCall(createPost("/holds", "{" + " ".repeat(12_000) + "}"));
      if (cause == CloseCause.SHUTDOWN_AFTER_RELOAD) {
        fixture.configureProvider(server.getUrl());
      }
      if (cause != CloseCause.IDLE_TIMEOUT) {
        fixture.close();
      }

      assertThat(result.getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
      assertThat(isDelivered.orTimeout(30, SECONDS).join()).isTrue();
    }
  }

  @Test
  void replacesHalfClosedHttp2ConnectionThatTheProviderLeavesOpen() throws IOException {
    var testEnd = new CompletableFuture<Boolean>();
    ScriptedSocketServer.Script script =
        socket -> {
          socket.getOutputStream().write(EMPTY_SETTINGS_FRAME);
          if (skipThrough(socket.getInputStream(), '}')) {
            socket.getOutputStream().write(NO_CONTENT_FRAME);
            socket.getInputStream().readAllBytes();
            requestRead.complete(true);
            testEnd.join();
          }
        };
    try (var server = new ScriptedSocketServer(script)) {
      fixture.configureProvider(
          server.getUrl(), HTTP_2, "request_timeout: 10m", "max_connections_per_server: 1");
      var request = createPost("/holds", " ".repeat(9_000) + "{}");
      assertThat(fixture.sendCall(request).getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
      waitUntil(requestRead::isDone);

      assertThat(fixture.sendCall(request).getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
    } finally {
      testEnd.complete(true);
    }
  }

  /** Its abandoned streams would otherwise reach the server's limit. */
  @Test
  void retiresHttp2ConnectionThatIsSilentForTheRequestTimeout() {
    try (var provider = new StubProvider()) {
      fixture.configureProvider(
          provider.getUrl(), HTTP_2, "request_timeout: 1s", "max_connections_per_server: 1");
      provider.setHandler(_ -> {});

      waitUntil(
          () -> {
            var _ = fixture.startCall("/holds", VALID_PERMIT);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            return provider.countConnections() > 1;
          });

      var firstConnection = provider.arrivals.getFirst().request().connection();
      assertThat(provider.arrivals)
          .filteredOn(arrival -> arrival.request().connection().equals(firstConnection))
          .as("requests before the retirement; the server's stream limit is 100")
          .hasSizeLessThan(100);
    }
  }

  private ScriptedSocketServer createProxy(StubProvider provider) throws IOException {
    return new ScriptedSocketServer(
        client -> {
          try (var upstream = new Socket(InetAddress.ofLiteral("127.0.0.1"), provider.getPort())) {
            ScriptedSocketServer.runScript(
                upstream, _ -> upstream.getInputStream().transferTo(client.getOutputStream()));
            client.getInputStream().transferTo(upstream.getOutputStream());
            connectionReset.complete(false);
          } catch (SocketException _) {
            connectionReset.complete(true);
          }
        });
  }

  private static ServerSocket createSmallBufferListener() throws IOException {
    var listener = new ServerSocket();
    listener.setReceiveBufferSize(1024);
    listener.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
    return listener;
  }

  /** Returns false if {@code input} ends before {@code delimiter}. */
  private static boolean skipThrough(InputStream input, char delimiter) throws IOException {
    int next = input.read();
    while (next >= 0 && next != delimiter) {
      next = input.read();
    }
    return next >= 0;
  }

  /** Writes {@code preface}, reads a request with the body {}, and writes {@code response}. */
  private ScriptedSocketServer createServer(byte[] preface, String response) throws IOException {
    return new ScriptedSocketServer(
        socket -> {
          socket.getOutputStream().write(preface);
          InputStream input = socket.getInputStream();
          if (!skipThrough(input, '}')) {
            return;
          }
          requestRead.complete(true);
          socket.getOutputStream().write(response.getBytes(UTF_8));
          try {
            while (skipThrough(input, '}')) {
              secondRequestRead.complete(true);
            }
            connectionReset.complete(false);
          } catch (SocketException _) {
            connectionReset.complete(true);
          }
        });
  }
}
