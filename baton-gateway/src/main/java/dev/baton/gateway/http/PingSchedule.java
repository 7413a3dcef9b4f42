package dev.baton.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides when an HTTP/2 connection gets a PING. It detects a loss behind a TCP proxy, whose
 * acknowledgements hide that loss from the kernel.
 *
 * <p>Invariant: each probe follows a request, and at most two PINGs lie between two replies. Tomcat
 * closes a connection whose control frames outweigh its requests, and a gRPC server closes it at
 * the third PING without a reply. Further probes are empty SETTINGS frames, which a server must
 * acknowledge too, and which otherwise count as PINGs here. See journal/bugs/K28.md.
 */
final class PingSchedule {
  /** The frame that the caller must write. */
  enum Probe {
    NONE,
    PING,
    SETTINGS
  }

  private static final int MAX_PINGS_BETWEEN_REPLIES = 2;
  private static final long PING_AFTER_SILENCE_NANOS = MILLISECONDS.toNanos(400);
  private static final long MAX_SILENCE_FOR_SEND_NANOS = SECONDS.toNanos(1);

  private long silenceStartedAtNanos = System.nanoTime();
  private long pingSentAtNanos;
  private long pingFrameSentAtNanos;
  private boolean hasRequestSincePing;
  // Any read answers a PING.
  private boolean awaitingRead;
  private int pingCount;
  private int unacknowledgedCount;

  void recordRequest(long nowNanos) {
    if (!hasRequestSincePing && !awaitingRead) {
      silenceStartedAtNanos = nowNanos;
    }
    hasRequestSincePing = true;
  }

  void recordRead(long nowNanos) {
    silenceStartedAtNanos = nowNanos;
    awaitingRead = false;
  }

  void recordPingAcknowledgement() {
    unacknowledgedCount = Math.max(0, unacknowledgedCount - 1);
  }

  /** The server counts a PING that it acknowledges after this reply toward the next one. */
  void recordReply() {
    pingCount = unacknowledgedCount;
  }

  /** Called when the last open request has ended. */
  void recordIdle() {
    hasRequestSincePing = false;
  }

  /** With {@code isUrgent} a probe needs no preceding silence. */
  Probe startProbeIfDue(long nowNanos, boolean isUrgent) {
    if (!hasRequestSincePing
        || awaitingRead
        || (!isUrgent && getSilenceNanos(nowNanos) <= PING_AFTER_SILENCE_NANOS)) {
      return Probe.NONE;
    }
    pingSentAtNanos = nowNanos;
    hasRequestSincePing = false;
    awaitingRead = true;
    if (pingCount >= MAX_PINGS_BETWEEN_REPLIES) {
      return Probe.SETTINGS;
    }
    pingCount++;
    pingFrameSentAtNanos = nowNanos;
    unacknowledgedCount++;
    return Probe.PING;
  }

  boolean allowsRequest(long nowNanos) {
    return !awaitingRead || getSilenceNanos(nowNanos) < MAX_SILENCE_FOR_SEND_NANOS;
  }

  long getSilenceNanos(long nowNanos) {
    return nowNanos - silenceStartedAtNanos;
  }

  /** Returns for how long no PING has been left, and so no reply has arrived, or 0. */
  long getExhaustedNanos(long nowNanos) {
    return pingCount >= MAX_PINGS_BETWEEN_REPLIES ? nowNanos - pingFrameSentAtNanos : 0;
  }

  long getPingWaitNanos(long nowNanos) {
    return awaitingRead ? nowNanos - pingSentAtNanos : 0;
  }
}
