package dev.baton.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.port.SendPermit;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.http.ExchangeResult;
import dev.baton.gateway.http.HttpSender;
import dev.baton.gateway.limit.ReplyMemory;
import dev.baton.gateway.spi.OutboundRequest;
import dev.baton.gateway.spi.ProviderReply;
import dev.baton.gateway.spi.RequestAuthenticator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds and authenticates a provider's requests. A failure of either step is reported as not sent.
 */
final class RequestSubmitter {
  static final String AUTHENTICATION_FAILED = "authentication_failed";
  static final String GATEWAY_CLOSED = "gateway_closed";

  private static final Logger logger = LoggerFactory.getLogger(RequestSubmitter.class);

  /**
   * A permit has expired by then, and its step can neither time out nor be listed until the attempt
   * ends.
   */
  private static final long AUTHENTICATION_TIMEOUT_MILLIS = 10_000;

  private final ProviderConfig config;
  private final @Nullable RequestAuthenticator authenticator;
  private final CredentialRedactor redactor;

  RequestSubmitter(ProviderConfig config, @Nullable RequestAuthenticator authenticator) {
    this.config = config;
    this.authenticator = authenticator;
    redactor = new CredentialRedactor(config);
  }

  // The request is built on the event loop, because the caller is a shard's thread.
  // The callback receives the original reply, and the redactor for the response that it saves.
  void submitRequest(
      HttpSender sender,
      Supplier<OutboundRequest> factory,
      SendPermit permit,
      ReplyMemory.Quota quota,
      BiConsumer<ExchangeResult, CredentialRedactor> callback) {
    try {
      sender.prepareRequest(
          () -> {
            OutboundRequest request;
            try {
              request = factory.get();
            } catch (Throwable e) {
              logger.warn("Cannot build a request for {}: {}", config.baseUrl(), e.toString());
              callback.accept(new ExchangeResult.NotSent("invalid_request"), redactor);
              return;
            }
            if (authenticator == null) {
              sender.sendRequest(
                  request, permit, quota, result -> callback.accept(result, redactor));
            } else {
              sendAuthenticatedRequest(authenticator, sender, request, permit, quota, callback);
            }
          });
    } catch (RejectedExecutionException _) {
      callback.accept(new ExchangeResult.NotSent(GATEWAY_CLOSED), redactor);
    }
  }

  private void sendAuthenticatedRequest(
      RequestAuthenticator authenticator,
      HttpSender sender,
      OutboundRequest request,
      SendPermit permit,
      ReplyMemory.Quota quota,
      BiConsumer<ExchangeResult, CredentialRedactor> callback) {
    var _ =
        CompletableFuture.completedFuture(request)
            .thenCompose(authenticator::authenticateRequest)
            .orTimeout(
                Math.min(config.requestTimeout().toMillis(), AUTHENTICATION_TIMEOUT_MILLIS),
                MILLISECONDS)
            .whenComplete(
                (authenticated, failure) -> {
                  if (authenticated == null) {
                    logger.debug(
                        "Cannot authenticate a request for {}",
                        config.baseUrl(),
                        failure == null ? null : new RedactedException(failure));
                    callback.accept(new ExchangeResult.NotSent(AUTHENTICATION_FAILED), redactor);
                    return;
                  }
                  sender.sendRequest(
                      authenticated,
                      permit,
                      quota,
                      result -> {
                        try {
                          if (result instanceof ExchangeResult.Replied(ProviderReply reply, _)) {
                            reportReply(authenticator, authenticated, reply);
                          }
                        } finally {
                          callback.accept(
                              result, redactor.withRequestCredentials(request, authenticated));
                        }
                      });
                });
  }

  private static void reportReply(
      RequestAuthenticator authenticator, OutboundRequest request, ProviderReply reply) {
    if (reply.statusCode() == 401) {
      authenticator.invalidateCredentials(request);
    } else if (authenticator instanceof OAuth2Authenticator oauth2) {
      oauth2.recordAcceptance(request);
    }
  }
}
