package dev.baton.sdk.connection;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Confirms by a WebSocket ping that the server has not ended the session. A notification is no
 * proof, because it may have waited in the socket while this process was paused. Concurrent callers
 * share one ping.
 */
final class SessionProbe {
  /** A third of the server's lease. */
  private static final Duration MAX_CONFIRMATION_AGE = Duration.ofMillis(500);

  private final Runnable writerWakeUp;
  private long confirmedAtNanos = System.nanoTime() - MAX_CONFIRMATION_AGE.toNanos();
  private long requestedAtNanos;
  private CompletableFuture<?> pong = CompletableFuture.completedFuture(null);
  private boolean isPingDue;
  private boolean closed;

  SessionProbe(Runnable writerWakeUp) {
    this.writerWakeUp = writerWakeUp;
  }

  /** Blocks until the server has answered a recent ping, or the session is closed. */
  void awaitConfirmation() {
    long maxAgeNanos = MAX_CONFIRMATION_AGE.toNanos();
    for (CompletableFuture<?> reply; (reply = requestPong(maxAgeNanos)) != null; ) {
      reply.join();
      maxAgeNanos *= 2; // A slow link or a long run queue must not prevent every local step.
    }
  }

  /** Returns the payload of the ping that the writer must send, or null. */
  synchronized byte @Nullable [] takePing() {
    if (!isPingDue) {
      return null;
    }
    isPingDue = false;
    return createPayload();
  }

  synchronized void handlePong(byte[] payload) {
    if (Arrays.equals(payload, createPayload())) {
      confirmedAtNanos = requestedAtNanos;
      pong.complete(null);
    }
  }

  synchronized void close() {
    closed = true;
    pong.complete(null);
  }

  /** Returns null if the caller need not wait. */
  private synchronized @Nullable CompletableFuture<?> requestPong(long maxAgeNanos) {
    long nowNanos = System.nanoTime();
    if (closed || nowNanos - confirmedAtNanos < maxAgeNanos) {
      return null;
    }
    if (pong.isDone()) {
      pong = new CompletableFuture<>();
      requestedAtNanos = nowNanos;
      isPingDue = true;
      writerWakeUp.run();
    }
    return pong;
  }

  private byte[] createPayload() {
    return Longs.toByteArray(requestedAtNanos);
  }
}
