package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.KEY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.gateway.spi.Classification;
import dev.baton.gateway.spi.ProviderReply;
import dev.baton.gateway.spi.ResponseClassifier;
import dev.baton.protocol.Outcome;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplyClassificationTest {
  private static final String RULES =
      """
      response_rules:
        - {method: POST, path: /orders/*/pay, when: {status_codes: [200], json: {/error: "*"}}, outcome: declined}
        - {path: /soap, when: {status_codes: [500], body_contains: <SoldOut/>}, outcome: declined_stored}
        - {when: {status_codes: [202]}, outcome: accepted}
      """;

  @Test
  void matchesDecimalWithTrailingZeros() {
    var classifier =
        createClassifier(
            "response_rules: [{when: {status_codes: [200], json: {/captured: '0.00'}}, outcome: declined}]");

    assertThat(classifier.classifyReply("POST", "/", createReply(200, "{\"captured\": 0.00 }")))
        .isEqualTo(Classification.DECLINED);
  }

  @ParameterizedTest
  @CsvSource({
    "200, SUCCEEDED",
    "202, ACCEPTED",
    "204, SUCCEEDED",
    "207, UNKNOWN",
    "302, UNKNOWN",
    "400, DECLINED",
    "401, NOT_APPLIED",
    "402, DECLINED",
    "403, UNKNOWN",
    "404, DECLINED",
    "407, UNKNOWN",
    "408, UNKNOWN",
    "409, UNKNOWN",
    "421, UNKNOWN",
    "422, DECLINED",
    "425, UNKNOWN",
    "429, NOT_APPLIED",
    "499, UNKNOWN",
    "500, UNKNOWN",
    "503, UNKNOWN"
  })
  void appliesDefaults(int statusCode, Classification expected) {
    assertThat(createClassifier("").classifyReply("POST", "/", createReply(statusCode, "")))
        .isEqualTo(expected);
  }

  @Test
  void leaves429UnknownUnlessDeclaredNotApplied() {
    var classifier = createClassifier("not_applied_status_codes: [503]");

    assertThat(classifier.classifyReply("POST", "/", createReply(429, "")))
        .isEqualTo(Classification.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({
    "402, other, true, DECLINED",
    "410, other, true, DECLINED_STORED",
    "400, other, true, DECLINED",
    "400, replayed, true, DECLINED_STORED",
    "400, replayed, false, DECLINED",
    "500, replayed, true, UNKNOWN"
  })
  void recognizesStoredDecline(
      int statusCode, String headerName, String headerValue, Classification expected) {
    var classifier =
        createClassifier(
            "deduplication: {retention: 1h, replay_header: Replayed, stored_status_codes: [410]}");
    var reply =
        new ProviderReply(statusCode, Map.of(headerName, headerValue), ByteString.EMPTY, false);

    assertThat(classifier.classifyReply("POST", "/", reply)).isEqualTo(expected);
  }

  @Test
  void declaresNoStoredStatusCodeByDefault() {
    var classifier = createClassifier("deduplication: {retention: 1h}");

    assertThat(classifier.classifyReply("POST", "/", createReply(402, "")))
        .isEqualTo(Classification.DECLINED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      POST | /orders/7/pay?a=b | 200 | {"error":{"code":1}} | DECLINED
      POST | /orders/7/pay     | 200 | {"error":null}       | SUCCEEDED
      POST | /orders/7/pay     | 200 | ''                   | UNKNOWN
      POST | /orders/7/pay     | 200 | 402 Payment Required | UNKNOWN
      POST | /orders/7/pay     | 200 | {"error":{"code":    | UNKNOWN
      POST | /orders/7/pay     | 200 | <html></html>        | UNKNOWN
      POST | /orders/7/pay     | 200 | {} {"error":1}       | UNKNOWN
      PUT  | /orders/7/pay     | 200 | {"error":1}          | SUCCEEDED
      POST | /orders/7/8/pay   | 200 | {"error":1}          | SUCCEEDED
      POST | /soap             | 500 | <a><SoldOut/></a>    | DECLINED_STORED
      POST | /soap             | 500 | <a/>                 | UNKNOWN
      POST | /other            | 202 | ''                   | ACCEPTED
      """)
  void appliesFirstMatchingRule(
      String method, String path, int statusCode, String body, Classification expected) {
    assertThat(createClassifier(RULES).classifyReply(method, path, createReply(statusCode, body)))
        .isEqualTo(expected);
  }

  @Test
  void leavesReplyUnknownIfRuleNeedsOmittedBody() {
    var reply = new ProviderReply(200, Map.of(), ByteString.EMPTY, true);

    assertThat(createClassifier(RULES).classifyReply("POST", "/orders/7/pay", reply))
        .isEqualTo(Classification.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      200 | {"state":"in_progress"}                                    | InProgress
      404 | {"state":"not_found"}                                      | NotFound
      404 | ''                                                         | Inconclusive
      404 | <html>not_found</html>                                     | Inconclusive
      200 | {"state":"not_found"}                                      | Inconclusive
      429 | {"state":"completed","status_code":200}                    | Inconclusive
      200 | {"state":"completed"}                                      | Inconclusive
      200 | {"state":"completed","status_code":4294967500}             | Inconclusive
      200 | {"state":"completed","status_code":200}                    | Inconclusive
      200 | {"state":"completed","status_code":201}                    | Completed
      200 | {"state":"completed","status_code":500}                    | Inconclusive
      200 | {"state":"completed","status_code":202}                    | InProgress
      200 | {"state":"completed","status_code":204}                    | Completed
      200 | {"state":"completed","status_code":200,"body":{"error":1}} | Inconclusive
      """)
  void parsesStandardStatusReply(int statusCode, String body, String expectedType) {
    assertThat(parseStatusReply(statusCode, body).getClass().getSimpleName())
        .isEqualTo(expectedType);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      200 | {"é": 19.90, "id": 9007199254740993} | OUTCOME_SUCCEEDED
      200 | 19.90                                | OUTCOME_SUCCEEDED
      402 | "no funds"                           | OUTCOME_DECLINED
      """)
  void returnsStoredBodyExactly(int statusCode, String body, Outcome expectedOutcome) {
    var completed =
        (StatusQueryResult.Completed)
            parseStatusReply(
                200,
                "{\"state\": \"completed\", \"body\": %s , \"status_code\": %d}"
                    .formatted(body, statusCode));

    assertThat(completed.result().getOutcome()).isEqualTo(expectedOutcome);
    assertThat(completed.result().getResponse().getStatusCode()).isEqualTo(statusCode);
    assertThat(completed.result().getResponse().getBody().toStringUtf8()).isEqualTo(body);
  }

  @ParameterizedTest
  @ValueSource(strings = {"json: {/error: '*'}", "body_contains: refusé"})
  void leavesReplyUnknownIfRuleNeedsBodyInAnotherCharset(String condition) {
    var classifier =
        createClassifier(
            "response_rules: [{when: {status_codes: [200], %s}, outcome: declined}]"
                .formatted(condition));
    var reply =
        new ProviderReply(
            200, Map.of(), ByteString.copyFrom("{\"error\":\"refusé\"}", ISO_8859_1), false);

    assertThat(classifier.classifyReply("POST", "/", reply)).isEqualTo(Classification.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"200, SUCCEEDED", "201, UNKNOWN", "402, DECLINED_STORED"})
  void leavesStoredReplyUnknownIfHeaderWouldChangeOutcome(int statusCode, Classification expected) {
    var classifier =
        createClassifier(
            "response_rules: [{when: {status_codes: [201, 402], headers: {X-Result: refused}}, outcome: declined}]");

    assertThat(classifier.classifyStoredReply(createReply(statusCode, "{}"))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      body_contains: <SoldOut/>  | ,"body":"<a>\\u003cSoldOut\\/></a>" | OUTCOME_DECLINED
      body_contains: <SoldOut/>  | ,"body":"<a><Booked/></a>"         | OUTCOME_SUCCEEDED
      body_contains: <SoldOut/>  | ,"body":{"id":1}                   | OUTCOME_SUCCEEDED
      body_contains: <SoldOut/>  | ''                                 |
      body_contains: <SoldOut/>  | ,"body":null                       |
      body_contains: sold out    | ,"body":{"error":"sold out"}       | OUTCOME_DECLINED
      body_contains: '"a": "no"' | ,"body":{"a":"no"}                 |
      json: {/a: '0.00'}         | ,"body":{"a":0}                    | OUTCOME_DECLINED
      json: {/a: "no"}           | ,"body":"{\\"a\\":\\"no\\"}"       |
      """)
  void classifiesStoredBody(String condition, String bodyMember, Outcome expectedOutcome) {
    var classifier =
        createClassifier(
            "response_rules: [{when: {status_codes: [200], %s}, outcome: declined}]"
                .formatted(condition));
    var reply =
        createReply(200, "{\"state\":\"completed\",\"status_code\":200%s}".formatted(bodyMember));

    StatusQueryResult result = new StandardStatusQuery(classifier).parseReply(KEY, reply);

    assertThat(
            result instanceof StatusQueryResult.Completed completed
                ? completed.result().getOutcome()
                : null)
        .isEqualTo(expectedOutcome);
  }

  @ParameterizedTest
  @CsvSource({"200, UNKNOWN", "201, SUCCEEDED"})
  void leavesStoredReplyUnknownIfRuleOfOperationContradictsPlugin(
      int statusCode, Classification expected) {
    var plugin =
        new ResponseClassifier() {
          @Override
          public Classification classifyResponse(String method, String path, ProviderReply reply) {
            return path.equals("/orders/7/pay") ? null : Classification.SUCCEEDED;
          }

          @Override
          public Classification classifyPartialResponse(
              String method, String path, ProviderReply reply) {
            return classifyResponse(method, path, reply);
          }
        };

    assertThat(
            createClassifier(RULES, plugin)
                .classifyStoredReply(createReply(statusCode, "{\"error\": 1}")))
        .isEqualTo(expected);
  }

  @Test
  void leavesReplyUnknownIfPluginCannotReadBody() {
    var classifier =
        createClassifier(
            "",
            (_, _, reply) ->
                reply.body().toStringUtf8().contains("Fault") ? Classification.DECLINED : null);
    var reply = new ProviderReply(200, Map.of(), ByteString.EMPTY, true);

    assertThat(classifier.classifyReply("POST", "/", reply)).isEqualTo(Classification.UNKNOWN);
  }

  @Test
  void parsesRetryAfter() {
    String date =
        DateTimeFormatter.RFC_1123_DATE_TIME.format(
            Instant.now().plusSeconds(600).atOffset(ZoneOffset.UTC));

    assertThat(getRetryAfter(date)).isBetween(Duration.ofMinutes(9), Duration.ofMinutes(10));
    assertThat(getRetryAfter("999999999999")).isEqualTo(Duration.ofHours(1));
    assertThat(getRetryAfter("-1")).isZero();
    assertThat(getRetryAfter("later")).isZero();
  }

  @Test
  void leavesUtf16BodyUnknownUnderTextRule() {
    var classifier =
        createClassifier(
            "response_rules: [{when: {status_codes: [200], body_contains: Fault}, outcome: declined}]");
    var reply = new ProviderReply(200, Map.of(), ByteString.copyFrom("<Fault/>", UTF_16LE), false);

    assertThat(classifier.classifyReply("POST", "/", reply)).isEqualTo(Classification.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"error":{"code":1},"error":null}    | UNKNOWN
      {"error":{"code":1,"code":null}}     | UNKNOWN
      {"error":{"code":1,"code":1}}        | DECLINED
      {"error":{"code":1},"id":1,"id":2}   | DECLINED
      """)
  void leavesReplyUnknownIfRuleReadsContradictoryMembers(String body, Classification expected) {
    var classifier =
        createClassifier(
            "response_rules: [{when: {status_codes: [200], json: {/error/code: '*'}}, outcome: declined}]");

    assertThat(classifier.classifyReply("POST", "/", createReply(200, body))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\uFEFF{%s}", "{%s,\"links\":{\"href\":1,\"href\":2}}"})
  void extractsStoredBodyDespiteByteOrderMarkOrUnrelatedDuplicate(String template) {
    var reply =
        createReply(
            200,
            template.replace(
                "%s", "\"state\":\"completed\",\"status_code\":200,\"body\":{\"id\":7}"));

    var completed =
        (StatusQueryResult.Completed)
            new StandardStatusQuery(createClassifier("")).parseReply(KEY, reply);

    assertThat(completed.result().getResponse().getBody().toStringUtf8()).isEqualTo("{\"id\":7}");
  }

  @ParameterizedTest
  @CsvSource({
    "False, false, DECLINED",
    "NO, false, DECLINED",
    "TRUE, true, DECLINED",
    "False, true, SUCCEEDED"
  })
  void matchesEverySpellingOfYamlBoolean(String spelling, String value, Classification expected) {
    var classifier =
        createClassifier(
            "response_rules: [{when: {status_codes: [200], json: {/flag: '%s'}}, outcome: declined}]"
                .formatted(spelling));

    assertThat(classifier.classifyReply("POST", "/", createReply(200, "{\"flag\": " + value + "}")))
        .isEqualTo(expected);
  }

  private static Duration getRetryAfter(String value) {
    return AttemptResults.getRetryAfter(
        new ProviderReply(429, Map.of("retry-after", value), ByteString.EMPTY, false));
  }

  private static StatusQueryResult parseStatusReply(int statusCode, String body) {
    return new StandardStatusQuery(createClassifier(RULES))
        .parseReply(KEY, createReply(statusCode, body));
  }

  private static ReplyClassifier createClassifier(String settings) {
    return createClassifier(settings, null);
  }

  private static ReplyClassifier createClassifier(String settings, ResponseClassifier plugin) {
    return new ReplyClassifier(
        GatewayFixture.parseConfig("base_url: https://provider.test\n" + settings), plugin);
  }

  private static ProviderReply createReply(int statusCode, String body) {
    return new ProviderReply(statusCode, Map.of(), ByteString.copyFromUtf8(body), false);
  }
}
