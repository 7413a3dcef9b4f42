package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.gateway.spi.Classification;
import dev.baton.gateway.spi.ProviderReply;
import dev.baton.gateway.spi.ResponseClassifier;
import dev.baton.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A status query's stored reply has the outcome of the direct reply, or it settles nothing. */
class StoredReplyPropertyTest {
  private static final long SEED = 1;
  private static final int CONFIG_COUNT = 300;
  private static final int REPLIES_PER_CONFIG = 40;

  private static final List<Integer> STATUS_CODES = List.of(200, 200, 200, 202, 204, 402, 500);
  private static final List<String> METHODS = List.of("POST", "PUT");
  private static final List<String> PATHS = List.of("/soap", "/orders/7/pay", "/orders/7/pay?a=b");
  private static final List<Map<String, String>> HEADERS =
      List.of(Map.of(), Map.of("x-result", "refused"));
  private static final List<String> BODIES =
      List.of(
          "",
          "null",
          "failed",
          "\"failed\"",
          "\"\\u003cSoldOut/\\u003e\"",
          "<a><SoldOut/></a>",
          "<a status=\"failed\">\n</a>",
          "<a/>",
          "{}",
          "{\"error\": {\"code\": 1}}",
          "{\"status\": \"failed\", \"captured\": 0.00}",
          "{\"status\":\"failed\",\"captured\":0.0}",
          "{\"status\": \"refusé\", \"detail\": \"<SoldOut/>\"}",
          "{\"status\": \"paid\", \"captured\": 19.90}",
          "{\"status\": \"paid\"} {\"error\": 1}",
          "{\"error\": ");
  private static final List<String> RULE_OPERATIONS =
      List.of("", "", "", "method: POST,", "path: /soap,", "method: PUT, path: /orders/*/pay,");
  private static final List<String> RULE_CONDITIONS =
      List.of(
          "",
          "headers: {X-Result: refused}",
          "json: {/error: '*'}",
          "json: {/status: failed}",
          "json: {/status: paid}",
          "json: {/captured: '0.00'}",
          "json: {/captured: '0.0'}",
          "json: {'': failed}",
          "body_contains: failed",
          "body_contains: refusé",
          "body_contains: '<SoldOut/>'",
          "body_contains: 'status=\"failed\"'",
          "body_contains: '\"status\": \"failed\"'",
          "body_contains: '\"status\":\"failed\"'",
          "body_contains: '\"failed\"'");

  enum Plugin {
    NONE(null),
    BY_METHOD((method, _, _) -> declineIf(method.equals("PUT"))),
    BY_PATH((_, path, _) -> path.equals("/soap") ? Classification.DECLINED : null),
    BY_HEADER((_, _, reply) -> declineIf(reply.headers().containsKey("x-result"))),
    BY_BODY((_, _, reply) -> declineIf(reply.body().toStringUtf8().startsWith("<a>"))),
    BY_STATUS_CODE(new StatusCodePlugin());

    @SuppressWarnings("ImmutableEnumChecker") // Every plug-in above is stateless.
    final @Nullable ResponseClassifier classifier;

    Plugin(@Nullable ResponseClassifier classifier) {
      this.classifier = classifier;
    }
  }

  private final Random random = new Random(SEED);

  @ParameterizedTest
  @EnumSource
  void storedReplyHasOutcomeOfDirectReplyOrSettlesNothing(Plugin plugin) {
    Multiset<Classification> storedOutcomes = HashMultiset.create();
    for (int configIndex = 0; configIndex < CONFIG_COUNT; configIndex++) {
      String rules = generateRules();
      var classifier =
          new ReplyClassifier(
              GatewayFixture.parseConfig("base_url: https://provider.test\n" + rules),
              plugin.classifier);
      for (int replyIndex = 0; replyIndex < REPLIES_PER_CONFIG; replyIndex++) {
        storedOutcomes.addAll(compareRoutes(classifier, rules));
      }
    }

    if (plugin == Plugin.NONE || plugin == Plugin.BY_STATUS_CODE) {
      assertThat(storedOutcomes.count(Classification.SUCCEEDED)).isGreaterThan(CONFIG_COUNT);
      assertThat(storedOutcomes.count(Classification.DECLINED)).isGreaterThan(CONFIG_COUNT);
    }
  }

