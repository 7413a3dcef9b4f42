package dev.baton.server.http.exchange;

import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpVersion;

/**
 * Lowers the concurrent streams of an HTTP/2 connection whose requests arrive faster than they can
 * be refused. Its backlog then waits in its client, instead of in the socket buffers where it
 * delays every other client of the event loop. Confined to that loop.
 */
final class StreamLimiter {
  static final int LOWERED_STREAM_COUNT = 64;

  /** A client with few requests keeps its streams, because it may open a connection for each. */
  static final int MIN_REFUSAL_COUNT = 256;

  private int refusalCount;
  private boolean isLowered;

  void recordRefusal(HttpConnection connection) {
    if (++refusalCount == MIN_REFUSAL_COUNT
        && !isLowered
        && connection.protocolVersion() == HttpVersion.HTTP_2) {
      isLowered = true;
      setStreamCount(connection, LOWERED_STREAM_COUNT);
    }
  }

  /** Restores the limit after a period without a refusal. */
  void endPeriod(HttpConnection connection) {
    if (isLowered && refusalCount == 0) {
      isLowered = false;
      setStreamCount(connection, ConnectionGuard.MAX_REQUESTS_PER_CONNECTION);
    }
    refusalCount = 0;
  }

  private static void setStreamCount(HttpConnection connection, int streamCount) {
    connection.updateSettings(
        ((Http2Settings) connection.settings()).setMaxConcurrentStreams(streamCount));
  }
}
