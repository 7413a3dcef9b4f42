package dev.baton.server.http.exchange;

import dev.baton.server.memory.MemoryBudget;
import java.time.Duration;

/**
 * What the clients of one server may occupy.
 *
 * @param maxBufferedBytes for request bodies, history pages, and replies that are not yet written
 * @param transferTimeout for receiving one body or writing one reply
 * @param idleTimeout for a connection that neither starts a request nor accepts a reply
 */
public record HttpLimits(
    int maxConnectionCount,
    int maxEventStreamCount,
    long maxBufferedBytes,
    Duration transferTimeout,
    Duration idleTimeout) {
  public static final HttpLimits DEFAULT =
      new HttpLimits(
          10_000,
          2_000,
          MemoryBudget.DEFAULT_CAPACITY_BYTES,
          Duration.ofSeconds(30),
          Duration.ofSeconds(75));
}
