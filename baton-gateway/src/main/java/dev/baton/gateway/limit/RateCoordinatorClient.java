package dev.baton.gateway.limit;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;

/** Carries a gateway's requests to the server that coordinates the cluster-wide rate limits. */
@FunctionalInterface
public interface RateCoordinatorClient {
  /**
   * Passes {@code request} to {@code HttpEffectGateway.handleRateRequest} on the coordinating
   * server, which may be this one. It must not block. The request may be lost, delayed or
   * reordered.
   */
  CompletableFuture<ByteString> sendRequest(ByteString request);
}
