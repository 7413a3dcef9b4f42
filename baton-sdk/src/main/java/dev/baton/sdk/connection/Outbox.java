package dev.baton.sdk.connection;

import com.google.common.primitives.Bytes;
import dev.baton.protocol.WorkerFrame;
import dev.baton.protocol.WorkerMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One session's unsent messages. The executions bound its size: each blocks for a reply after its
 * update, and a session whose writes stall is closed by the server.
 */
final class Outbox {
  /** A pong waits for at most one frame, so frames are kept small. */
  private static final int TARGET_FRAME_BYTES = 256 << 10;

  /** A session is busy while its frames are less than this far apart. */
  private static final Duration BUSY_INTERVAL = Duration.ofMillis(4);

  /** The tasks that one frame from the server resumes usually send their updates in this time. */
  private static final Duration BATCH_DELAY = Duration.ofNanos(750_000);

  private final Queue<byte[]> messages = new ConcurrentLinkedQueue<>();
  private final AtomicReference<byte @Nullable []> pong = new AtomicReference<>();
  private final Semaphore wakeups = new Semaphore(0);
  private long takenAtNanos = System.nanoTime() - BUSY_INTERVAL.toNanos();
  private boolean hasBacklog;

  void addMessage(WorkerMessage message) {
    // Encoded by the caller, whose processor has the message in its cache.
    messages.add(encodeFrame(message));
    wakeWriter();
  }

  /** Replaces any unsent pong. It precedes the queued messages. */
  void setPong(long ping, Duration queueingDelay) {
    pong.set(
        encodeFrame(
            WorkerMessage.newBuilder()
                .setPong(ping)
                .setQueueingDelayMillis(queueingDelay.toMillis())
                .build()));
    wakeWriter();
  }

  void wakeWriter() {
    wakeups.release();
  }

  /**
   * Returns the next frame, which is empty after {@code timeout} or {@link #wakeWriter}. A busy
   * session waits for further messages, which then share a system call.
   */
  byte[] takeFrame(Duration timeout) throws InterruptedException {
    if (!hasBacklog
        && wakeups.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)
        && System.nanoTime() - takenAtNanos < BUSY_INTERVAL.toNanos()) {
      Thread.sleep(BATCH_DELAY);
    }
    wakeups.drainPermits();
    takenAtNanos = System.nanoTime();
    List<byte[]> parts = new ArrayList<>();
    byte[] part = pong.getAndSet(null);
    if (part != null) {
      parts.add(part);
    }
    int byteCount = 0;
    while (byteCount < TARGET_FRAME_BYTES && (part = messages.poll()) != null) {
      parts.add(part);
      byteCount += part.length;
    }
    hasBacklog = byteCount >= TARGET_FRAME_BYTES;
    // Concatenated frames are one frame with all their messages.
    return Bytes.concat(parts.toArray(byte[][]::new));
  }

  private static byte[] encodeFrame(WorkerMessage message) {
    return WorkerFrame.newBuilder().addMessages(message).build().toByteArray();
  }
}
