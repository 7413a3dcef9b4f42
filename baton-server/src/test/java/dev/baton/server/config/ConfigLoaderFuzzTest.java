package dev.baton.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.server.FileFuzzTestBase;
import dev.baton.testsupport.Mutants;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class ConfigLoaderFuzzTest extends FileFuzzTestBase {
  private static final String CONFIG =
      """
      cluster_name: zimlo
      shard_count: 24
      retention: 24h
      nodes:
        - &first {name: a1, region: a, address: "127.0.0.1:7100"}
        - {name: b1, region: b, address: "[::1]:7200"}
        - {<<: *first, name: c1, region: c, address: "localhost:7300"}
      security:
        mode: secure
        tls: {ca_file: ca.crt, certificate_file: node.crt, private_key_file: node.key}
        tokens: [{name: hook, role: webhook, provider: card, sha256: "${DIGEST}"}]
      providers:
        card:
          base_url: "http://127.0.0.1:7400"
          http_version: "2"
          headers: {Authorization: "Bearer ${DIGEST}"}
          idempotency_key: {json_pointer: "/reference"}
          deduplication: {retention: 24h, stored_status_codes: [402]}
          status_query:
            path: "/effects/{key}"
            max_per_second: 500
            rules: [{when: {status_codes: [200], json: {"/id": "*"}}, state: succeeded, result_pointer: "/0"}]
          response_rules:
            - {method: POST, path: "/a/*", when: {status_codes: [400], body_contains: x}, outcome: accepted}
      """;

  @Provide
  Arbitrary<byte[]> generateMutants() {
    return Mutants.mutateUtf8(
        List.of(CONFIG),
        "null",
        "{}",
        "[]",
        "[[a]]",
        "{a: b}",
        "[null]",
        "\"\"",
        "-1",
        "1.5",
        "9".repeat(30),
        "*first",
        "&first",
        "<<: ",
        "!!binary",
        "\"${\"",
        "\"${ABSENT}\"",
        "\"\\0\"",
        "\"\\ud800\"",
        "\"\\UFFFFFFFF\"",
        "\n---\n",
        "\r\n",
        "\t",
        "\uFEFF");
  }

  @Example
  void loadsTheUnchangedFile() throws IOException {
    assertThat(loadConfig(CONFIG.getBytes(UTF_8)).providers()).containsOnlyKeys("card");
  }

  @Property(seed = "1", tries = 5000)
  void loadsFileOrNamesTheProblemInItsTerms(@ForAll("generateMutants") byte[] mutant)
      throws IOException {
    try {
      assertThat(loadConfig(mutant).nodes()).hasSize(3);
    } catch (ConfigException e) {
      assertThat(e.getMessage())
          .contains("cluster.yaml")
          .doesNotContain("java.", "dev.baton", "jackson", "Cannot invoke")
          .doesNotEndWith(": null");
    }
  }

  private ClusterConfig loadConfig(byte[] content) throws IOException {
    return ConfigLoader.loadConfig(
        Files.write(directory.resolve("cluster.yaml"), content), Map.of("DIGEST", "a".repeat(64)));
  }
}
