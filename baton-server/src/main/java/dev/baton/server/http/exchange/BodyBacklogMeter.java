package dev.baton.server.http.exchange;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.vertx.core.Future;

/**
 * Measures for how long one connection's client has opened requests faster than their bodies are
 * read. Confined to the connection's event loop.
 */
final class BodyBacklogMeter {
  private static final int MIN_BACKLOG_BODY_COUNT = 64;

  private int incompleteBodyCount;
  private long backlogStartNanos;

  /** Counts a request body as incomplete until {@code body} completes. */
  void trackBody(Future<?> body) {
    if (++incompleteBodyCount == MIN_BACKLOG_BODY_COUNT) {
      backlogStartNanos = System.nanoTime();
    }
    body.onComplete(_ -> incompleteBodyCount--);
  }

  long getDurationMillis() {
    return incompleteBodyCount < MIN_BACKLOG_BODY_COUNT
        ? 0
        : NANOSECONDS.toMillis(System.nanoTime() - backlogStartNanos);
  }
}
