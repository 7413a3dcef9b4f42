package dev.baton.server.worker;

import dev.baton.protocol.Limits;
import dev.baton.protocol.ServerFrame;
import dev.baton.protocol.ServerMessage;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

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
  private volatile boolean overflowed;

  /** After an overflow every message is dropped, so that the worker never sees a gap. */
  void addMessage(ServerMessage message) {
    // Encoded by the caller, whose processor has the message in its cache.
    byte[] frame = encodeFrame(message);
    if (overflowed || queuedBytes.addAndGet(frame.length) > MAX_QUEUED_BYTES) {
      overflowed = true;
    } else if (message.getHistory().getEventsCount() > 0) {
      histories.add(frame);
    } else {
      messages.add(frame);
    }
  }

  boolean hasOverflowed() {
    return overflowed;
  }

  boolean isEmpty() {
    return messages.isEmpty() && histories.isEmpty();
  }

  /** Frees the messages of an ended session, whose socket may take minutes to close. */
  void discardMessages() {
    messages.clear();
    histories.clear();
  }

  /** Concatenated frames are one frame with all their messages. */
  Buffer removeFrame() {
    List<byte[]> parts = new ArrayList<>();
    int byteCount = 0;
    while (byteCount < TARGET_FRAME_BYTES && !isEmpty()) {
      parts.add((messages.isEmpty() ? histories : messages).remove());
      byteCount += parts.getLast().length;
    }
    Buffer frame = Buffer.buffer(byteCount);
    parts.forEach(frame::appendBytes);
    queuedBytes.addAndGet(-frame.length());
    return frame;
  }

  static byte[] encodeFrame(ServerMessage message) {
    return ServerFrame.newBuilder().addMessages(message).build().toByteArray();
  }
}
