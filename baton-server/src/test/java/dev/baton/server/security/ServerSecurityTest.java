package dev.baton.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.server.config.ClusterConfig;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerSecurityTest {
  @TempDir Path directory;
  @TempDir Path otherDirectory;
  private ClusterConfig config;
  private ServerSecurity security;

  @BeforeEach
  void initializeClusters() throws Exception {
    config = TestCredentials.initializeCluster(directory);
    TestCredentials.initializeCluster(otherDirectory);
    security = new ServerSecurity(config, "a1");
  }

  @Test
  void peersAuthenticateEachOtherAndCheckTheHost() throws Exception {
    SslContext peer = new ServerSecurity(config, "b1").getPeerTls().clientContext().get();

    assertThat(runHandshake(peer, "127.0.0.1")).isEqualTo("CN=b1");
    assertThatThrownBy(() -> runHandshake(peer, "127.0.0.2"))
        .hasCauseInstanceOf(SSLHandshakeException.class);
  }

  @Test
  void peerPortRefusesAClientWithoutACertificateOfTheCluster() throws Exception {
    var builder =
        SslContextBuilder.forClient().trustManager(directory.resolve("tls/ca.crt").toFile());
    SslContext withoutCertificate = builder.build();
    builder.keyManager(
        otherDirectory.resolve("tls/b1/node.crt").toFile(),
        otherDirectory.resolve("tls/b1/node.key").toFile());

    for (SslContext client : List.of(withoutCertificate, builder.build())) {
      assertThatThrownBy(() -> runHandshake(client, "127.0.0.1"))
          .hasCauseInstanceOf(SSLHandshakeException.class);
    }
  }

  @Test
  void keepsItsCertificateIfTheNewFilesDoNotMatch() throws Exception {
    var originalCertificate = security.getHttpKeyCertificate();

    copyFromOtherCluster("tls/a1/node.key");
    assertThatThrownBy(() -> security.loadCredentials(config.security()))
        .hasMessageContaining("node.key: the key does not match");
    copyFromOtherCluster("tls/a1/node.crt");
    assertThatThrownBy(() -> security.loadCredentials(config.security()))
        .hasMessageContaining("node.crt: the certificate cannot be used");

    assertThat(security.getHttpKeyCertificate()).isSameAs(originalCertificate);
  }

  @Test
  void writesSecretsForTheOwnerOnlyAndNeverOverwritesThem() throws Exception {
    String token = Files.readString(directory.resolve("tokens/operator.token")).strip();

    assertThatThrownBy(() -> TestCredentials.initializeCluster(directory))
        .hasMessageContaining("already exists");

    assertThat(directory.resolve("tokens/operator.token")).hasContent(token);
    assertThat(directory.resolve("cluster.yaml")).content().doesNotContain(token);
    for (String name : List.of("ca.key", "tls/a1/node.key", "tokens/operator.token")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  private void copyFromOtherCluster(String name) throws Exception {
    Files.copy(
        otherDirectory.resolve(name), directory.resolve(name), StandardCopyOption.REPLACE_EXISTING);
  }

  /** Runs a handshake in memory, and returns the client's name as the server sees it. */
  private String runHandshake(SslContext clientContext, String host) throws Exception {
    SslHandler serverHandler =
        security.getPeerTls().serverContext().get().newHandler(ByteBufAllocator.DEFAULT);
    var server = new EmbeddedChannel(serverHandler);
    var client =
        new EmbeddedChannel(clientContext.newHandler(ByteBufAllocator.DEFAULT, host, 7101));
    while (!client.outboundMessages().isEmpty() || !server.outboundMessages().isEmpty()) {
      deliverMessages(client, server);
      deliverMessages(server, client);
    }
    return serverHandler.engine().getSession().getPeerPrincipal().getName();
  }

  private static void deliverMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
    for (Object message = sender.readOutbound(); message != null; message = sender.readOutbound()) {
      receiver.writeInbound(message);
    }
  }
}
