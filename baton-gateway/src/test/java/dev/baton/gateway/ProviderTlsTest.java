package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.PROVIDER;
import static dev.baton.gateway.GatewayFixture.waitUntil;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.testsupport.ExpectedFailure;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProviderTlsTest {
  private static TestCertificate server;
  private static TestCertificate client;

  @AutoClose final GatewayFixture fixture = new GatewayFixture();

  @BeforeAll
  static void generateCertificates(@TempDir Path directory) throws Exception {
    server = TestCertificate.generateCertificate(directory, "server", "ip:127.0.0.1");
    client = TestCertificate.generateCertificate(directory, "client", "dns:client.test");
  }

  @ParameterizedTest
  @CsvSource({"true, h2", "false, http/1.1"})
  void negotiatesVersionOverMutualTls(boolean serverHasAlpn, String expectedProtocol) {
    try (var provider = new StubProvider(createOptions(server).setUseAlpn(serverHasAlpn))) {
      fixture.configureProvider(provider.getUrl(), client.formatTlsSetting(server));

      assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
      assertThat(provider.arrivals.getFirst().request().version().alpnName())
          .isEqualTo(expectedProtocol);
    }
  }

  @Test
  void closesIdleHttp2ConnectionAfterLargeSuccess() {
    try (var provider = new StubProvider(createOptions(server).setUseAlpn(true))) {
      var isClosed = new CompletableFuture<Boolean>();
      provider.setHandler(
          arrival -> {
            arrival.request().connection().closeHandler(_ -> isClosed.complete(true));
            arrival.sendReply(200, "{}");
          });
      fixture.configureProvider(
          provider.getUrl(), "request_timeout: 10m", client.formatTlsSetting(server));
      var request = GatewayFixture.createPost("/holds", " ".repeat(9_000) + "{}");

      assertThat(fixture.sendCall(request).getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);

      waitUntil(isClosed::isDone);
      assertThat(fixture.sendCall(request).getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
    }
  }

  @Test
  void sendsNothingToUntrustedServer() {
    assertNotSent(server, client.formatTlsSetting(client));
  }

  @Test
  void sendsNothingToServerWithOtherHostName() {
    assertNotSent(client, client.formatTlsSetting(client));
  }

  @Test
  void sendsNothingIfServerRejectsClientCertificate() {
    assertNotSent(server, server.formatTlsSetting(server));
  }

  @Test
  void reportsCallAsNotSentIfHttp1ServerRejectsClientCertificateOverTls13() {
    try (var provider =
        new StubProvider(
            createOptions(server).setEnabledSecureTransportProtocols(Set.of("TLSv1.3")))) {
      fixture.configureProvider(
          provider.getUrl(), "http_version: '1.1'", server.formatTlsSetting(server));

      assertThat(fixture.sendCall("/holds"))
          .isEqualTo(AttemptResults.createResult(ATTEMPT_STATUS_NOT_SENT, "connect_failed"));
      assertThat(provider.arrivals).isEmpty();
      waitUntil(() -> fixture.gateway.getUnreachableProviders().contains(PROVIDER));
    }
  }

  @Test
  void sendsNothingIfServerClosesAfterTls13HandshakeWithoutAlert() throws IOException {
    assertNotSentToSilentlyClosingServer(/* awaitsRequest= */ false);
  }

  @Test
  @ExpectedFailure("N23")
  void reportsCallAsNotSentIfServerRejectsClientCertificateLateWithoutAlert() throws IOException {
    assertNotSentToSilentlyClosingServer(/* awaitsRequest= */ true);
  }

  /** The server decrypts no request. Its slow handshake stands for a long round trip. */
  private void assertNotSentToSilentlyClosingServer(boolean awaitsRequest) throws IOException {
    var context =
        (JdkSslContext)
            SslContextBuilder.forServer(
                    server.certificateFile().toFile(), server.keyFile().toFile())
                .sslProvider(SslProvider.JDK)
                .trustManager(client.certificateFile().toFile())
                .build();
    try (var provider =
        new ScriptedSocketServer(
            socket -> {
              Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(awaitsRequest ? 0 : 2));
              var tls =
                  (SSLSocket) context.context().getSocketFactory().createSocket(socket, null, true);
              tls.setEnabledProtocols(new String[] {"TLSv1.3"});
              tls.setNeedClientAuth(true);
              tls.startHandshake();
              if (awaitsRequest) {
                var _ = socket.getInputStream().read();
              } else {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
              }
            })) {
      fixture.configureProvider(
          provider.getUrl().replace("http:", "https:"), client.formatTlsSetting(server));

      assertThat(fixture.sendCall("/holds"))
          .isEqualTo(AttemptResults.createResult(ATTEMPT_STATUS_NOT_SENT, "connect_failed"));
    }
  }

  private void assertNotSent(TestCertificate presented, String tlsSetting) {
    try (var provider = new StubProvider(createOptions(presented).setUseAlpn(true))) {
      fixture.configureProvider(provider.getUrl(), tlsSetting);

      assertThat(fixture.sendCall("/holds"))
          .isEqualTo(AttemptResults.createResult(ATTEMPT_STATUS_NOT_SENT, "connect_failed"));
      assertThat(provider.arrivals).isEmpty();
    }
  }

  private static HttpServerOptions createOptions(TestCertificate presented) {
    return new HttpServerOptions()
        .setSsl(true)
        .setKeyCertOptions(
            new PemKeyCertOptions()
                .setCertPath(presented.certificateFile().toString())
                .setKeyPath(presented.keyFile().toString()))
        .setClientAuth(ClientAuth.REQUIRED)
        .setTrustOptions(new PemTrustOptions().addCertPath(client.certificateFile().toString()));
  }
}
