package dev.baton.server.http.exchange;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.vertx.core.Future;

/**
 * Detects that one connection's client opens requests faster than their bodies are read. Confined
 * to the connection's event loop.
 */
final class BodyBacklogDetector {
  private static final int MIN_BACKLOG_BODY_COUNT = 64;
  private static final long MAX_BACKLOG_NANOS = MILLISECONDS.toNanos(500);

  private int incompleteBodyCount;
  private long backlogStartNanos;

  /** Counts a request body as incomplete until {@code body} completes. */
  void trackBody(Future<?> body) {
    if (++incompleteBodyCount == MIN_BACKLOG_BODY_COUNT) {
      backlogStartNanos = System.nanoTime();
    }
    body.onComplete(_ -> incompleteBodyCount--);
  }

  boolean hasBacklog() {
    return incompleteBodyCount >= MIN_BACKLOG_BODY_COUNT
        && System.nanoTime() - backlogStartNanos > MAX_BACKLOG_NANOS;
  }
}
