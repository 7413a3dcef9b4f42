package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.KEY;
import static dev.baton.gateway.GatewayFixture.PROVIDER;
import static dev.baton.gateway.GatewayFixture.VALID_PERMIT;
import static dev.baton.gateway.GatewayFixture.createPost;
import static dev.baton.gateway.GatewayFixture.waitUntil;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.port.ProviderCall;
import dev.baton.core.port.SendPermit;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.Header;
import dev.baton.protocol.Limits;
import io.vertx.core.buffer.Buffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(strings = {"http_version: '1.1'", "http_version: '2'"})
class CallDeliveryTest {
  @AutoClose final GatewayFixture fixture = new GatewayFixture();
  @AutoClose final StubProvider provider = new StubProvider();
  @Parameter String versionSetting;

  @BeforeEach
  void configureProvider() {
    fixture.configureProvider(
        provider.getUrl() + "/v1/", versionSetting, "headers: {Authorization: Bearer secret}");
  }

  @Test
  void sendsRequestWithKeyEpochTraceAndCredentials() {
    provider.setHandler(arrival -> arrival.sendReply(201, "{\"total\": 19.90}"));
    String traceParent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
    var request =
        createPost("/holds?seat=1%2FA", "<hold>é</hold>")
            .setMethod("PATCH")
            .setContentType("text/xml")
            .addHeaders(Header.newBuilder().setName("X-Market").setValue("de"));

    AttemptResult result =
        fixture
            .startCall(new ProviderCall(request.build(), KEY, 7, traceParent), VALID_PERMIT)
            .join();

    assertThat(result.getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
    assertThat(result.getResponse().getStatusCode()).isEqualTo(201);
    assertThat(result.getResponse().getBody().toStringUtf8()).isEqualTo("{\"total\": 19.90}");
    assertThat(provider.arrivals).hasSize(1);
    assertThat(provider.arrivals.getFirst().body()).hasToString("<hold>é</hold>");
    var received = provider.arrivals.getFirst().request();
    assertThat(received.version().alpnName())
        .isEqualTo(versionSetting.contains("2") ? "h2" : "http/1.1");
    assertThat(received.method() + " " + received.uri()).isEqualTo("PATCH /v1/holds?seat=1%2FA");
    assertThat(
            Stream.of(
                    "Idempotency-Key",
                    "Baton-Owner-Epoch",
                    "traceparent",
                    "Authorization",
                    "Content-Type",
                    "X-Market")
                .map(received::getHeader))
        .containsExactly(KEY, "7", traceParent, "Bearer secret", "text/xml", "de");
    assertThat(fixture.gateway.getOpenCallCount()).isZero();
  }

  @Test
  void sendsQueryStepWithoutKey() {
    var request = createPost("/prices", "").setMethod("GET").build();

    fixture.startCall(new ProviderCall(request, "", 1, ""), VALID_PERMIT).join();

    assertThat(provider.arrivals.getFirst().request().getHeader("Idempotency-Key")).isNull();
  }

  @Test
  void sendsOnceWhenServerReadsRequestAndClosesReusedConnection() {
    fixture.sendCall("/first");
    provider.setHandler(arrival -> arrival.request().connection().close());

    assertThat(fixture.sendCall("/lost").getStatus()).isEqualTo(ATTEMPT_STATUS_UNKNOWN);

    provider.setHandler(arrival -> arrival.sendReply(200, "{}"));
    assertThat(fixture.sendCall("/last").getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
    assertThat(provider.arrivals)
        .extracting(arrival -> arrival.request().path())
        .containsExactly("/v1/first", "/v1/lost", "/v1/last");
  }

  @Test
  void doesNotFollowRedirect() {
    provider.setHandler(
        arrival -> arrival.addReplyHeader("Location", "/v1/other").sendReply(307, ""));

    assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_UNKNOWN);
    assertThat(provider.arrivals).hasSize(1);
  }

  @Test
  void reportsTimeoutAsUnknown() {
    fixture.configureProvider(provider.getUrl(), versionSetting, "request_timeout: 0.2s");
    provider.setHandler(_ -> {});

    assertThat(fixture.sendCall("/holds"))
        .isEqualTo(AttemptResults.createResult(ATTEMPT_STATUS_UNKNOWN, "request_timeout"));
  }

  @Test
  void holdsCallUntilPermitDecidesWithoutDelayingOthers() {
    var renewedDecision = new AtomicReference<>(SendPermit.Decision.HOLD);
    var revokedDecision = new AtomicReference<>(SendPermit.Decision.HOLD);
    var renewed = fixture.startCall("/renewed", renewedDecision::get);
    var revoked = fixture.startCall("/revoked", revokedDecision::get);
    fixture.sendCall("/other");

    revokedDecision.set(SendPermit.Decision.DROP);
    assertThat(revoked.join().getStatus()).isEqualTo(ATTEMPT_STATUS_NOT_SENT);
    renewedDecision.set(SendPermit.Decision.SEND);
    assertThat(renewed.join().getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);

    assertThat(provider.arrivals)
        .extracting(arrival -> arrival.request().path())
        .containsExactly("/v1/other", "/v1/renewed");
  }

  @Test
  void keepsPermitWhileProviderIsDownAndRecoversWithoutTraffic() {
    provider.close();
    var permitCheckCount = new AtomicInteger();

    AttemptResult result =
        fixture
            .startCall(
                "/holds",
                () -> {
                  permitCheckCount.incrementAndGet();
                  return SendPermit.Decision.SEND;
                })
            .join();

    assertThat(result)
        .isEqualTo(AttemptResults.createResult(ATTEMPT_STATUS_NOT_SENT, "connect_failed"));
    assertThat(permitCheckCount).hasValue(0);
    assertThat(fixture.gateway.getUnreachableProviders()).containsExactly(PROVIDER);
    assertThat(fixture.canReserve()).isFalse();

    provider.startListening();
    waitUntil(() -> fixture.gateway.getUnreachableProviders().isEmpty());
    assertThat(provider.arrivals).isEmpty();
    assertThat(fixture.canReserve()).isTrue();
  }

  @Test
  void appliesRulesToGzipReplyWithinPayloadLimit() throws IOException {
    fixture.configureProvider(
        provider.getUrl(),
        "response_rules: [{when: {status_codes: [200], body_contains: Refused}, outcome: declined}]");

    stubGzipReply("Refused");
    AttemptResult result = fixture.sendCall("/captures");
    assertThat(result.getStatus()).isEqualTo(ATTEMPT_STATUS_DECLINED);
    assertThat(result.getResponse().getBody().toStringUtf8()).isEqualTo("Refused");

    stubGzipReply(" ".repeat(Limits.MAX_PAYLOAD_BYTES) + "Refused");
    assertThat(fixture.sendCall("/captures").getStatus()).isEqualTo(ATTEMPT_STATUS_UNKNOWN);
  }

  private void stubGzipReply(String body) throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      output.write(body.getBytes(UTF_8));
    }
    provider.setHandler(
        arrival ->
            arrival
                .request()
                .response()
                .putHeader("Content-Encoding", "gzip")
                .end(Buffer.buffer(compressed.toByteArray())));
  }

  @Test
  void transfersBodiesAtPayloadLimit() {
    provider.setHandler(arrival -> arrival.request().response().end(arrival.body()));
    byte[] body = new byte[Limits.MAX_PAYLOAD_BYTES];
    new Random(1).nextBytes(body);

    AttemptResult result =
        fixture.sendCall(createPost("/echo", "").setBody(ByteString.copyFrom(body)));

    assertThat(result.getResponse().getBody()).isEqualTo(ByteString.copyFrom(body));
  }

  @Test
  void keepsOutcomeOfReplyOverPayloadLimit() {
    provider.setHandler(
        arrival -> arrival.sendReply(200, "x".repeat(3 * Limits.MAX_PAYLOAD_BYTES)));

    for (int index = 0; index < 2; index++) {
      AttemptResult result = fixture.sendCall("/large");
      assertThat(result.getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
      assertThat(result.getResponse().getBodyOmitted()).isTrue();
    }
  }

  @Test
  void opensConnectionsForBurstOfCalls() {
    int callCount = 500;
    provider.setHandler(
        _ -> {
          if (provider.arrivals.size() == callCount) {
            provider.arrivals.forEach(arrival -> arrival.sendReply(200, arrival.request().path()));
          }
        });

    var results = fixture.startCalls(callCount);

    for (int index = 0; index < callCount; index++) {
      assertThat(results.get(index).join().getResponse().getBody().toStringUtf8())
          .isEqualTo("/v1/" + index);
    }
    assertThat(provider.countConnections()).isGreaterThan(1);
  }

  @Test
  void finishesOpenCallAfterReloadAndUsesNewCredentials() {
    provider.setHandler(_ -> {});
    var openCall = fixture.startCall("/old", VALID_PERMIT);
    waitUntil(() -> provider.arrivals.size() == 1);

    fixture.configureProvider(
        provider.getUrl() + "/v1", versionSetting, "headers: {Authorization: Bearer rotated}");
    var newCall = fixture.startCall("/new", VALID_PERMIT);
    waitUntil(() -> provider.arrivals.size() == 2);
    assertThat(fixture.gateway.getOpenCallCount()).isEqualTo(2);
    assertThat(provider.arrivals)
        .extracting(arrival -> arrival.request().getHeader("Authorization"))
        .containsExactly("Bearer secret", "Bearer rotated");
    provider.arrivals.forEach(arrival -> arrival.sendReply(200, arrival.request().path()));

    assertThat(openCall.join().getResponse().getBody().toStringUtf8()).isEqualTo("/v1/old");
    assertThat(newCall.join().getResponse().getBody().toStringUtf8()).isEqualTo("/v1/new");
  }

  @Test
  void reportsEveryOpenCallOnClose() {
    provider.setHandler(_ -> {});
    var held = fixture.startCall("/held", () -> SendPermit.Decision.HOLD);
    var inFlight = fixture.startCall("/sent", VALID_PERMIT);
    waitUntil(() -> provider.arrivals.size() == 1);

    var reservation = fixture.gateway.tryReserve(PROVIDER, fixture.createTaskId(), 0);
    var late = new CompletableFuture<AttemptResult>();

    fixture.close();
    reservation.sendCall(
        new ProviderCall(createPost("/late", "").build(), KEY, 1, ""),
        VALID_PERMIT,
        late::complete);

    assertThat(held.join().getStatus()).isEqualTo(ATTEMPT_STATUS_NOT_SENT);
    assertThat(inFlight.join().getStatus()).isEqualTo(ATTEMPT_STATUS_UNKNOWN);
    assertThat(late.resultNow().getStatus()).isEqualTo(ATTEMPT_STATUS_NOT_SENT);
  }

  @Test
  void countsOpenCallOfRemovedProvider() {
    provider.setHandler(_ -> {});
    var call = fixture.startCall("/holds", VALID_PERMIT);
    waitUntil(() -> provider.arrivals.size() == 1);

    fixture.gateway.reloadProviders(Map.of());
    fixture.gateway.reloadProviders(Map.of());

    assertThat(fixture.gateway.getOpenCallCount()).isOne();
    provider.arrivals.getFirst().sendReply(200, "{}");
    assertThat(call.join().getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
    assertThat(fixture.gateway.getOpenCallCount()).isZero();
  }
}
