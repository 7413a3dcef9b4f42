package dev.baton.gateway.http;

import dev.baton.gateway.spi.ProviderReply;

/** How one HTTP request ended. Each reason is in snake_case. */
public sealed interface ExchangeResult {
  /**
   * The status line and the headers arrived.
   *
   * @param truncated the body did not arrive completely, although it was within the payload limit
   */
  record Replied(ProviderReply reply, boolean truncated) implements ExchangeResult {}

  /** No byte of the request was written, and none will be. */
  record NotSent(String reason) implements ExchangeResult {}

  /** The request may have arrived, and there is no reply. */
  record Unanswered(String reason) implements ExchangeResult {}
}
