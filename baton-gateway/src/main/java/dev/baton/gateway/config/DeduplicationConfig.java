package dev.baton.gateway.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The provider's guarantee that it applies a key once, also for concurrent requests from every
 * region.
 *
 * @param methods the HTTP methods that the guarantee covers
 * @param storedStatusCodes the declines that are always the stored result for the key
 * @param replayHeader a response header that marks a stored result
 * @param keyScope names the provider's key store; null means that {@code base_url} names it
 */
public record DeduplicationConfig(
    Duration retention,
    Set<String> methods,
    Set<Integer> storedStatusCodes,
    @Nullable String replayHeader,
    @Nullable String keyScope) {
  public DeduplicationConfig {
    methods = requireNonNullElse(methods, Set.of("POST"));
    storedStatusCodes = requireNonNullElse(storedStatusCodes, Set.of());
    ConfigChecks.checkPresent("deduplication.retention", retention);
    ConfigChecks.checkPositive("deduplication.retention", retention);
    checkArgument(!methods.isEmpty(), "deduplication.methods must not be empty");
    for (String method : methods) {
      ConfigChecks.checkPresent("Each element of deduplication.methods", method);
      ConfigChecks.checkMethod("deduplication.methods", method);
    }
    ConfigChecks.checkStatusCodes("deduplication.stored_status_codes", storedStatusCodes, 200);
    ConfigChecks.checkHeaderName("deduplication.replay_header", replayHeader);
  }
}
