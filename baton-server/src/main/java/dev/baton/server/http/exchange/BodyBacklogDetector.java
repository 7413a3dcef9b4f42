package dev.baton.server.http.exchange;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.vertx.core.Future;

/**
 * Detects that one connection's client opens requests faster than their bodies are read. Confined
 * to the connection's event loop.
 */
final class BodyBacklogDetector {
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

  /** Returns for how long there has been a backlog, or 0. */
  long getBacklogMillis() {
    return incompleteBodyCount >= MIN_BACKLOG_BODY_COUNT
        ? NANOSECONDS.toMillis(System.nanoTime() - backlogStartNanos)
        : 0;
  }
}
