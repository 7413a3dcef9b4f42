package dev.baton.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.ConfigLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateExpiriesTest {
  @TempDir Path directory;

  @Test
  void reportsTheNodeItsAuthorityAndTheCurrentClientCertificates() throws Exception {
    ClusterConfig config = TestCredentials.initializeCluster(directory);
    var security = new ServerSecurity(config, "a1");
    Path file = directory.resolve("cluster.yaml");
    Files.writeString(
        directory.resolve("combined.pem"),
        Files.readString(directory.resolve("tls/b1/node.key"))
            + Files.readString(directory.resolve("tls/b1/node.crt")));
    String provider =
        """
          rail:
            base_url: https://127.0.0.1:1
            tls: {certificate_file: combined.pem, private_key_file: combined.pem}
        """;
    Files.writeString(file, Files.readString(file) + provider);

    security.recordProviderCertificates(ConfigLoader.loadConfig(file).providers());

    assertThat(security.getCertificateExpiries())
        .isEqualTo(
            Map.of(
                "node", readExpiryMillis("tls/a1/node.crt"),
                "authority", readExpiryMillis("tls/ca.crt"),
                "provider:rail", readExpiryMillis("tls/b1/node.crt")));
    security.recordProviderCertificates(config.providers());
    assertThat(security.getCertificateExpiries()).containsOnlyKeys("node", "authority");
  }

  private long readExpiryMillis(String fileName) {
    return PemFiles.readCertificates(directory.resolve(fileName))
        .getFirst()
        .getNotAfter()
        .toInstant()
        .toEpochMilli();
  }
}
