package dev.baton.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import dev.baton.sdk.ClusterEndpoint;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.NodeConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import javax.net.ssl.SSLHandshakeException;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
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

  @Test
  void refusesCertificateForAnotherHost() throws Exception {
    var movedNode = new NodeConfig("a1", "a", HostAndPort.fromParts("other.test", 7100));
    CertificateAuthority.loadAuthority(directory.resolve("tls/ca.crt"), directory.resolve("ca.key"))
        .issueCertificate(movedNode, List.of(), config.security().tls());

    assertThatThrownBy(() -> security.loadCredentials(config.security()))
        .hasMessageContaining("peers would refuse the certificate");
  }

  @Test
  void refusesCertificateWithoutClientAuthentication() throws Exception {
    Path file = directory.resolve("tls/a1/node.crt");
    var signer =
        new JcaContentSignerBuilder("SHA256withECDSA")
            .build(PemFiles.readPrivateKey(directory.resolve("ca.key")));
    PemFiles.writeCertificate(
        file,
        new JcaX509v3CertificateBuilder(PemFiles.readCertificates(file).getFirst())
            .replaceExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
            .build(signer)
            .getEncoded());

    assertThatThrownBy(() -> security.loadCredentials(config.security()))
        .hasMessageContaining("peers would refuse the certificate");
  }

  @Test
  void clientTrustsAuthorityThatIsAppendedToItsCaFile() throws Exception {
    Path caFile = otherDirectory.resolve("tls/ca.crt");
    try (var client =
        ClusterEndpoint.of("https://127.0.0.1:7100")
            .withCaFile(caFile)
            .createHttpClientBuilder()
            .build()) {
      SslContext clientContext =
          new JdkSslContext(
              client.sslContext(),
              true,
              null,
              IdentityCipherSuiteFilter.INSTANCE,
              null,
              ClientAuth.NONE,
              null,
              false);
      SslContext serverContext =
          SslContextBuilder.forServer(
                  directory.resolve("tls/a1/node.crt").toFile(),
                  directory.resolve("tls/a1/node.key").toFile())
              .build();
      assertThatThrownBy(
              () -> InMemoryHandshake.runHandshake(clientContext, serverContext, "127.0.0.1"))
          .hasCauseInstanceOf(SSLHandshakeException.class);

      Files.writeString(
          caFile, Files.readString(directory.resolve("tls/ca.crt")), StandardOpenOption.APPEND);

      assertThatCode(
              () -> InMemoryHandshake.runHandshake(clientContext, serverContext, "127.0.0.1"))
          .doesNotThrowAnyException();
    }
  }

  private void copyFromOtherCluster(String name) throws Exception {
    Files.copy(
        otherDirectory.resolve(name), directory.resolve(name), StandardCopyOption.REPLACE_EXISTING);
  }

  /** Runs a handshake in memory, and returns the client's name as the server sees it. */
  private String runHandshake(SslContext clientContext, String host) throws Exception {
    return InMemoryHandshake.runHandshake(
            clientContext, security.getPeerTls().serverContext().get(), host)
        .getPeerPrincipal()
        .getName();
  }
}
