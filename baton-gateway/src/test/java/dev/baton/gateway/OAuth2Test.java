package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.PROVIDER;
import static dev.baton.gateway.GatewayFixture.waitUntil;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_APPLIED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OAuth2Test {
  @AutoClose final GatewayFixture fixture = new GatewayFixture();
  @AutoClose final StubProvider provider = new StubProvider();
  @AutoClose final StubProvider tokenServer = new StubProvider();

  @Test
  void sharesOneTokenBetweenConcurrentCalls() {
    configureOAuth2("basic", 3_600);

    fixture.startCalls(20).forEach(CompletableFuture::join);

    assertThat(getAuthorizations(provider)).hasSize(20).containsOnly("Bearer token-1");
    assertThat(getAuthorizations(tokenServer))
        .containsExactly(
            "Basic " + Base64.getEncoder().encodeToString("zimlo:a%26b".getBytes(UTF_8)));
    assertThat(tokenServer.arrivals.getFirst().body())
        .hasToString("grant_type=client_credentials&scope=book+pay");
  }

  @Test
  void sendsClientCredentialsInBody() {
    configureOAuth2("body", 3_600);

    fixture.sendCall("/holds");

    assertThat(tokenServer.arrivals.getFirst().body().toString())
        .endsWith("&client_id=zimlo&client_secret=a%26b");
  }

  @Test
  void replacesRejectedTokenWithoutResending() {
    configureOAuth2("basic", 3_600);
    provider.setHandler(
        arrival -> arrival.sendReply(provider.arrivals.size() == 1 ? 401 : 200, "{}"));

    assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_NOT_APPLIED);
    assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);

    assertThat(getAuthorizations(provider)).containsExactly("Bearer token-1", "Bearer token-2");
  }

  @Test
  void fetchesOneTokenForManyRejections() {
    configureOAuth2("basic", 3_600);
    provider.setHandler(arrival -> arrival.sendReply(401, "{}"));
    long startedAtNanos = System.nanoTime();

    for (int index = 0; index < 15; index++) {
      assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_NOT_APPLIED);
    }

    int intervalCount = (int) Duration.ofNanos(System.nanoTime() - startedAtNanos).toSeconds() / 10;
    assertThat(tokenServer.arrivals).hasSizeBetween(2, 2 + intervalCount);
  }

  @Test
  void replacesEachTokenThatTheProviderRevokes() {
    configureOAuth2("basic", 3_600);

    for (int tokenNumber = 1; tokenNumber <= 3; tokenNumber++) {
      String revoked = "Bearer token-" + tokenNumber;
      provider.setHandler(
          arrival ->
              arrival.sendReply(
                  revoked.equals(arrival.request().getHeader("Authorization")) ? 401 : 200, "{}"));

      assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_NOT_APPLIED);
      assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
    }
  }

  @Test
  void replacesAcceptedTokenAfterConsecutiveRejections() throws InterruptedException {
    configureOAuth2("basic", 3_600);
    provider.setHandler(
        arrival -> arrival.sendReply(arrival.request().path().equals("/admin") ? 401 : 200, "{}"));
    fixture.sendCall("/admin");
    fixture.sendCall("/first");
    provider.setHandler(
        arrival ->
            arrival.sendReply(
                "Bearer token-2".equals(arrival.request().getHeader("Authorization")) ? 401 : 200,
                "{}"));

    fixture.sendCall("/second");
    Thread.sleep(1_100);
    fixture.sendCall("/third");

    assertThat(fixture.sendCall("/fourth").getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
  }

  @Test
  void fetchesOneTokenForRejectionsBetweenOtherRequestsSuccesses() {
    configureOAuth2("basic", 3_600);
    provider.setHandler(
        arrival -> arrival.sendReply(arrival.request().path().equals("/admin") ? 401 : 200, "{}"));
    long startedAtNanos = System.nanoTime();

    for (int index = 0; index < 10; index++) {
      fixture.sendCall("/admin");
      fixture.sendCall("/holds");
    }

    int intervalCount = (int) Duration.ofNanos(System.nanoTime() - startedAtNanos).toSeconds() / 10;
    assertThat(tokenServer.arrivals).hasSizeBetween(2, 2 + intervalCount);
  }

  @Test
  @ExpectedFailure("T-single-oauth-token")
  void sharesTokenBetweenServersIfOnlyTheLatestIsValid() {
    configureOAuth2("basic", 3_600);
    provider.setHandler(
        arrival -> {
          String latest = "Bearer token-" + tokenServer.arrivals.size();
          arrival.sendReply(
              latest.equals(arrival.request().getHeader("Authorization")) ? 200 : 401, "{}");
        });
    fixture.sendCall("/holds");
    try (var otherServer = new GatewayFixture()) {
      otherServer.configureProvider(provider.getUrl(), formatOAuth2Setting("basic"));
      otherServer.sendCall("/holds");
    }

    assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
  }

  @Test
  void keepsRejectedTokenIfItCannotBeReplaced() {
    configureOAuth2("basic", 3_600);
    provider.setHandler(
        arrival -> arrival.sendReply(arrival.request().path().equals("/admin") ? 401 : 200, "{}"));
    fixture.sendCall("/admin");
    tokenServer.setHandler(arrival -> arrival.sendReply(429, "{}"));

    assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
    assertThat(tokenServer.arrivals).hasSize(2);
  }

  @Test
  void replacesExpiringToken() {
    configureOAuth2("basic", 1);

    waitUntil(
        () -> {
          assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
          return getAuthorizations(provider).contains("Bearer token-2");
        });
  }

  @Test
  void sendsNothingUntilTokenEndpointRecovers() {
    configureOAuth2("basic", 3_600);
    tokenServer.setHandler(arrival -> arrival.sendReply(400, "{\"error\": \"invalid_client\"}"));

    assertThat(fixture.sendCall("/holds"))
        .isEqualTo(AttemptResults.createResult(ATTEMPT_STATUS_NOT_SENT, "authentication_failed"));
    assertThat(provider.arrivals).isEmpty();

    issueTokens(3_600);
    waitUntil(() -> fixture.sendCall("/holds").getStatus() == ATTEMPT_STATUS_SUCCEEDED);
  }

  @Test
  void reportsProviderAsUnreachableWhileNoTokenCanBeRequested() {
    configureOAuth2("basic", 3_600);
    tokenServer.close();

    assertThat(fixture.sendCall("/holds").getStatus()).isEqualTo(ATTEMPT_STATUS_NOT_SENT);
    assertThat(fixture.gateway.getUnreachableProviders()).containsExactly(PROVIDER);

    tokenServer.startListening();
    waitUntil(
        () -> {
          fixture.gateway.probeProviders(Set.of(PROVIDER));
          return fixture.gateway.getRespondingProviders().contains(PROVIDER);
        });
    assertThat(fixture.gateway.getUnreachableProviders()).isEmpty();
  }

  @Test
  void endsAttemptBeforeUnansweredTokenRequestTimesOut() {
    configureOAuth2("basic", 3_600);
    tokenServer.setHandler(_ -> {});

    assertThat(fixture.sendCall("/holds"))
        .isEqualTo(AttemptResults.createResult(ATTEMPT_STATUS_NOT_SENT, "authentication_failed"));
  }

  @Test
  void keepsTokenAcrossReloadUnlessItsSettingsChange() {
    for (String clientAuthentication : List.of("basic", "basic", "body")) {
      configureOAuth2(clientAuthentication, 3_600);
      fixture.sendCall("/holds");
    }

    assertThat(getAuthorizations(provider))
        .containsExactly("Bearer token-1", "Bearer token-1", "Bearer token-2");
  }

  private void configureOAuth2(String clientAuthentication, int lifetimeSeconds) {
    issueTokens(lifetimeSeconds);
    fixture.configureProvider(
        provider.getUrl(), "request_timeout: 10m", formatOAuth2Setting(clientAuthentication));
  }

  private String formatOAuth2Setting(String clientAuthentication) {
    return """
        oauth2:
          token_url: %s/token
          client_id: zimlo
          client_secret: a&b
          scope: book pay
          client_authentication: %s
        """
        .formatted(tokenServer.getUrl(), clientAuthentication);
  }

  private void issueTokens(int lifetimeSeconds) {
    tokenServer.setHandler(
        arrival ->
            arrival.sendReply(
                200,
                "{\"access_token\": \"token-%d\", \"expires_in\": %d}"
                    .formatted(tokenServer.arrivals.size(), lifetimeSeconds)));
  }

  private static List<String> getAuthorizations(StubProvider server) {
    return server.arrivals.stream()
        .map(arrival -> arrival.request().getHeader("Authorization"))
        .toList();
  }
}
