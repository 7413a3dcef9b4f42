package dev.baton.gateway.spi;

import org.jspecify.annotations.Nullable;

/**
 * Classifies replies that {@code response_rules} cannot describe. It runs before those rules. Each
 * method returns null to leave the reply to the rules and defaults. An exception makes the reply
 * unknown.
 */
public interface ResponseClassifier {
  /**
   * Classifies a call's reply that was read in full.
   *
   * @param path the call's path and query relative to {@code base_url}
   */
  @Nullable Classification classifyResponse(String method, String path, ProviderReply reply);

  /**
   * Classifies a reply whose body is omitted, or a stored reply that a status query returned. An
   * override must return what {@link #classifyResponse} returns for the whole reply, or {@code
   * UNKNOWN} if that depends on a missing part.
   *
   * @param method empty for a stored reply
   * @param path empty for a stored reply
   * @param reply a stored reply has no headers, and its JSON may have been serialized again
   */
  default @Nullable Classification classifyPartialResponse(
      String method, String path, ProviderReply reply) {
    return Classification.UNKNOWN;
  }
}
