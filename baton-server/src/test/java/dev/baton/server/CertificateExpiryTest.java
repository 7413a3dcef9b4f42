package dev.baton.server;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.ConfigLoader;
import dev.baton.server.security.ClusterInitializer;
import dev.baton.server.security.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Server a1 runs alone. The files of b1 serve as the client certificate for provider "rail". */
class CertificateExpiryTest extends ServerTestBase {
  private static final Pattern EXPIRY_SAMPLE =
      Pattern.compile("baton_certificate_expiry_timestamp_seconds\\{certificate=\"(.+)\"} (.+)");

  private InProcessCluster cluster;
  private Path clusterDirectory;
  private String configText;

  @BeforeEach
  void startServer() throws Exception {
    cluster = createCluster("cluster", InProcessCluster.allocateNodes("a1", "b1", "c1"));
    clusterDirectory = directory.resolve("cluster");
    String providers =
        """
      providers:
        rail:
          base_url: https://127.0.0.1:%d
          tls: {certificate_file: tls/b1/node.crt, private_key_file: tls/b1/node.key}
      """
            .formatted(cluster.getNode("a1").address().getPort());
    configText =
        Files.readString(clusterDirectory.resolve(ClusterInitializer.CONFIG_FILE))
            .replace("providers:\n", providers);
    cluster.startServer("a1", parseConfig(configText));
  }

  @Test
  void exportsExpiryOfEachCertificateInUse() throws Exception {
    assertThat(fetchExpirySeconds())
        .isEqualTo(
            Map.of(
                "node", readExpirySeconds("tls/a1/node.crt"),
                "authority", readExpirySeconds("tls/ca.crt"),
                "provider:rail", readExpirySeconds("tls/b1/node.crt")));

    // The authority's certificate is the only one with a later expiry.
    String renewedText =
        configText
            .replace("tls/b1/node.crt", "tls/ca.crt")
            .replace("tls/b1/node.key", ClusterInitializer.CA_KEY_FILE);
    cluster.getServer("a1").reloadConfig(parseConfig(renewedText));
    assertThat(fetchExpirySeconds())
        .containsEntry("provider:rail", readExpirySeconds("tls/ca.crt"));

    cluster.getServer("a1").reloadConfig(cluster.getConfig());
    assertThat(fetchExpirySeconds()).containsOnlyKeys("node", "authority");
  }

  @Test
  void listsExpiriesInClusterDocument() throws Exception {
    JsonNode certificates =
        await()
            .atMost(InProcessCluster.TIMEOUT)
            .until(
                () ->
                    new ObjectMapper()
                        .readTree(cluster.fetchPath("a1", "/v1/cluster").body())
                        .at("/nodes/0/certificate_expiries"),
                JsonNode::isObject);

    assertThat(certificates.fieldNames())
        .toIterable()
        .containsExactly("authority", "node", "provider:rail");
    assertThat(Instant.parse(certificates.path("node").asText()).getEpochSecond())
        .isEqualTo(readExpirySeconds("tls/a1/node.crt"));
  }

  @Test
  void retainsExpiryAndRevokesTokenIfProviderCertificateIsUnreadable() throws Exception {
    BatonServer server = cluster.getServer("a1");
    String digest =
        Tokens.computeDigest(ClusterInitializer.readToken(clusterDirectory, "operator"));
    ClusterConfig unchangedConfig = parseConfig(configText);
    ClusterConfig revokingConfig = parseConfig(configText.replace(digest, "f".repeat(64)));
    Files.writeString(clusterDirectory.resolve("tls/b1/node.crt"), "invalid");

    assertThatThrownBy(() -> server.reloadConfig(unchangedConfig)).hasMessageContaining("node.crt");
    assertThat(fetchExpirySeconds()).containsKey("provider:rail");

    assertThatThrownBy(() -> server.reloadConfig(revokingConfig)).hasMessageContaining("node.crt");
    assertThat(cluster.fetchPath("a1", "/metrics").statusCode()).isEqualTo(401);
  }

  @Test
  void revokesTokenIfNodeCertificateIsUnreadable() throws Exception {
    String digest =
        Tokens.computeDigest(ClusterInitializer.readToken(clusterDirectory, "operator"));
    ClusterConfig revokingConfig = parseConfig(configText.replace(digest, "f".repeat(64)));
    Files.writeString(clusterDirectory.resolve("tls/a1/node.crt"), "invalid");

    assertThatThrownBy(() -> cluster.getServer("a1").reloadConfig(revokingConfig))
        .hasMessageContaining("node.crt");

    assertThat(cluster.fetchPath("a1", "/metrics").statusCode()).isEqualTo(401);
  }

  private ClusterConfig parseConfig(String text) throws IOException {
    return ConfigLoader.loadConfig(Files.writeString(clusterDirectory.resolve("test.yaml"), text));
  }

  private Map<String, Long> fetchExpirySeconds() throws Exception {
    return EXPIRY_SAMPLE
        .matcher(cluster.fetchPath("a1", "/metrics").body())
        .results()
        .collect(
            toMap(match -> match.group(1), match -> (long) Double.parseDouble(match.group(2))));
  }

  private long readExpirySeconds(String fileName) throws Exception {
    try (var input = Files.newInputStream(clusterDirectory.resolve(fileName))) {
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      return certificate.getNotAfter().toInstant().getEpochSecond();
    }
  }
}
