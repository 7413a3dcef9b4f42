package dev.baton.gateway.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Confirms the arrival of requests whose connection cannot, as on HTTP/1.1. A reply shows that the
 * provider reads requests, so it confirms every request that was sent before its own, on any
 * connection. An unusually late confirmation may follow a stall, so every request that was sent
 * until then counts as having arrived only then. Not thread-safe. See journal/bugs/K53.md.
 */
final class ArrivalEstimator {
  /** Waiting for slower confirmations would leave over a third of the limit unused. */
  private static final long MAX_MEAN_CONFIRMATION_NANOS = MILLISECONDS.toNanos(600);

  /** In units of the limit, so that one stall of the provider does not dominate the mean. */
  private static final int MEAN_WINDOW_SECONDS = 10;

  /** The shortest latency rises by a millisecond for so many, in case the provider slows down. */
  private static final int MIN_LATENCY_RISE_DIVISOR = 200;

  /** Of the mean confirmation delay. A lower one mistakes more usual delays for stalls. */
  private static final double STALL_THRESHOLD_MULTIPLE = 2.5;

  /** Any longer stall is detected, even where the usual confirmations vary by more. */
  private static final long MAX_UNDETECTED_STALL_NANOS = MILLISECONDS.toNanos(400);

  private record Request(SendWindow.Entry entry, long sequence, boolean needsConfirmation) {}

  private final Deque<Request> unconfirmedRequests = new ArrayDeque<>();
  private long lastSequence;
  private long minLatencyNanos = Long.MAX_VALUE / 2;
  private long minLatencyAtNanos;
  private long stallEndNanos;
  private double meanConfirmationNanos;

  ArrivalEstimator(long nowNanos) {
    minLatencyAtNanos = nowNanos;
    stallEndNanos = nowNanos;
  }

  /** Returns the sequence number to pass to {@link #recordReply}. */
  long addRequest(SendWindow.Entry entry) {
    boolean needsConfirmation = meanConfirmationNanos < MAX_MEAN_CONFIRMATION_NANOS;
    if (needsConfirmation) {
      entry.extendUntilConfirmation();
    }
    unconfirmedRequests.add(new Request(entry, ++lastSequence, needsConfirmation));
    return lastSequence;
  }

  void recordReply(SendWindow.Entry entry, long sequence, long nowNanos, int maxPerSecond) {
    long latencyNanos = nowNanos - entry.sentAtNanos;
    if (latencyNanos <= computeMinLatencyNanos(nowNanos)) {
      minLatencyNanos = latencyNanos;
      minLatencyAtNanos = nowNanos;
    }
    long stallThresholdNanos =
        Math.clamp(
            (long) (STALL_THRESHOLD_MULTIPLE * meanConfirmationNanos),
            SendWindow.ARRIVAL_MARGIN_NANOS,
            computeMinLatencyNanos(nowNanos) + MAX_UNDETECTED_STALL_NANOS);
    while (!unconfirmedRequests.isEmpty() && unconfirmedRequests.element().sequence() <= sequence) {
      Request request = unconfirmedRequests.remove();
      long delayNanos =
          Math.min(nowNanos - request.entry().sentAtNanos, SendWindow.UNCONFIRMED_EXPIRY_NANOS);
      if (delayNanos > stallThresholdNanos) {
        stallEndNanos = nowNanos;
      }
      meanConfirmationNanos +=
          (delayNanos - meanConfirmationNanos) / (MEAN_WINDOW_SECONDS * Math.max(1, maxPerSecond));
      if (request.needsConfirmation() && !request.entry().isConfirmedByConnection()) {
        request.entry().confirmArrival(stallEndNanos);
      }
    }
  }

  private long computeMinLatencyNanos(long nowNanos) {
    return minLatencyNanos + (nowNanos - minLatencyAtNanos) / MIN_LATENCY_RISE_DIVISOR;
  }
}
