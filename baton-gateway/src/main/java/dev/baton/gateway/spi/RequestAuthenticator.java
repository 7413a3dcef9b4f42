package dev.baton.gateway.spi;

import java.util.concurrent.CompletableFuture;

/** Adds credentials or a signature to each call and status query. They are never journaled. */
public interface RequestAuthenticator {
  /**
   * Returns the request to send. If the future fails, nothing is sent and the attempt is repeated.
   */
  CompletableFuture<OutboundRequest> authenticateRequest(OutboundRequest request);

  /** Called when the provider has answered 401 to a request that this authenticator returned. */
  default void invalidateCredentials(OutboundRequest rejectedRequest) {}
}
