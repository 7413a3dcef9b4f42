package dev.baton.server.worker;

import com.google.common.primitives.Bytes;
import dev.baton.protocol.Limits;
import dev.baton.protocol.ServerFrame;
import dev.baton.protocol.ServerMessage;
import dev.baton.server.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The messages that await sending to one worker. Any thread adds, and one thread removes.
 *
 * <p>Other messages pass the queued histories, so that a takeover's loads do not delay running
 * tasks. A history is read asynchronously, so a worker expects no order between the two.
 */
final class OutboundQueue {
  static final long MAX_QUEUED_BYTES = 4L * Limits.MAX_HISTORY_BYTES;

  /** A frame is closed at this size, so it exceeds it by less than one message. */
  private static final int TARGET_FRAME_BYTES = 256 << 10;

  private final Queue<byte[]> messages = new ConcurrentLinkedQueue<>();
  private final Queue<byte[]> histories = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final MemoryBudget historyBudget;

  /** Covers the queued histories, and those of the frame that was removed last. */
  private final MemoryBudget.Reservation historyMemory;

  private volatile boolean overflowed;
  private boolean isDiscarded;
  private long frameHistoryBytes;

  OutboundQueue(MemoryBudget historyBudget) {
    this.historyBudget = historyBudget;
    historyMemory = historyBudget.createReservation();
  }

  /** See {@link dev.baton.core.port.WorkerSession#tryReserveLoad}. */
  @Nullable Runnable tryReserveLoad(long historyBytes) {
    // The events and their encoding exist at the same time. A load cannot be refused, so one that
    // exceeds the limit runs alone.
    long loadBytes = 2 * historyBytes;
    MemoryBudget.Reservation reservation = historyBudget.createReservation();
    return reservation.tryResize(Math.min(loadBytes, historyBudget.getLimitBytes(loadBytes)))
        ? reservation::release
        : null;
  }

  /** After an overflow every message is dropped, so that the worker never sees a gap. */
  void addMessage(ServerMessage message) {
    // Encoded by the caller, whose processor has the message in its cache.
    byte[] frame = encodeFrame(message);
    if (overflowed || queuedBytes.addAndGet(frame.length) > MAX_QUEUED_BYTES) {
      overflowed = true;
    } else if (message.getHistory().getEventsCount() > 0) {
      addHistory(frame);
    } else {
      messages.add(frame);
    }
  }

  private synchronized void addHistory(byte[] frame) {
    if (!isDiscarded) {
      historyMemory.forceResize(historyMemory.getSizeBytes() + frame.length);
      histories.add(frame);
    }
  }

  boolean hasOverflowed() {
    return overflowed;
  }

  boolean isEmpty() {
    return messages.isEmpty() && histories.isEmpty();
  }

  /** Frees the messages of an ended session, whose socket may take minutes to close. */
  synchronized void discardMessages() {
    isDiscarded = true;
    messages.clear();
    histories.clear();
    frameHistoryBytes = 0;
    historyMemory.release();
  }

  /** Records that the socket has taken the frame that was removed last. */
  synchronized void releaseFrame() {
    historyMemory.forceResize(historyMemory.getSizeBytes() - frameHistoryBytes);
    frameHistoryBytes = 0;
  }

  /** Concatenated frames are one frame with all their messages. */
  byte[] removeFrame() {
    releaseFrame();
    List<byte[]> parts = new ArrayList<>();
    int byteCount = 0;
    while (byteCount < TARGET_FRAME_BYTES && !isEmpty()) {
      boolean isHistory = messages.isEmpty();
      parts.add((isHistory ? histories : messages).remove());
      frameHistoryBytes += isHistory ? parts.getLast().length : 0;
      byteCount += parts.getLast().length;
    }
    queuedBytes.addAndGet(-byteCount);
    return Bytes.concat(parts.toArray(byte[][]::new));
  }

  static byte[] encodeFrame(ServerMessage message) {
    return ServerFrame.newBuilder().addMessages(message).build().toByteArray();
  }
}
