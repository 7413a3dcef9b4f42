package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.KEY;
import static dev.baton.gateway.GatewayFixture.PROVIDER;
import static dev.baton.gateway.GatewayFixture.createPost;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED_STORED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.StepResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the files in docs/providers against simulations of each provider's published behaviour. */
class DocumentedProvidersTest {
  private static final Path DIRECTORY = Path.of("../docs/providers");

  private record Reply(int statusCode, String body) {}

  @AutoClose final GatewayFixture fixture = GatewayFixture.createWithStubCoordinator();
  @AutoClose final StubProvider provider = new StubProvider();
  @TempDir Path pluginDirectory;

  @ParameterizedTest
  @CsvSource({"200, SUCCEEDED", "400, DECLINED_STORED", "402, DECLINED_STORED", "500, UNKNOWN"})
  void stripeReplaysCachedResultAfterLostReply(int statusCode, String expectedStatus)
      throws IOException {
    configureProvider("stripe", provider);
    Map<String, Reply> cache =
        simulateKeyCache(new Reply(statusCode, "{\"status\": \"succeeded\"}"));
    var request =
        createPost("/v1/payment_intents", "amount=1990&currency=eur")
            .setContentType(RequestFactory.FORM_TYPE);

    assertThat(fixture.sendCall(request).getStatus()).isEqualTo(ATTEMPT_STATUS_UNKNOWN);
    assertThat(fixture.sendCall(request).getStatus().name())
        .isEqualTo("ATTEMPT_STATUS_" + expectedStatus);

    assertThat(cache).containsOnlyKeys(KEY);
    assertThat(provider.arrivals)
        .extracting(arrival -> arrival.body().toString())
        .containsOnly("amount=1990&currency=eur");
  }

  @Test
  void adyenReplaysRefusalWithinOneRegionalEndpointOnly() throws IOException {
    configureProvider("adyen", provider);
    Map<String, Reply> cache = simulateKeyCache(new Reply(200, "{\"resultCode\": \"Refused\"}"));

    assertThat(fixture.sendCall("/payments").getStatus()).isEqualTo(ATTEMPT_STATUS_UNKNOWN);
    assertThat(fixture.sendCall("/payments").getStatus()).isEqualTo(ATTEMPT_STATUS_DECLINED_STORED);
    assertThat(cache).containsOnlyKeys(KEY);
    assertThat(provider.arrivals.getLast().body().toJsonObject().getString("reference"))
        .isEqualTo(KEY);

    long fingerprint = fixture.gateway.getPolicy(PROVIDER).endpointFingerprint();
    try (var otherRegion = new StubProvider()) {
      configureProvider("adyen", otherRegion);
      assertThat(fixture.gateway.getPolicy(PROVIDER).endpointFingerprint())
          .isNotEqualTo(fingerprint);
    }
  }

  @Test
  void rapidBookingIsFoundAfterLookupLag() throws IOException {
    configureProvider("rapid", provider);
    String itinerary =
        "{\"itinerary_id\": \"7\", \"rooms\": [{\"status\": \"booked\"}], \"total\": 19.90}";
    var lookupReplies =
        new ArrayDeque<>(List.of("[]", "[{\"itinerary_id\": \"7\"}]", "[" + itinerary + "]"));
    Set<String> references = new HashSet<>();
    provider.setHandler(
        arrival -> {
          if (!hasRapidSignature(arrival)) {
            arrival.sendReply(401, "{}");
          } else if (arrival.body().length() > 0) {
            references.add(arrival.body().toJsonObject().getString("affiliate_reference_id"));
            arrival.sendReply(504, "");
          } else {
            arrival.sendReply(
                200,
                references.contains(arrival.request().getParam("affiliate_reference_id"))
                    ? lookupReplies.remove()
                    : "[]");
          }
        });

    assertThat(fixture.sendCall("/v3/itineraries?token=t").getStatus())
        .isEqualTo(ATTEMPT_STATUS_UNKNOWN);
    assertThat(fixture.gateway.getPolicy(PROVIDER).keyRetention()).isZero();
    assertThat(fixture.queryStatus(KEY)).isEqualTo(new StatusQueryResult.NotFound());
    assertThat(fixture.queryStatus(KEY)).isEqualTo(new StatusQueryResult.InProgress());
    StepResult result = ((StatusQueryResult.Completed) fixture.queryStatus(KEY)).result();
    assertThat(result.getOutcome()).isEqualTo(Outcome.OUTCOME_SUCCEEDED);
    assertThat(result.getResponse().getBody().toStringUtf8()).isEqualTo(itinerary);
  }

