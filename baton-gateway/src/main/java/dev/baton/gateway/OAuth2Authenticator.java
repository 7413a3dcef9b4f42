package dev.baton.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.baton.core.port.SendPermit;
import dev.baton.gateway.config.HttpSyntax;
import dev.baton.gateway.config.OAuth2Config;
import dev.baton.gateway.http.ExchangeResult;
import dev.baton.gateway.http.HttpSender;
import dev.baton.gateway.limit.ReplyMemory;
import dev.baton.gateway.spi.OutboundRequest;
import dev.baton.gateway.spi.ProviderReply;
import dev.baton.gateway.spi.RequestAuthenticator;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds a bearer token from the client credentials grant. Concurrent requests share one token
 * request, and a token is replaced in the background before it expires. A 401 need not mean that
 * the token is invalid, so rejections cause at most one replacement in an interval, unless other
 * replies show that the token was revoked.
 */
final class OAuth2Authenticator implements RequestAuthenticator {
  private static final Logger logger = LoggerFactory.getLogger(OAuth2Authenticator.class);
  private static final String AUTHORIZATION = "authorization";
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long REJECTION_INTERVAL_NANOS = SECONDS.toNanos(10);
  private static final int DEFAULT_LIFETIME_SECONDS = 3_600;
  private static final double REFRESH_FRACTION = 0.75;
  private static final double EXPIRY_FRACTION = 0.95;

  private record Token(String authorization, long requestedAtNanos, long lifetimeNanos) {
    boolean isOlderThan(double lifetimeFraction) {
      return getAgeNanos() > lifetimeFraction * lifetimeNanos;
    }

    long getAgeNanos() {
      return System.nanoTime() - requestedAtNanos;
    }
  }

  private final URI tokenUrl;
  private final HttpSender sender;
  private final ReplyMemory.Quota quota;
  private final OutboundRequest tokenRequest;
  private @Nullable Token token;
  // The token request in progress, or the latest one if it failed.
  private @Nullable CompletableFuture<Token> refresh;
  private long refreshStartedAtNanos;
  private boolean tokenRejected;
  private boolean tokenAccepted;
  private long consecutiveRejectionCount;
  private long nextRejectionAtNanos = System.nanoTime();
  // The request whose 401 caused the latest replacement, until it is accepted.
  private @Nullable OutboundRequest lastRejectedRequest;

  OAuth2Authenticator(OAuth2Config config, HttpSender sender, ReplyMemory.Quota quota) {
    this.quota = quota;
    this.sender = sender;
    tokenUrl = config.tokenUrl();
    tokenRequest = createTokenRequest(config);
  }

  @Override
  public CompletableFuture<OutboundRequest> authenticateRequest(OutboundRequest request) {
    return getToken()
        .thenApply(current -> request.withHeader(AUTHORIZATION, current.authorization()));
  }

  @Override
  public synchronized void invalidateCredentials(OutboundRequest rejectedRequest) {
    if (!hasCurrentToken(rejectedRequest)) {
      return;
    }
    // A token that was accepted and now fails repeatedly has probably been revoked.
    boolean isRevoked =
        ++consecutiveRejectionCount > 1
            && tokenAccepted
            && requireNonNull(token).getAgeNanos() >= RETRY_DELAY_NANOS;
    if (isRevoked || System.nanoTime() - nextRejectionAtNanos >= 0) {
      tokenRejected = true;
      nextRejectionAtNanos = System.nanoTime() + REJECTION_INTERVAL_NANOS;
      lastRejectedRequest = rejectedRequest;
    }
  }

  /** A resend that only a new token made acceptable shows that the provider revokes tokens. */
  synchronized void recordAcceptance(OutboundRequest request) {
    if (hasCurrentToken(request)) {
      tokenAccepted = true;
      consecutiveRejectionCount = 0;
    }
    OutboundRequest rejected = lastRejectedRequest;
    if (rejected != null
        && rejected.target().equals(request.target())
        && rejected.withHeader(AUTHORIZATION, "").equals(request.withHeader(AUTHORIZATION, ""))) {
      lastRejectedRequest = null;
      nextRejectionAtNanos = System.nanoTime();
    }
  }

  private boolean hasCurrentToken(OutboundRequest request) {
    return token != null && token.authorization().equals(request.headers().get(AUTHORIZATION));
  }

