package dev.baton.core.port;

import java.time.Duration;

/**
 * The part of a provider's configuration that decides when an attempt may be sent.
 *
 * @param endpointFingerprint a stable hash of the settings that define the scope of idempotency
 *     keys; an effect that may have been sent is never resent under another fingerprint
 * @param keyRetention the declared retention, or zero if the provider does not deduplicate
 */
public record ProviderPolicy(
    long endpointFingerprint,
    Duration keyRetention,
    boolean hasStatusQuery,
    ReconciliationStrategy strategy) {}