  /** Classifies one reply directly and in each stored form, and returns the stored outcomes. */
  private List<Classification> compareRoutes(ReplyClassifier classifier, String rules) {
    String method = selectElement(METHODS);
    String path = selectElement(PATHS);
    int statusCode = selectElement(STATUS_CODES);
    String body = statusCode == 204 ? "" : selectElement(BODIES);
    ProviderReply reply = createReply(statusCode, selectElement(HEADERS), body);
    Classification direct = classifier.classifyReply(method, path, reply);
    List<Classification> storedOutcomes = new ArrayList<>();
    for (String bodyMember : listBodyMembers(body)) {
      String document =
          "{\"state\": \"completed\", \"status_code\": %d%s}".formatted(statusCode, bodyMember);
      Classification stored =
          convertResult(
              new StandardStatusQuery(classifier)
                  .parseReply(KEY, createReply(200, Map.of(), document)));
      assertThat(stored)
          .as("%s; %s %s; %s; body=%s; %s", rules, method, path, reply.headers(), body, document)
          .isIn(
              Classification.UNKNOWN,
              direct == Classification.DECLINED_STORED ? Classification.DECLINED : direct);
      storedOutcomes.add(stored);
    }
    return storedOutcomes;
  }

  /** Lists the forms in which a provider can embed {@code body} in its reply to a status query. */
  private static List<String> listBodyMembers(String body) {
    List<String> values = new ArrayList<>(List.of("null", TextNode.valueOf(body).toString()));
    JsonNode tree = JsonBodies.parseTree(ByteString.copyFromUtf8(body));
    if (!tree.isMissingNode() && !body.contains("} {")) {
      values.addAll(List.of(body, tree.toString(), tree.toPrettyString()));
    }
    return Stream.concat(
            Stream.of(""),
            values.stream()
                .flatMap(value -> Stream.of(value, escapeOptionalCharacters(value)))
                .map(value -> ", \"body\": " + value))
        .distinct()
        .toList();
  }

  private static String escapeOptionalCharacters(String json) {
    return json.replace("<", "\\u003c").replace("/", "\\/").replace("é", "\\u00e9");
  }

  private String generateRules() {
    return Stream.generate(
            () ->
                "{%s when: {status_codes: [200, %d], %s}, outcome: %s}"
                    .formatted(
                        selectElement(RULE_OPERATIONS),
                        selectElement(STATUS_CODES),
                        selectElement(RULE_CONDITIONS),
                        selectElement(List.of(Classification.values()))))
        .limit(random.nextInt(4))
        .collect(Collectors.joining(", ", "response_rules: [", "]"));
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static Classification convertResult(StatusQueryResult result) {
    return switch (result) {
      case StatusQueryResult.Completed completed ->
          completed.result().getOutcome() == Outcome.OUTCOME_SUCCEEDED
              ? Classification.SUCCEEDED
              : Classification.DECLINED;
      case StatusQueryResult.InProgress _ -> Classification.ACCEPTED;
      case StatusQueryResult.NotFound _ -> Classification.NOT_APPLIED;
      case StatusQueryResult.Inconclusive _ -> Classification.UNKNOWN;
    };
  }

  private static Classification declineIf(boolean isDeclined) {
    return isDeclined ? Classification.DECLINED : Classification.SUCCEEDED;
  }

  private static ProviderReply createReply(
      int statusCode, Map<String, String> headers, String body) {
    return new ProviderReply(statusCode, headers, ByteString.copyFromUtf8(body), false);
  }

  /** Needs only the status code, so it also classifies stored replies. */
  private static final class StatusCodePlugin implements ResponseClassifier {
    @Override
    public @Nullable Classification classifyResponse(
        String method, String path, ProviderReply reply) {
      return reply.statusCode() == 500 ? Classification.DECLINED : null;
    }

    @Override
    public @Nullable Classification classifyPartialResponse(
        String method, String path, ProviderReply reply) {
      return classifyResponse(method, path, reply);
    }
  }
}
