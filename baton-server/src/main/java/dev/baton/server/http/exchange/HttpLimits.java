package dev.baton.server.http.exchange;

import java.time.Duration;

/**
 * What the clients of one server may occupy.
 *
 * @param maxBufferedBytes for request bodies in progress and replies that are not yet written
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
          Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 4),
          Duration.ofSeconds(30),
          Duration.ofSeconds(75));
}
