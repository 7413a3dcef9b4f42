package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.VALID_PERMIT;
import static dev.baton.gateway.GatewayFixture.waitUntil;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.SocketException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** After a FIN the kernel retransmits an unacknowledged request. A reset discards it. */
class LateDeliveryTest {
  private static final String HTTP_2 = "http_version: '2'";
  private static final byte[] EMPTY_SETTINGS_FRAME = HexFormat.of().parseHex("000000040000000000");

  @AutoClose final GatewayFixture fixture = new GatewayFixture();

  private final CompletableFuture<Boolean> requestRead = new CompletableFuture<>();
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
  void closesIdleConnectionWithoutReset() throws IOException {
    try (var server = createServer(new byte[0], "HTTP/1.1 204 No Content\r\n\r\n")) {
      fixture.configureProvider(server.getUrl());

      assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);

      assertThat(connectionReset.orTimeout(30, SECONDS).join()).isFalse();
    }
  }

  /** A full pool keeps using a connection that has no PING left to detect its loss. */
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

  /** Writes {@code preface}, reads a request with the body {}, and writes {@code response}. */
  private ScriptedSocketServer createServer(byte[] preface, String response) throws IOException {
    return new ScriptedSocketServer(
        socket -> {
          socket.getOutputStream().write(preface);
          InputStream input = socket.getInputStream();
          for (int next = input.read(); next != '}'; next = input.read()) {
            if (next < 0) {
              return;
            }
          }
          requestRead.complete(true);
          socket.getOutputStream().write(response.getBytes(UTF_8));
          try {
            input.transferTo(OutputStream.nullOutputStream());
            connectionReset.complete(false);
          } catch (SocketException _) {
            connectionReset.complete(true);
          }
        });
  }
}
