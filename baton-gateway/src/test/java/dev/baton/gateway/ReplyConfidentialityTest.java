package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderResponse;
import dev.baton.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The gateway's results are journaled whole, so they must not hold what a provider echoes. */
class ReplyConfidentialityTest {
  private static final String SECRET = "sk_test_4eC39HqLyjWD";
  private static final String HEADERS = "headers: {Authorization: Bearer %s}".formatted(SECRET);
  private static final String DECLINE_RULE =
      "response_rules: [{when: {status_codes: [200], json: {/resultCode: Refused}}, outcome: declined}]";
  private static final String STATUS_QUERY = "status_query: {path: '/{key}'}";
  private static final String PLUGIN_SOURCE =
      """
      import dev.baton.core.port.StatusQueryResult;
      import dev.baton.gateway.spi.*;
      import java.util.Map;

      public class QuotingPlugin implements ResponseClassifier, StatusQuery {
        public QuotingPlugin(Map<String, String> settings) {}

        public Classification classifyResponse(String method, String path, ProviderReply reply) {
          throw quoteBody(reply);
        }

        public StatusQueryResult parseReply(String effectKey, ProviderReply reply) {
          throw quoteBody(reply);
        }

        private static RuntimeException quoteBody(ProviderReply reply) {
          return new IllegalStateException(new NumberFormatException(reply.body().toStringUtf8()));
        }
      }
      """;

  private static Path jarFile;

  @AutoClose final GatewayFixture fixture = GatewayFixture.createWithStubCoordinator();
  @AutoClose final StubProvider provider = new StubProvider();
  @AutoClose final LogCapture log = new LogCapture();

  @BeforeAll
  static void buildPlugin(@TempDir Path directory) throws IOException {
    jarFile =
        PluginJars.buildJar(
            Files.writeString(directory.resolve("QuotingPlugin.java"), PLUGIN_SOURCE), directory);
  }

  @ParameterizedTest
  @ValueSource(ints = {207, 302, 401, 403, 407, 429, 500})
  void reportsOnlyStatusCodeOfReplyThatIsNoOutcome(int statusCode) {
    fixture.configureProvider(provider.getUrl(), HEADERS);
    provider.setHandler(
        arrival -> {
          String authorization = arrival.request().getHeader("Authorization");
          arrival
              .request()
              .response()
              .setStatusCode(statusCode)
              .putHeader("Content-Type", "text/plain; rejected=" + authorization)
              .end("Rejected " + authorization);
        });

    AttemptResult result = fixture.sendCall("/captures");

    assertThat(result.getResponse())
        .isEqualTo(ProviderResponse.newBuilder().setStatusCode(statusCode).build());
    assertThat(result + log.getText()).doesNotContain(SECRET);
  }

  @Test
  void logsNoMessageOfClassifierException() {
    configureQuotingPlugin();

    fixture.sendCall("/captures");

    assertLogNamesFailureWithoutBody();
  }

