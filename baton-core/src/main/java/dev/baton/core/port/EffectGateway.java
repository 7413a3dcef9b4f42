package dev.baton.core.port;

import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.ProviderResponse;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This server's access to providers, shared by its shards. Every method is thread-safe and does not
 * block. Each callback is called exactly once, on any thread, within a bounded time.
 */
public interface EffectGateway {
  /** Capacity for one call. Exactly one of its methods must be called, once. */
  interface Reservation {
    /** Writes the request at most once, and only directly after {@code permit} has said so. */
    void sendCall(ProviderCall call, SendPermit permit, Consumer<AttemptResult> callback);

    void release();
  }

  /** Returns null if {@code provider} is not configured. */
  @Nullable ProviderPolicy getPolicy(String provider);

  /**
   * Returns the longest time between a call's permit check and the write of its last byte. The
   * default is for a provider whose configuration is unknown.
   */
  default Duration getRequestTimeout(String provider) {
    return Duration.ofSeconds(30);
  }

  /** Returns why {@code request} can never be sent, or null if it is valid. */
  @Nullable String findRequestError(ProviderRequest request, boolean isEffect);

  /**
   * Returns null if the provider's limits or circuit breaker allow the task no further call now.
   */
  @Nullable Reservation tryReserve(String provider, String taskId, int requestBytes);

  /**
   * Starts a status query if the cluster-wide budget allows one now. Otherwise returns false, never
   * calls {@code callback}, and counts the refusal as demand for a share of the budget. A shard
   * with a backlog calls this every few milliseconds until it is refused. A query that {@code
   * permit} drops is inconclusive.
   */
  boolean tryQueryStatus(
      String provider,
      String taskId,
      String effectKey,
      SendPermit permit,
      Consumer<StatusQueryResult> callback);

  /**
   * Returns whether the task's latest call or status query was refused by a limit on that task
   * alone, so that the requests of other tasks may still be admitted.
   */
  default boolean isTaskThrottled(String provider, String taskId) {
    return false;
  }

  /** Frees the memory that is reserved for a reported response, once it needs no more saving. */
  default void releaseResponse(ProviderResponse response) {}
}
