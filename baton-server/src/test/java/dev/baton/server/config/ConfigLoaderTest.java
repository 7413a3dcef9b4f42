package dev.baton.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigLoaderTest {
  private static final String CONFIG =
      """
      cluster_name: zimlo
      retention: 24h
      nodes:
        - {name: a1, region: a, address: "127.0.0.1:7100"}
        - {name: b1, region: b, address: "127.0.0.1:7200"}
        - {name: c1, region: c, address: "127.0.0.1:7300"}
      security: {mode: insecure}
      providers:
        card: &card
          base_url: http://127.0.0.1:7400
          request_timeout: 1m30s
          headers: {Authorization: "Bearer ${CARD_API_KEY}"}
          deduplication: {retention: 24h}
          status_query: {path: "/effects/{key}", max_per_second: 500}
          reconciliation_strategy: auto
          not_applied_status_codes: [429, 503]
      """;

  @TempDir Path directory;

  @Test
  void appliesDefaultsAndSubstitutesVariablesAsText() throws IOException {
    ClusterConfig config = loadConfig(CONFIG);

    assertThat(config.shardCount()).isEqualTo(24);
    assertThat(config.idRetention()).isEqualTo(Duration.ofDays(7));
    assertThat(config.getNode("b1").address().getPort()).isEqualTo(7200);
    assertThat(config.providers().get("card").requestTimeout()).isEqualTo(Duration.ofSeconds(90));
    assertThat(config.providers().get("card").headers())
        .containsEntry("Authorization", "Bearer $1\"}, x: ${y}");
  }

  @Test
  void keepsIdsAtLeastAsLongAsTasks() throws IOException {
    assertThat(loadConfig(CONFIG.replaceFirst("24h", "30d")).idRetention()).hasDays(30);
  }

  @Test
  void readsByteOrderMarkCrlfAndNonAsciiText() throws IOException {
    String text = "\uFEFF" + CONFIG.replace("zimlo", "Zürich-東京").replace("\n", "\r\n");

    assertThat(loadConfig(text).clusterName()).isEqualTo("Zürich-東京");
  }

  @Test
  void keepsScalarsAsWritten() throws IOException {
    ClusterConfig config = loadConfig(CONFIG.replace("a1, region: a", "007, region: no"));

    assertThat(config.getNode("007").region()).isEqualTo("no");
  }

  @Test
  void mergesAnchors() throws IOException {
    var hotel =
        loadConfig(CONFIG + "  hotel: {<<: *card, request_timeout: 5s}").providers().get("hotel");

    assertThat(hotel.requestTimeout()).hasSeconds(5);
    assertThat(hotel.notAppliedStatusCodes()).containsExactlyInAnyOrder(429, 503);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          base_url | base_uri | :10: providers.card.base_uri: unknown key
          request_timeout | timeout | :11: providers.card.timeout: unknown key
          1m30s | 30 | :11: providers.card.request_timeout: '30' is not a duration
          http://127 | ftp://127 | :10: providers.card: base_url=ftp://
          CARD_API_KEY | OTHER | :12: providers.card.headers.Authorization: environment variable OTHER
          500 | 1.5 | :14: providers.card.status_query.max_per_second: expected an integer
          auto | 1 | :15: providers.card.reconciliation_strategy: expected one of [auto, query, resend]
          [429, 503] | 429 | :16: providers.card.not_applied_status_codes: expected a list
          [429, 503] | [429, ~] | :16: providers.card.not_applied_status_codes.1: a value is required
          {mode: insecure} | insecure | :7: security: expected a mapping
          {mode: insecure} | {} | :7: security: tls is required
          security: {mode: insecure} | '' | :1: security is required
          region: c | region: b | :3: nodes must be in exactly 3 regions
          name: c1 | name: a1 | :6: nodes.2.name=a1 is not unique
          :7300 | :7203 | :6: nodes.2.address=127.0.0.1:7203 overlaps
          :7300 | '' | :6: nodes.2: address=127.0.0.1 must be HOST:PORT
          cluster_name: zimlo | retention: 1h | :2: retention: duplicate key
          [429, 503] | [429, 503]] | :16: invalid YAML
          """)
  void namesFileLineAndKeyOfAnError(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> loadConfig(CONFIG.replace(original, replacement)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("cluster.yaml" + expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {sample_ratio: 1} | tracing: endpoint must be a URL with a path
          {endpoint: "collector:4318"} | tracing: endpoint must be a URL with a path
          {endpoint: "http://collector:4318"} | tracing: endpoint must be a URL with a path
          {endpoint: "http://c/v1/traces", sample_ratio: 5} | tracing: sample_ratio=5.0 must be from 0 to 1
          {endpoint: "http://c/v1/traces", sample_ratio: 5%} | tracing.sample_ratio: expected a number
          """)
  void namesTheErrorOfATracingSetting(String settings, String expectedMessage) {
    assertThatThrownBy(() -> loadConfig(CONFIG + "tracing: " + settings))
        .hasMessageContaining("cluster.yaml:17: " + expectedMessage);
  }

  private ClusterConfig loadConfig(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.yaml"), text);
    return ConfigLoader.loadConfig(file, Map.of("CARD_API_KEY", "$1\"}, x: ${y}"));
  }
}
