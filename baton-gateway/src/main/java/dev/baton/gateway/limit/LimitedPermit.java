package dev.baton.gateway.limit;

import dev.baton.core.port.SendPermit;

/**
 * The permit of a request under a rate limit.
 *
 * @param permit consumes {@code ticket}
 */
public record LimitedPermit(RateShare.Ticket ticket, SendPermit permit) implements SendPermit {
  @Override
  public Decision tryConsume() {
    return permit.tryConsume();
  }
}
