package dev.baton.sdk.connection;

import dev.baton.protocol.WorkerFrame;
import dev.baton.protocol.WorkerMessage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One session's unsent messages. The executions bound its size: each blocks for a reply after its
 * update, and a session whose writes stall is closed by the server.
 *
 * <p>The updates that one frame from the server causes form a batch, which leaves with one system
 * call. Batches so grow with the load, and no message waits for a timer.
 *
 * <p>It takes no lock. Virtual threads that wait for one are woken one at a time, and each passes
 * the scheduler's whole queue first. See journal/lock-convoys.md.
 */
final class Outbox {
  /** A pong waits for at most one frame, so only a single message makes a larger one. */
  static final int FRAME_BYTES = WebSocketWriter.MAX_FRAGMENT_BYTES;

  private final Semaphore wakeups = new Semaphore(0);
  private final Queue<byte[]> messages = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicInteger openBatchCount = new AtomicInteger();
  private final AtomicReference<byte @Nullable []> pong = new AtomicReference<>();
  private final ByteBuffer frame = ByteBuffer.allocate(FRAME_BYTES);

  void addMessage(WorkerMessage message) {
    // Encoded by the caller, whose processor has the message in its cache.
    if (message.hasUpdate()) dev.baton.protocol.StageTrace.record("u", message.getUpdate().getExecution().getTaskId()); else if (message.hasLoad()) dev.baton.protocol.StageTrace.record("q", message.getLoad().getTaskId());
    byte[] bytes = encodeMessage(message);
    messages.add(bytes);
    if (queuedBytes.addAndGet(bytes.length) >= FRAME_BYTES || openBatchCount.get() == 0) {
      wakeWriter();
    }
  }

  /** Holds further messages until the next call of this method or of {@link #finishBatch}. */
  void startBatch() {
    openBatchCount.incrementAndGet();
    flushMessages();
  }

  void finishBatch() {
    openBatchCount.decrementAndGet();
    flushMessages();
  }

  /** Replaces any unsent pong. It precedes the queued messages. */
  void setPong(long ping, Duration queueingDelay) {
    pong.set(
        encodeMessage(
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
   * Returns the next frame, which is valid until the next call. It may be empty after {@code
   * timeout} or {@link #wakeWriter}. Must always be called by the same thread.
   */
  ByteBuffer takeFrame(Duration timeout) throws InterruptedException {
    var unused = wakeups.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
    wakeups.drainPermits();
    byte[] pongBytes = pong.getAndSet(null);
    ByteBuffer takenFrame = pongBytes != null ? ByteBuffer.wrap(pongBytes) : removeMessages();
    flushMessages();
    return takenFrame;
  }

  private ByteBuffer removeMessages() {
    byte[] next = messages.peek();
    ByteBuffer removed;
    if (next != null && next.length > FRAME_BYTES) {
      removed = ByteBuffer.wrap(messages.remove());
    } else {
      frame.clear();
      for (; next != null && next.length <= frame.remaining(); next = messages.peek()) {
        frame.put(messages.remove());
      }
      removed = frame.flip();
    }
    queuedBytes.addAndGet(-removed.remaining());
    return removed;
  }

  private void flushMessages() {
    if (!messages.isEmpty()) {
      wakeWriter();
    }
  }

  /** Concatenated frames are one frame with all their messages. */
  private static byte[] encodeMessage(WorkerMessage message) {
    return WorkerFrame.newBuilder().addMessages(message).build().toByteArray();
  }
}
