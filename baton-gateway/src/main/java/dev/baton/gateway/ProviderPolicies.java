package dev.baton.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import dev.baton.core.port.ProviderPolicy;
import dev.baton.gateway.config.DeduplicationConfig;
import dev.baton.gateway.config.IdempotencyKeyConfig;
import dev.baton.gateway.config.ProviderConfig;
import java.time.Duration;

/** Derives what the core needs to know from a provider's configuration. */
final class ProviderPolicies {
  private ProviderPolicies() {}

  static ProviderPolicy createPolicy(ProviderConfig config) {
    DeduplicationConfig deduplication = config.deduplication();
    return new ProviderPolicy(
        computeFingerprint(config),
        deduplication == null ? Duration.ZERO : deduplication.retention(),
        config.getDeduplicatedMethods(),
        config.statusQuery() != null,
        config.reconciliationStrategy());
  }

  // The fingerprint is journaled, so its definition must not change. It leaves out credentials,
  // because rotating them keeps the scope of the keys.
  private static long computeFingerprint(ProviderConfig config) {
    String keyScope = config.deduplication() == null ? null : config.deduplication().keyScope();
    IdempotencyKeyConfig key = config.idempotencyKey();
    String definition =
        "%s\n%s\n%s\n%s\n%s"
            .formatted(
                requireNonNullElse(
                    keyScope, CharMatcher.is('/').trimTrailingFrom(config.baseUrl().toString())),
                Ascii.toLowerCase(String.valueOf(key.header())),
                key.jsonPointer(),
                key.formField(),
                key.bodyPlaceholder());
    return Hashing.sha256().hashString(definition, UTF_8).asLong();
  }
}
