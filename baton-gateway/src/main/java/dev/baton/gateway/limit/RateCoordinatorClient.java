package dev.baton.gateway.limit;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;

/** Carries a gateway's requests to the servers that coordinate the cluster-wide rate limits. */
@FunctionalInterface
public interface RateCoordinatorClient {
  /** Each coordinator divides an equal part of every limit. */
  int COORDINATOR_COUNT = 3;

  /**
   * Passes {@code request} to {@code HttpEffectGateway.handleRateRequest} on the server of {@code
   * coordinatorIndex}, which may be this one. It must not block. The request may be lost, delayed
   * or reordered.
   */
  CompletableFuture<ByteString> sendRequest(int coordinatorIndex, ByteString request);
}
