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

  private static final int WAITS_PER_CONNECTION = 10;

  /** Keeps the waiting requests below an eighth of the heap. */
  private static final long HEAP_BYTES_PER_WAIT = 32 << 10;

  /** Returns the limit of requests that wait for a task. */
  public int getMaxWaitCount() {
    return (int)
        Math.min(
            (long) WAITS_PER_CONNECTION * maxConnectionCount,
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WAIT);
  }

  /** Returns how many waiting requests may each occupy a connection, as in HTTP/1.1. */
  public int getMaxWaitingConnectionCount() {
    return maxConnectionCount / 2;
  }
}
