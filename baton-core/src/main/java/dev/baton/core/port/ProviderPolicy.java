package dev.baton.core.port;

import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of a provider's configuration that decides when an attempt may be sent.
 *
 * @param endpointFingerprint a stable hash of the settings that define the scope of idempotency
 *     keys; an effect that may have been sent is never resent under another fingerprint
 * @param keyRetention the declared retention, or zero if the provider does not deduplicate
 * @param deduplicatedMethods the HTTP methods that {@code keyRetention} covers, or null for all
 */
public record ProviderPolicy(
    long endpointFingerprint,
    Duration keyRetention,
    @Nullable Set<String> deduplicatedMethods,
    boolean hasStatusQuery,
    ReconciliationStrategy strategy) {

  /** A provider that treats all HTTP methods alike. */
  public ProviderPolicy(
      long endpointFingerprint,
      Duration keyRetention,
      boolean hasStatusQuery,
      ReconciliationStrategy strategy) {
    this(endpointFingerprint, keyRetention, null, hasStatusQuery, strategy);
  }

  /** Returns zero if the provider does not deduplicate {@code method}. An empty one is POST. */
  public Duration getKeyRetention(String method) {
    return deduplicatedMethods == null
            || deduplicatedMethods.contains(method.isEmpty() ? "POST" : method)
        ? keyRetention
        : Duration.ZERO;
  }
}