  /** Must be called before this authenticator's first request. */
  synchronized void copyTokenFrom(OAuth2Authenticator previous) {
    synchronized (previous) {
      token = previous.token;
    }
  }

  HttpSender getSender() {
    return sender;
  }

  /** Returns whether the next request must wait for the token endpoint. */
  synchronized boolean needsToken() {
    return token == null || token.isOlderThan(EXPIRY_FRACTION);
  }

  private synchronized CompletableFuture<Token> getToken() {
    Token current = token;
    if (current == null || current.isOlderThan(EXPIRY_FRACTION)) {
      return refreshToken();
    }
    if (tokenRejected) {
      return refreshToken().exceptionally(_ -> keepToken(current));
    }
    if (current.isOlderThan(REFRESH_FRACTION)) {
      var _ = refreshToken();
    }
    return CompletableFuture.completedFuture(current);
  }

  private CompletableFuture<Token> refreshToken() {
    long nowNanos = System.nanoTime();
    if (refresh != null
        && (!refresh.isDone() || nowNanos - refreshStartedAtNanos < RETRY_DELAY_NANOS)) {
      return refresh;
    }
    var future = new CompletableFuture<Token>();
    refresh = future;
    refreshStartedAtNanos = nowNanos;
    sender.sendRequest(
        tokenRequest,
        () -> SendPermit.Decision.SEND,
        quota,
        result -> {
          try {
            Token newToken = parseToken(result, nowNanos);
            storeToken(newToken);
            future.complete(newToken);
          } catch (IOException e) {
            logger.warn("No OAuth2 token from {}: {}", tokenUrl, e.getMessage());
            future.completeExceptionally(e);
          }
        });
    return future;
  }

  private synchronized void storeToken(Token newToken) {
    token = newToken;
    tokenAccepted = false;
    consecutiveRejectionCount = 0;
    tokenRejected = false;
    refresh = null;
  }

  /** A rejected token that cannot be replaced may still be valid for other requests. */
  private synchronized Token keepToken(Token current) {
    tokenRejected = false;
    return current;
  }

  // The messages leave out the reply's body, which can hold a token.
  private static Token parseToken(ExchangeResult result, long requestedAtNanos) throws IOException {
    if (!(result instanceof ExchangeResult.Replied(ProviderReply reply, _))) {
      throw new IOException(result.toString());
    }
    JsonNode document = JsonBodies.parseTree(reply.body());
    String accessToken = document.path("access_token").asText("");
    if (reply.statusCode() != 200
        || accessToken.isEmpty()
        || !HttpSyntax.isHeaderValue(accessToken)) {
      throw new IOException(
          "the reply has status code " + reply.statusCode() + " and no valid access_token");
    }
    // A token without a positive lifetime would otherwise be fetched again for each request.
    long lifetimeSeconds = document.path("expires_in").asLong();
    long lifetimeNanos =
        SECONDS.toNanos(lifetimeSeconds > 0 ? lifetimeSeconds : DEFAULT_LIFETIME_SECONDS);
    return new Token("Bearer " + accessToken, requestedAtNanos, lifetimeNanos);
  }

  private static OutboundRequest createTokenRequest(OAuth2Config config) {
    String clientId = URLEncoder.encode(config.clientId(), UTF_8);
    String clientSecret = URLEncoder.encode(config.clientSecret(), UTF_8);
    Map<String, String> headers =
        new HashMap<>(
            Map.of(
                RequestFactory.CONTENT_TYPE,
                RequestFactory.FORM_TYPE,
                "accept",
                RequestFactory.JSON_TYPE));
    var form = new StringBuilder("grant_type=client_credentials");
    if (config.scope() != null) {
      form.append("&scope=").append(URLEncoder.encode(config.scope(), UTF_8));
    }
    switch (config.clientAuthentication()) {
      case BASIC ->
          headers.put(
              AUTHORIZATION,
              "Basic "
                  + Base64.getEncoder()
                      .encodeToString((clientId + ":" + clientSecret).getBytes(UTF_8)));
      case BODY ->
          form.append("&client_id=")
              .append(clientId)
              .append("&client_secret=")
              .append(clientSecret);
    }
    URI url = config.tokenUrl();
    String target =
        (url.getRawPath().isEmpty() ? "/" : url.getRawPath())
            + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery());
    return new OutboundRequest("POST", target, headers, ByteString.copyFromUtf8(form.toString()));
  }
}
