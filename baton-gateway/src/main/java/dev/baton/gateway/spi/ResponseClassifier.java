package dev.baton.gateway.spi;

import org.jspecify.annotations.Nullable;

/** Classifies replies that {@code response_rules} cannot describe. It runs before those rules. */
public interface ResponseClassifier {
  /**
   * Returns null to leave the reply to the rules and defaults. An exception makes the attempt
   * unknown.
   *
   * @param method the call's method, or empty for a stored reply that a status query returned
   * @param path the call's path and query relative to {@code base_url}, or empty in the same case
   * @param reply has no headers in the same case; return {@code UNKNOWN} if the outcome depends on
   *     them
   */
  @Nullable Classification classifyResponse(String method, String path, ProviderReply reply);
}
