package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.PROVIDER;
import static dev.baton.gateway.GatewayFixture.createPost;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.gateway.config.ProviderConfig;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProviderConfigurationTest {
  private static final String BASE_URL = "https://provider.test";

  @AutoClose final GatewayFixture fixture = new GatewayFixture();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      http_version: "3"                              | http_version=3
      request_timeout: 0s                            | request_timeout=0ms
      max_calls_per_second: 0                        | max_calls_per_second=0
      not_applied_status_codes: [200]                | not_applied_status_codes contains 200
      headers: {Idempotency-Key: a}                  | headers.Idempotency-Key
      headers: {Host: a}                             | providers.card: headers.Host
      idempotency_key: {}                            | idempotency_key needs
      idempotency_key: {json_pointer: reference}     | idempotency_key.json_pointer
      deduplication: {}                              | deduplication.retention is required
      status_query: {path: /effects}                 | must contain {key}
      reconciliation_strategy: resend                | requires deduplication
      response_rules: [{outcome: succeeded}]         | response_rules.when is required
      tls: {ca_file: missing.pem}                    | missing.pem
      plugin: {jar_file: missing.jar, class_name: A} | plugin.jar_file=missing.jar
      """)
  void rejectsInvalidSettingAndKeepsPreviousConfiguration(String setting, String expectedMessage) {
    fixture.configureProvider(BASE_URL, "deduplication: {retention: 24h}");

    assertThatThrownBy(() -> fixture.configureProvider(BASE_URL, setting))
        .hasMessageContaining(expectedMessage);

    assertThat(fixture.gateway.getPolicy(PROVIDER).keyRetention()).isEqualTo(Duration.ofDays(1));
  }

  @Test
  void omitsSecretsFromToString() {
    ProviderConfig config =
        GatewayFixture.parseConfig(
            """
        base_url: https://provider.test
        headers: {X-Api-Key: secret}
        oauth2: {token_url: "https://provider.test/token", client_id: zimlo, client_secret: secret}
        plugin: {jar_file: a.jar, class_name: A, settings: {key: secret}}
        """);

    assertThat(List.of(config, config.oauth2(), config.plugin()).toString())
        .doesNotContain("secret");
  }

  @Test
  void changesFingerprintOnlyWithScopeOfKeys() {
    long fingerprint = computeFingerprint(BASE_URL, "");
    String keyScope = "deduplication: {retention: 1h, key_scope: account-1}";

    assertThat(computeFingerprint(BASE_URL + "/", "headers: {X-Api-Key: rotated}"))
        .isEqualTo(fingerprint);
    assertThat(computeFingerprint("https://other.test", "")).isNotEqualTo(fingerprint);
    assertThat(computeFingerprint(BASE_URL, "idempotency_key: {header: X-Request-Id}"))
        .isNotEqualTo(fingerprint);
    assertThat(computeFingerprint(BASE_URL, keyScope))
        .isNotEqualTo(fingerprint)
        .isEqualTo(computeFingerprint("https://other.test", keyScope));
  }

  @Test
  void reportsRequestErrors() {
    fixture.configureProvider(BASE_URL);

    assertThat(fixture.gateway.findRequestError(createPost("/holds", "").build(), true)).isNull();
    assertThat(fixture.gateway.findRequestError(createPost("/..", "").build(), true))
        .contains("'..'");
    assertThat(
            fixture.gateway.findRequestError(
                createPost("/holds", "{}").setContentType("x".repeat(6 << 10)).build(), true))
        .contains("over the limit of 6144");
    assertThat(
            fixture.gateway.findRequestError(
                createPost("/holds", "").setProvider("hotel").build(), true))
        .isEqualTo("provider 'hotel' is not configured, expected one of [card]");
  }

  private long computeFingerprint(String baseUrl, String setting) {
    fixture.configureProvider(baseUrl, setting);
    return fixture.gateway.getPolicy(PROVIDER).endpointFingerprint();
  }
}
