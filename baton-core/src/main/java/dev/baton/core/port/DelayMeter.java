package dev.baton.core.port;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures the current delay of a sequence of requests. Unlike a mean of completed requests, it
 * rises while nothing completes. It is thread-safe.
 */
public final class DelayMeter {
  private static final int MAX_PENDING_COUNT = 128;

  private record Request(long id, long startNanos) {}

  private final Deque<Request> pending = new ArrayDeque<>();
  private final long maxSampleAgeNanos;
  private long lastDurationNanos;
  private long usualDurationNanos;
  private long lastReplyNanos;

  /** For requests that are made at least once a second. */
  public DelayMeter() {
    this(Duration.ofSeconds(1));
  }

  /** An answered request counts for {@code maxSampleAge}. */
  public DelayMeter(Duration maxSampleAge) {
    maxSampleAgeNanos = maxSampleAge.toNanos();
  }

  /** {@code id} must exceed that of every earlier request. */
  public synchronized void recordRequest(long id, long nowNanos) {
    if (pending.size() == MAX_PENDING_COUNT) {
      pending.removeLast();
    }
    pending.add(new Request(id, nowNanos));
  }

  /** Also discards the requests before {@code id}, so that one lost request is no delay. */
  public synchronized void recordReply(long id, long nowNanos) {
    long previousDurationNanos = lastDurationNanos;
    while (!pending.isEmpty() && pending.element().id() <= id) {
      lastDurationNanos = nowNanos - pending.remove().startNanos();
      usualDurationNanos = Math.min(previousDurationNanos, lastDurationNanos);
      lastReplyNanos = nowNanos;
    }
  }

  /**
   * Returns the age of the oldest pending request or, if it is longer, the shorter duration of the
   * last two answered ones.
   */
  public synchronized long getDelayMillis(long nowNanos) {
    long pendingNanos = pending.isEmpty() ? 0 : nowNanos - pending.element().startNanos();
    return Math.max(NANOSECONDS.toMillis(pendingNanos), getAnsweredDelayMillis(nowNanos));
  }

  /** Returns the shorter duration of the last two answered requests, or 0 if they are old. */
  public synchronized long getAnsweredDelayMillis(long nowNanos) {
    boolean isRecent = nowNanos - lastReplyNanos <= maxSampleAgeNanos;
    return isRecent ? NANOSECONDS.toMillis(usualDurationNanos) : 0;
  }
}
