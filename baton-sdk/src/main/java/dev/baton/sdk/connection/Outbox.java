package dev.baton.sdk.connection;

import dev.baton.protocol.WorkerFrame;
import dev.baton.protocol.WorkerMessage;
import java.time.Duration;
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

  private final Queue<WorkerMessage> messages = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable WorkerMessage> pong = new AtomicReference<>();
  private final Semaphore wakeups = new Semaphore(0);

  void addMessage(WorkerMessage message) {
    messages.add(message);
    wakeWriter();
  }

  /** Replaces any unsent pong. It precedes the queued messages. */
  void setPong(long ping, Duration queueingDelay) {
    pong.set(
        WorkerMessage.newBuilder()
            .setPong(ping)
            .setQueueingDelayMillis(queueingDelay.toMillis())
            .build());
    wakeWriter();
  }

  void wakeWriter() {
    wakeups.release();
  }

  /** Returns the next frame, which is empty after {@code timeout} or {@link #wakeWriter}. */
  WorkerFrame takeFrame(Duration timeout) throws InterruptedException {
    if (!messages.isEmpty() || wakeups.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      wakeups.drainPermits();
    }
    WorkerFrame.Builder frame = WorkerFrame.newBuilder();
    WorkerMessage message = pong.getAndSet(null);
    if (message != null) {
      frame.addMessages(message);
    }
    int byteCount = 0;
    while (byteCount < TARGET_FRAME_BYTES && (message = messages.poll()) != null) {
      frame.addMessages(message);
      byteCount += message.getSerializedSize();
    }
    return frame.build();
  }

  static boolean isFull(WorkerFrame frame) {
    return frame.getSerializedSize() >= TARGET_FRAME_BYTES;
  }
}
