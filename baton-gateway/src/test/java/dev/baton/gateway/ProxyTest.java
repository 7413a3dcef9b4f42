package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.waitUntil;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.port.SendPermit;
import dev.baton.protocol.AttemptResult;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The providers' host is known only to the proxy, which connects every tunnel to a stub. */
class ProxyTest {
  private static final String HOST = "provider.invalid";
  private static final String ESTABLISHED = "HTTP/1.1 200 Connection established\r\n\r\n";
  private static final AttemptResult NOT_SENT =
      AttemptResults.createResult(ATTEMPT_STATUS_NOT_SENT, "connect_failed");

  @AutoClose final GatewayFixture fixture = new GatewayFixture();
  @AutoClose private StubProvider provider = new StubProvider();
  @AutoClose private ScriptedSocketServer proxy;
  private final List<String> tunnelRequests = new CopyOnWriteArrayList<>();
  private final AtomicInteger permitCheckCount = new AtomicInteger();

  @ParameterizedTest
  @CsvSource({"http, 1.1, 80", "http, 2, 80", "https, 1.1, 443", "https, 2, 443"})
  void tunnelsEveryProtocol(String scheme, String version, int port, @TempDir Path directory)
      throws Exception {
    String tlsSetting = "";
    if (scheme.equals("https")) {
      var certificate = TestCertificate.generateCertificate(directory, "server", "dns:" + HOST);
      provider.close();
      provider =
          new StubProvider(
              new HttpServerOptions()
                  .setSsl(true)
                  .setUseAlpn(true)
                  .setKeyCertOptions(
                      new PemKeyCertOptions()
                          .setCertPath(certificate.certificateFile().toString())
                          .setKeyPath(certificate.keyFile().toString())));
      tlsSetting = certificate.formatTlsSetting(certificate);
    }
    startProxy(this::relayBytes, scheme, "http_version: '" + version + "'", tlsSetting);

    assertThat(sendCall().join().getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);

    assertThat(tunnelRequests.getFirst())
        .startsWith("CONNECT " + HOST + ":" + port + " HTTP/1.1")
        .contains("Basic dXNlcjpzZWNyZXQ=");
    assertThat(provider.arrivals).hasSize(1);
    assertThat(provider.arrivals.getFirst().request().getHeader("Proxy-Authorization")).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.1 407 Proxy Authentication Required\r\nContent-Length: 0\r\n\r\n",
        "HTTP/1.1 502 Bad Gateway\r\nContent-Length: 2\r\n\r\n{}",
        "not HTTP\r\n\r\n",
        ""
      })
  void refusedTunnelIsNotSent(String reply) throws IOException {
    startProxy(socket -> socket.getOutputStream().write(reply.getBytes(UTF_8)), "http");

    assertThat(sendCall().join()).isEqualTo(NOT_SENT);
    assertThat(permitCheckCount).hasValue(0);
  }

  @Test
  void silentProxyIsNotSent() throws IOException {
    startProxy(socket -> socket.getInputStream().readAllBytes(), "http", "connect_timeout: 0.3s");

    assertThat(sendCall().join()).isEqualTo(NOT_SENT);
    assertThat(permitCheckCount).hasValue(0);
  }

  @Test
  void permitThatIsRevokedWhileTheTunnelOpensSendsNothing() throws IOException {
    var revocation = new CompletableFuture<Void>();
    startProxy(
        socket -> {
          revocation.join();
          relayBytes(socket);
        },
        "http");
    var result =
        fixture.startCall(
            "/holds",
            () -> revocation.isDone() ? SendPermit.Decision.DROP : SendPermit.Decision.SEND);

    waitUntil(() -> !tunnelRequests.isEmpty());
    revocation.complete(null);

    assertThat(result.join().getStatus()).isEqualTo(ATTEMPT_STATUS_NOT_SENT);
    assertThat(provider.arrivals).isEmpty();
  }

  @Test
  void http2SettingsThatArriveWithTheProxyReplyAreRead() throws IOException {
    String emptySettingsFrame = "\0\0\0\4\0\0\0\0\0";
    startProxy(
        socket -> {
          socket.getOutputStream().write((ESTABLISHED + emptySettingsFrame).getBytes(UTF_8));
          socket.getInputStream().readAllBytes();
        },
        "http",
        "http_version: '2'");

    var _ = sendCall();

    waitUntil(() -> permitCheckCount.get() == 1);
  }

  @Test
  void tunnelThatClosesAfterTheWriteIsUnknown() throws IOException {
    startProxy(
        socket -> {
          socket.getOutputStream().write(ESTABLISHED.getBytes(UTF_8));
          readHead(socket);
        },
        "http");

    assertThat(sendCall().join().getStatus()).isEqualTo(ATTEMPT_STATUS_UNKNOWN);
    assertThat(permitCheckCount).hasValue(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "url: 'https://proxy.invalid:3128' | must be http://HOST:PORT",
        "url: 'http://proxy.invalid' | must be http://HOST:PORT",
        "url: 'http://a:b@proxy.invalid:3128' | must not contain credentials",
        "url: 'http://proxy.invalid:3128', username: a | must be set together"
      })
  void refusesInvalidSettings(String settings, String expectedMessage) {
    assertThatThrownBy(
            () ->
                GatewayFixture.parseConfig(
                    "base_url: http://" + HOST + "\nproxy: {" + settings + "}"))
        .hasMessageContaining(expectedMessage);
  }

  private void startProxy(ScriptedSocketServer.Script script, String scheme, String... settings)
      throws IOException {
    proxy =
        new ScriptedSocketServer(
            socket -> {
              tunnelRequests.add(readHead(socket));
              script.serveConnection(socket);
            });
    fixture.configureProvider(
        scheme + "://" + HOST,
        "proxy: {url: '%s', username: user, password: secret}".formatted(proxy.getUrl()),
        String.join("\n", settings));
  }

  private CompletableFuture<AttemptResult> sendCall() {
    return fixture.startCall(
        "/holds",
        () -> {
          permitCheckCount.incrementAndGet();
          return SendPermit.Decision.SEND;
        });
  }

  private void relayBytes(Socket client) throws IOException {
    try (var upstream = new Socket(InetAddress.ofLiteral("127.0.0.1"), provider.getPort())) {
      client.getOutputStream().write(ESTABLISHED.getBytes(UTF_8));
      ScriptedSocketServer.runScript(
          upstream, source -> source.getInputStream().transferTo(client.getOutputStream()));
      client.getInputStream().transferTo(upstream.getOutputStream());
    }
  }

  private static String readHead(Socket socket) throws IOException {
    var head = new StringBuilder();
    while (!head.toString().endsWith("\r\n\r\n")) {
      int value = socket.getInputStream().read();
      if (value < 0) {
        throw new IOException("The connection closed within the request head");
      }
      head.append((char) value);
    }
    return head.toString();
  }
}