  @Test
  void logsNoMessageOfStatusQueryException() {
    configureQuotingPlugin();

    fixture.queryStatus(KEY);

    assertLogNamesFailureWithoutBody();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 202, 400})
  void masksConfiguredCredentialInSavedReply(int statusCode) {
    fixture.configureProvider(provider.getUrl(), HEADERS);
    provider.setHandler(
        arrival -> arrival.sendReply(statusCode, "{\"key\": \"%s\"}".formatted(SECRET)));

    assertThat(fixture.sendCall("/captures").getResponse().getBody().toStringUtf8())
        .isEqualTo("{\"key\": \"********\"}");
  }

  @Test
  void masksOAuth2TokenInSavedReply() {
    fixture.configureProvider(
        provider.getUrl(),
        "oauth2: {token_url: '%s/token', client_id: a, client_secret: b}"
            .formatted(provider.getUrl()));
    provider.setHandler(
        arrival -> arrival.sendReply(200, "{\"access_token\": \"%s\"}".formatted(SECRET)));

    assertThat(fixture.sendCall("/captures").getResponse().getBody().toStringUtf8())
        .isEqualTo("{\"access_token\": \"********\"}");
  }

  @Test
  void masksCredentialInStoredReply() {
    fixture.configureProvider(provider.getUrl(), HEADERS, "status_query: {path: '/{key}'}");
    provider.setHandler(
        arrival ->
            arrival.sendReply(
                200,
                "{\"state\": \"completed\", \"status_code\": 400, \"body\": [\"%s\"]}"
                    .formatted(SECRET)));

    var completed = (StatusQueryResult.Completed) fixture.queryStatus(KEY);

    assertThat(completed.result().getResponse().getBody().toStringUtf8())
        .isEqualTo("[\"********\"]");
  }

  @Test
  void classifiesOriginalReplyAndMasksSavedDecline() {
    fixture.configureProvider(provider.getUrl(), "headers: {X-Api-Key: resultCode}", DECLINE_RULE);
    provider.setHandler(arrival -> arrival.sendReply(200, "{\"resultCode\": \"Refused\"}"));

    AttemptResult result = fixture.sendCall("/captures");

    assertThat(result.getStatus()).isEqualTo(AttemptStatus.ATTEMPT_STATUS_DECLINED);
    assertThat(result.getResponse().getBody().toStringUtf8())
        .isEqualTo("{\"********\": \"Refused\"}");
  }

  @Test
  void parsesOriginalStatusReply() {
    fixture.configureProvider(
        provider.getUrl(), "headers: {X-Key: resultCode}", DECLINE_RULE, STATUS_QUERY);

    assertThat(queryStoredReply("{\"resultCode\": \"Refused\"}").result().getOutcome())
        .isEqualTo(Outcome.OUTCOME_DECLINED);
  }

  @ParameterizedTest
  @CsvSource({
    "X-Partner-Key, zimlotravel",
    "X-Account-Key, 3f2b8c1e-7a4d-4e9b-b6c5-0d1e2f3a4b5c",
    "X-Page-Token, nextContinuationToken"
  })
  void keepsSuccessfulReplyWithValueOfAmbiguousSetting(String headerName, String value) {
    String body = "{\"url\": \"https://%s.provider.test/v/7\"}".formatted(value);
    fixture.configureProvider(
        provider.getUrl(), "headers: {%s: %s}".formatted(headerName, value), STATUS_QUERY);
    for (int statusCode : new int[] {200, 202}) {
      provider.setHandler(arrival -> arrival.sendReply(statusCode, body));
      assertThat(fixture.sendCall("/captures").getResponse().getBody().toStringUtf8())
          .isEqualTo(body);
    }
    assertThat(queryStoredReply(body).result().getResponse().getBody().toStringUtf8())
        .isEqualTo(body);
  }

  @ParameterizedTest
  @CsvSource({"Authorization, abcdefgh", "X-API-Key, " + SECRET, "X-Auth-Token, " + SECRET})
  void masksUnambiguousCredentialInSuccessfulReply(String headerName, String value) {
    String body = "[\"%s\"]".formatted(value);
    fixture.configureProvider(
        provider.getUrl(), "headers: {%s: %s}".formatted(headerName, value), STATUS_QUERY);
    provider.setHandler(arrival -> arrival.sendReply(200, body));

    assertThat(fixture.sendCall("/captures").getResponse().getBody().toStringUtf8())
        .isEqualTo("[\"********\"]");
    assertThat(queryStoredReply(body).result().getResponse().getBody().toStringUtf8())
        .isEqualTo("[\"********\"]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"zimlotravel\": \"Refused\"}",
        "{\"retry_url\": \"https://zimlotravel.provider.test/v/7\"}",
        "{\"error\": \"unknown key\", \"partner\": \"zimlotravel\"}",
        "{\"token_url\": \"https://zimlotravel.provider.test\"}"
      })
  void keepsDeclineWithValueOfAmbiguousSetting(String body) {
    fixture.configureProvider(provider.getUrl(), "headers: {X-Partner-Key: zimlotravel}");
    provider.setHandler(arrival -> arrival.sendReply(402, body));

    assertThat(fixture.sendCall("/captures").getResponse().getBody().toStringUtf8())
        .isEqualTo(body);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      200 | X-Key   | {"headers": {"X-Key": "%s"}}
      202 | X-Token | {"HTTP_X_TOKEN": "%s"}
      200 | X-Key   | {"request": "POST /captures\\r\\nX-Key: %s"}
      200 | X-Key   | <header name="X-Key">%s</header>
      200 | X-Key   | {"caller": "%s"}
      200 | Tenant  | {"url": "https://provider.test/%s-7"}
      400 | X-Key   | {"error": "Invalid API key provided: %s"}
      402 | X-Key   | {"caller": "%s"}
      """)
  void masksDeclaredSecretWhateverItsNameOrContext(
      int statusCode, String headerName, String bodyFormat) {
    fixture.configureProvider(
        provider.getUrl(),
        "headers: {%s: s3cr3t-42}".formatted(headerName),
        "secret_names: [%s]".formatted(headerName));
    provider.setHandler(
        arrival -> arrival.sendReply(statusCode, bodyFormat.replace("%s", "s3cr3t-42")));

    assertThat(fixture.sendCall("/captures").getResponse().getBody().toStringUtf8())
        .isEqualTo(bodyFormat.replace("%s", "********"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      200 | X-Key     | {"headers": {"X-Key": "%s"}}
      200 | X-Api-Key | {"headers": {"x-api-key": ["%s"]}}
      202 | X-Token   | {"HTTP_X_TOKEN": "%s"}
      200 | X-Key     | {"request": "POST /captures\\r\\nX-Key: %s"}
      200 | X-Key     | <header name="X-Key">%s</header>
      400 | X-Key     | {"headers": {"X-Key": "%s"}}
      400 | X-Key     | {"error": "Invalid API key provided: %s"}
      400 | X-Key     | {"error": "The token '%s' has expired"}
      """)
  void masksShortOrAmbiguousCredentialThatTheReplyLabels(
      int statusCode, String headerName, String bodyFormat) {
    fixture.configureProvider(provider.getUrl(), "headers: {%s: s3cr3t-42}".formatted(headerName));
    provider.setHandler(
        arrival -> arrival.sendReply(statusCode, bodyFormat.replace("%s", "s3cr3t-42")));

    assertThat(fixture.sendCall("/captures").getResponse().getBody().toStringUtf8())
        .isEqualTo(bodyFormat.replace("%s", "********"));
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 402})
  @ExpectedFailure("K37")
  void masksUndeclaredSecretThatTheReplyDoesNotLabel(int statusCode) {
    fixture.configureProvider(provider.getUrl(), "headers: {X-Key: s3cr3t-42}");
    provider.setHandler(arrival -> arrival.sendReply(statusCode, "{\"caller\": \"s3cr3t-42\"}"));

    assertThat(fixture.sendCall("/captures").getResponse().getBody().toStringUtf8())
        .isEqualTo("{\"caller\": \"********\"}");
  }

  @Test
  void keepsLabelledValueThatTheDeclarationLeavesOut() {
    String body = "{\"X-Key\": \"zimlotravel\"}";
    fixture.configureProvider(
        provider.getUrl(), "headers: {X-Key: zimlotravel}", "secret_names: []");
    provider.setHandler(arrival -> arrival.sendReply(400, body));

    assertThat(fixture.sendCall("/captures").getResponse().getBody().toStringUtf8())
        .isEqualTo(body);
  }

  @ParameterizedTest
  @CsvSource({"Qv7mTz2LpW9x, ********", "Qv7m, ****", "481516, ******"})
  void masksShortApiKeyInSuccess(String value, String expectedMask) {
    fixture.configureProvider(provider.getUrl(), "headers: {X-API-Key: '%s'}".formatted(value));
    provider.setHandler(arrival -> arrival.sendReply(200, "{\"apiKey\": \"%s\"}".formatted(value)));

    assertThat(fixture.sendCall("/captures").getResponse().getBody().toStringUtf8())
        .isEqualTo("{\"apiKey\": \"%s\"}".formatted(expectedMask));
  }

  @ParameterizedTest
  @CsvSource({"'', true", "'secret_names: []', false"})
  void warnsOfUndeclaredSettingThatMayBeSecret(String declaration, boolean isLogged) {
    fixture.configureProvider(provider.getUrl(), "headers: {X-Key: s3cr3t-42}", declaration);

    assertThat(log.getText().contains("X-Key")).isEqualTo(isLogged);
    assertThat(log.getText()).doesNotContain("s3cr3t-42");
  }

  private StatusQueryResult.Completed queryStoredReply(String body) {
    provider.setHandler(
        arrival ->
            arrival.sendReply(
                200,
                "{\"state\": \"completed\", \"status_code\": 200, \"body\": %s}".formatted(body)));
    return (StatusQueryResult.Completed) fixture.queryStatus(KEY);
  }

  private void configureQuotingPlugin() {
    fixture.configureProvider(
        provider.getUrl(),
        "plugin: {jar_file: '%s', class_name: QuotingPlugin}".formatted(jarFile),
        "status_query: {path: '/{key}'}");
    provider.setHandler(arrival -> arrival.sendReply(401, SECRET));
  }

  private void assertLogNamesFailureWithoutBody() {
    assertThat(log.getText())
        .contains("IllegalStateException", "NumberFormatException", "QuotingPlugin.quoteBody")
        .doesNotContain(SECRET);
  }
}