  @Test
  void sendGridCarriesKeyOnlyAsCustomArgument() throws IOException {
    configureProvider("sendgrid", provider);
    provider.setHandler(arrival -> arrival.request().connection().close());

    assertThat(fixture.sendCall("/v3/mail/send").getStatus()).isEqualTo(ATTEMPT_STATUS_UNKNOWN);

    assertThat(fixture.gateway.getPolicy(PROVIDER).keyRetention()).isZero();
    assertThat(provider.arrivals)
        .singleElement()
        .satisfies(
            arrival -> {
              assertThat(arrival.body())
                  .hasToString("{\"custom_args\":{\"effect_key\":\"" + KEY + "\"}}");
              assertThat(arrival.request().getHeader("Idempotency-Key")).isNull();
            });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      stripe   | POST | /v1/payment_intents           | 200 | {"object":"payment_intent","status":"succeeded"}               | SUCCEEDED
      stripe   | POST | /v1/payment_intents           | 200 | {"object":"payment_intent","status":"requires_capture"}        | SUCCEEDED
      stripe   | POST | /v1/payment_intents           | 200 | {"object":"payment_intent","status":"requires_action"}         | ACCEPTED
      stripe   | POST | /v1/payment_intents           | 200 | {"object":"payment_intent","status":"processing"}              | ACCEPTED
      stripe   | POST | /v1/payment_intents           | 200 | {"object":"payment_intent","status":"requires_confirmation"}   | ACCEPTED
      stripe   | POST | /v1/payment_intents           | 200 | {"object":"payment_intent","status":"requires_payment_method"} | ACCEPTED
      stripe   | POST | /v1/payment_intents/7/confirm | 200 | {"object":"payment_intent","status":"canceled"}                | DECLINED_STORED
      stripe   | POST | /v1/payment_intents/7/cancel  | 200 | {"object":"payment_intent","status":"canceled"}                | SUCCEEDED
      stripe   | POST | /v1/payment_intents/7/cancel  | 200 | {"object":"payment_intent","status":"succeeded"}               | UNKNOWN
      stripe   | POST | /v1/payment_intents/7/confirm | 200 | {"last_payment_error":{},"status":"requires_payment_method"}   | DECLINED_STORED
      stripe   | POST | /v1/payment_intents           | 200 | {"object":"payment_intent","status":"unlisted"}                | UNKNOWN
      stripe   | POST | /v1/payment_intents           | 200 | ''                                                             | UNKNOWN
      stripe   | POST | /v1/payment_intents           | 402 | {}                                                             | DECLINED_STORED
      stripe   | GET  | /v1/payment_intents/7         | 200 | {"object":"payment_intent","status":"requires_action"}         | SUCCEEDED
      stripe   | POST | /v1/treasury/outbound_payments/7/cancel | 200 | {"object":"treasury.outbound_payment","status":"canceled"}     | SUCCEEDED
      stripe   | POST | /v1/treasury/outbound_payments/7/cancel | 200 | {"object":"treasury.outbound_payment","status":"processing"}   | UNKNOWN
      stripe   | POST | /v1/issuing/cards/7           | 200 | {"object":"issuing.card","status":"canceled"}                  | UNKNOWN
      stripe   | POST | /v1/setup_intents/7/confirm   | 200 | {"object":"setup_intent","status":"canceled"}                  | DECLINED_STORED
      stripe   | POST | /v1/refunds                   | 200 | {"object":"refund","status":"canceled"}                        | DECLINED_STORED
      stripe   | POST | /v1/refunds                   | 200 | {"object":"refund","status":"succeeded"}                       | SUCCEEDED
      stripe   | POST | /v1/refunds                   | 200 | {"object":"refund","status":"pending"}                         | ACCEPTED
      stripe   | POST | /v1/refunds                   | 200 | {"object":"refund","status":"failed"}                          | DECLINED_STORED
      stripe   | POST | /v1/refunds/7                 | 200 | {"object":"refund","status":"failed"}                          | UNKNOWN
      stripe   | POST | /v1/payment_intents/7         | 200 | {"object":"payment_intent","status":"canceled"}                | UNKNOWN
      stripe   | POST | /v1/setup_intents/7           | 200 | {"object":"setup_intent","status":"canceled"}                  | UNKNOWN
      stripe   | POST | /v1/customers                 | 200 | {"object":"customer"}                                          | SUCCEEDED
      stripe   | POST | /v1/refunds                   | 400 | {"error":{"type":"idempotency_error"}}                         | UNKNOWN
      stripe   | POST | /v1/refunds                   | 400 | {"error":{"type":"invalid_request_error"}}                     | DECLINED
      stripe   | POST | /v1/refunds                   | 409 | {}                                                             | UNKNOWN
      stripe   | POST | /v1/payment_intents           | 403 | {"error":{"type":"invalid_request_error"}}                     | DECLINED
      adyen    | POST | /payments                     | 403 | {"errorCode":"010","errorType":"security"}                     | DECLINED
      adyen    | POST | /payments                     | 500 | {"errorCode":"905","errorType":"configuration"}                | DECLINED
      adyen    | POST | /payments                     | 500 | {"errorCode":"100","errorType":"validation"}                   | DECLINED
      adyen    | POST | /payments                     | 200 | {"resultCode":"Authorised"}                                    | SUCCEEDED
      adyen    | POST | /payments                     | 200 | {"resultCode":"Pending"}                                       | ACCEPTED
      adyen    | POST | /payments                     | 422 | {"errorCode":"704"}                                            | UNKNOWN
      adyen    | POST | /payments/7/captures          | 201 | {"status":"received"}                                          | ACCEPTED
      adyen    | POST | /payments                     | 200 | {"resultCode":"RedirectShopper"}                               | ACCEPTED
      adyen    | POST | /payments                     | 200 | {"resultCode":"ChallengeShopper"}                              | ACCEPTED
      adyen    | POST | /payments                     | 200 | {"resultCode":"IdentifyShopper"}                               | ACCEPTED
      adyen    | POST | /payments                     | 200 | {"resultCode":"PresentToShopper"}                              | ACCEPTED
      adyen    | POST | /payments                     | 200 | {"resultCode":"PartiallyAuthorised"}                           | ACCEPTED
      adyen    | POST | /payments                     | 200 | {"resultCode":"Received"}                                      | ACCEPTED
      adyen    | POST | /payments                     | 200 | {"resultCode":"Cancelled"}                                     | DECLINED_STORED
      adyen    | POST | /payments                     | 200 | {"resultCode":"Error"}                                         | DECLINED_STORED
      adyen    | POST | /payments                     | 200 | {"resultCode":"AuthenticationFinished"}                        | UNKNOWN
      adyen    | POST | /payments                     | 200 | {}                                                             | UNKNOWN
      adyen    | POST | /cancels                      | 201 | {"status":"received"}                                          | ACCEPTED
      adyen    | POST | /orders                       | 200 | {"resultCode":"Success"}                                       | SUCCEEDED
      rapid    | POST | /v3/itineraries               | 400 | {"errors":[{"type":"duplicate_itinerary"}]}                    | ACCEPTED
      rapid    | POST | /v3/itineraries               | 409 | {"type":"price_mismatch"}                                      | DECLINED
      rapid    | POST | /v3/itineraries               | 201 | {"itinerary_id":"7"}                                           | SUCCEEDED
      rapid    | POST | /v3/itineraries               | 201 | {"itinerary_id":"7","encoded_challenge_config":"c"}            | ACCEPTED
      rapid    | POST | /v3/itineraries               | 201 | {}                                                             | UNKNOWN
      sendgrid | POST | /v3/mail/send                 | 202 | ''                                                             | SUCCEEDED
      sendgrid | POST | /v3/mail/send                 | 403 | {"errors":[]}                                                  | DECLINED
      sendgrid | POST | /v3/mail/send                 | 500 | {"errors":[]}                                                  | UNKNOWN
      sendgrid | POST | /v3/mail/send                 | 200 | ''                                                             | UNKNOWN
      """)
  void classifiesPublishedReply(
      String name, String method, String path, int statusCode, String body, String expectedStatus)
      throws IOException {
    configureProvider(name, provider);
    provider.setHandler(arrival -> arrival.sendReply(statusCode, body));

    assertThat(fixture.sendCall(createPost(path, "").setMethod(method)).getStatus().name())
        .isEqualTo("ATTEMPT_STATUS_" + expectedStatus);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      stripe        | 500 | Stripe-Should-Retry | false | {}                                     | UNKNOWN     | true
      stripe        | 500 | Idempotent-Replayed | true  | {}                                     | UNKNOWN     | true
      stripe        | 500 | Stripe-Should-Retry | true  | {}                                     | UNKNOWN     | false
      stripe        | 503 | Server              | proxy | <html>                                 | UNKNOWN     | false
      stripe        | 400 | Stripe-Should-Retry | true  | {}                                     | UNKNOWN     | false
      stripe        | 424 | Stripe-Should-Retry | true  | {}                                     | UNKNOWN     | false
      stripe        | 409 | Stripe-Should-Retry | false | {}                                     | UNKNOWN     | true
      stripe        | 429 | Stripe-Should-Retry | true  | {}                                     | NOT_APPLIED | false
      stripe        | 429 | Stripe-Should-Retry | false | {}                                     | DECLINED    | false
      stripe        | 400 | Server              | nginx | {"error":{"type":"idempotency_error"}} | UNKNOWN     | true
      stripe        | 200 | Server              | nginx | {"status":"unlisted"}                  | UNKNOWN     | true
      stripe        | 200 | Server              | nginx | {"status":                             | UNKNOWN     | false
      adyen         | 422 | Transient-Error     | true  | {"errorType":"validation"}             | UNKNOWN     | false
      adyen         | 500 | Transient-Error     | true  | {"errorType":"configuration"}          | UNKNOWN     | false
      adyen         | 500 | Transient-Error     | false | {"errorType":"internal"}               | UNKNOWN     | true
      adyen         | 409 | Server              | nginx | {"errorType":"validation"}             | UNKNOWN     | true
      adyen         | 409 | Server              | nginx | {"errorCode":"704"}                    | UNKNOWN     | false
      adyen         | 503 | Server              | nginx | {"errorCode":"703","errorType":"internal"} | UNKNOWN | false
      adyen         | 502 | Server              | proxy | <html>                                 | UNKNOWN     | false
      adyen-details | 422 | Transient-Error     | true  | {"errorType":"validation"}             | UNKNOWN     | false
      adyen-details | 500 | Transient-Error     | false | {"errorType":"internal"}               | UNKNOWN     | true
      adyen-details | 403 | Server              | nginx | {"errorType":"security"}               | DECLINED    | false
      """)
  void followsProvidersStatementOnRetries(
      String name,
      int statusCode,
      String headerName,
      String headerValue,
      String body,
      String expectedStatus,
      boolean forbidsResend)
      throws IOException {
    configureProvider(name, provider);
    provider.setHandler(
        arrival -> arrival.addReplyHeader(headerName, headerValue).sendReply(statusCode, body));

    AttemptResult result = fixture.sendCall("/v1/payments");

    assertThat(result.getStatus().name()).isEqualTo("ATTEMPT_STATUS_" + expectedStatus);
    assertThat(result.getForbidsResend()).isEqualTo(forbidsResend);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stripe", "adyen", "adyen-details"})
  void paymentProviderDeduplicatesOnlyPost(String name) throws IOException {
    configureProvider(name, provider);

    assertThat(fixture.gateway.getPolicy(PROVIDER).getKeyRetention("POST")).isPositive();
    assertThat(fixture.gateway.getPolicy(PROVIDER).getKeyRetention("DELETE")).isZero();
  }

  @Test
  void adyenDetailsRequestCarriesKeyOnlyInHeader() throws IOException {
    configureProvider("adyen-details", provider);
    provider.setHandler(arrival -> arrival.sendReply(200, "{\"resultCode\": \"Authorised\"}"));

    assertThat(fixture.sendCall("/payments/details").getStatus())
        .isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
    assertThat(provider.arrivals.getFirst().body()).hasToString("{}");
    assertThat(provider.arrivals.getFirst().request().getHeader("Idempotency-Key")).isEqualTo(KEY);
  }

  @Test
  void rapidBookingIsInProgressUntilEveryRoomIsBooked() throws IOException {
    configureProvider("rapid", provider);
    provider.setHandler(
        arrival ->
            arrival.sendReply(
                200, "[{\"rooms\": [{\"status\": \"booked\"}, {\"status\": \"pending\"}]}]"));

    assertThat(fixture.queryStatus(KEY)).isEqualTo(new StatusQueryResult.InProgress());
  }

  /**
   * The first request for a key stores {@code result} and loses its reply. Later ones replay it.
   */
  private Map<String, Reply> simulateKeyCache(Reply result) {
    Map<String, Reply> cache = new ConcurrentHashMap<>();
    provider.setHandler(
        arrival -> {
          Reply cached = cache.putIfAbsent(arrival.request().getHeader("Idempotency-Key"), result);
          if (cached == null) {
            arrival.request().connection().close();
          } else {
            arrival
                .addReplyHeader("Idempotent-Replayed", "true")
                .sendReply(cached.statusCode(), cached.body());
          }
        });
    return cache;
  }

  private static boolean hasRapidSignature(StubProvider.Arrival arrival) {
    var matcher =
        Pattern.compile("EAN APIKey=RAPID_API_KEY,Signature=(\\w+),timestamp=(\\d+)")
            .matcher(arrival.request().getHeader("Authorization"));
    return matcher.matches()
        && matcher
            .group(1)
            .equals(
                Hashing.sha512()
                    .hashString("RAPID_API_KEYRAPID_SHARED_SECRET" + matcher.group(2), UTF_8)
                    .toString())
        && arrival.request().headers().contains("Customer-Ip");
  }

  /**
   * Replaces base_url by that of {@code simulator}, and each variable by its own name. It removes
   * max_calls_per_second, which would make each test wait for the coordinator's recovery period.
   */
  private void configureProvider(String name, StubProvider simulator) throws IOException {
    String yaml = Files.readString(DIRECTORY.resolve(name + ".yaml"));
    if (yaml.contains("${RAPID_PLUGIN_JAR}")) {
      yaml =
          yaml.replace(
              "${RAPID_PLUGIN_JAR}",
              PluginJars.buildJar(DIRECTORY.resolve("RapidSignature.java"), pluginDirectory)
                  .toString());
    }
    fixture.configureProvider(
        simulator.getUrl(),
        yaml.replaceAll("(?m)^(base_url|max_calls_per_second):.*", "")
            .replaceAll("\\$\\{(\\w+)}", "$1"));
  }
}
