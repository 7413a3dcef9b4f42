package dev.baton.gateway.spi;

import dev.baton.core.port.StatusQueryResult;

/** Asks a provider for the result of an effect key. An exception makes the query inconclusive. */
public interface StatusQuery {
  /**
   * Returns the request to send. The gateway prefixes its target with {@code base_url} and adds
   * credentials.
   *
   * @param configuredRequest the request that {@code status_query} describes
   */
  default OutboundRequest createRequest(String effectKey, OutboundRequest configuredRequest) {
    return configuredRequest;
  }

  StatusQueryResult parseReply(String effectKey, ProviderReply reply);
}
