package dev.baton.sdk.connection;

import static dev.baton.protocol.WorkerFrame.MESSAGES_FIELD_NUMBER;

import com.google.protobuf.CodedOutputStream;
import dev.baton.protocol.WorkerFrame;
import dev.baton.protocol.WorkerMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One session's unsent messages. The executions bound its size: each blocks for a reply after its
 * update, and a session whose writes stall is closed by the server.
 *
 * <p>The updates that one frame from the server causes form a batch, which leaves with one system
 * call. Batches so grow with the load, and no message waits for a timer.
 */
final class Outbox {
  /** A pong waits for at most one frame, so only a single message makes a larger one. */
  static final int FRAME_BYTES = WebSocketWriter.MAX_FRAGMENT_BYTES;

  private static final ByteBuffer NO_FRAME = ByteBuffer.allocate(0);

  private final Semaphore wakeups = new Semaphore(0);
  private final Deque<ByteBuffer> frames = new ArrayDeque<>();
  private @Nullable WorkerMessage pong;
  private ByteBuffer takenFrame = NO_FRAME;
  private @Nullable ByteBuffer spareBuffer;
  private int openBatchCount;

  void addMessage(WorkerMessage message) {
    int byteCount = CodedOutputStream.computeMessageSize(MESSAGES_FIELD_NUMBER, message);
    synchronized (this) {
      if (frames.isEmpty() || frames.getLast().remaining() < byteCount) {
        frames.add(allocateBuffer(byteCount));
        if (openBatchCount == 0 || frames.size() > 1) {
          wakeWriter();
        }
      }
      // Encoded by the caller, whose processor has the message in its cache.
      appendMessage(frames.getLast(), message, byteCount);
    }
  }

  /** Holds further messages until the next call of this method or of {@link #finishBatch}. */
  synchronized void startBatch() {
    openBatchCount++;
    flushFrames();
  }

  synchronized void finishBatch() {
    openBatchCount--;
    flushFrames();
  }

  /** Replaces any unsent pong. It precedes the queued messages. */
  synchronized void setPong(long ping, Duration queueingDelay) {
    pong =
        WorkerMessage.newBuilder()
            .setPong(ping)
            .setQueueingDelayMillis(queueingDelay.toMillis())
            .build();
    wakeWriter();
  }

  void wakeWriter() {
    wakeups.release();
  }

  /**
   * Returns the next frame, which is valid until the next call. It may be empty after {@code
   * timeout} or {@link #wakeWriter}.
   */
  ByteBuffer takeFrame(Duration timeout) throws InterruptedException {
    var unused = wakeups.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
    synchronized (this) {
      wakeups.drainPermits();
      if (takenFrame.capacity() == FRAME_BYTES) {
        spareBuffer = takenFrame.clear();
      }
      if (pong != null) {
        takenFrame =
            ByteBuffer.wrap(WorkerFrame.newBuilder().addMessages(pong).build().toByteArray());
        pong = null;
      } else {
        takenFrame = frames.isEmpty() ? NO_FRAME : frames.remove().flip();
      }
      flushFrames();
      return takenFrame;
    }
  }

  private void flushFrames() {
    if (!frames.isEmpty()) {
      wakeWriter();
    }
  }

  private ByteBuffer allocateBuffer(int messageBytes) {
    ByteBuffer spare = spareBuffer;
    if (spare == null || messageBytes > FRAME_BYTES) {
      return ByteBuffer.allocate(Math.max(FRAME_BYTES, messageBytes));
    }
    spareBuffer = null;
    return spare;
  }

  /** A frame's encoding is that of its repeated field, so a message can be appended to it. */
  private static void appendMessage(ByteBuffer frame, WorkerMessage message, int byteCount) {
    try {
      CodedOutputStream.newInstance(
              frame.array(), frame.arrayOffset() + frame.position(), byteCount)
          .writeMessage(MESSAGES_FIELD_NUMBER, message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    frame.position(frame.position() + byteCount);
  }
}
