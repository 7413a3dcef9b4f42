package dev.baton.server.worker;

import dev.baton.protocol.Limits;
import dev.baton.protocol.ServerFrame;
import dev.baton.protocol.ServerMessage;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** The messages that await sending to one worker. Any thread adds, and one thread removes. */
final class OutboundQueue {
  static final long MAX_QUEUED_BYTES = 4L * Limits.MAX_HISTORY_BYTES;

  /** A frame is closed at this size, so it exceeds it by less than one message. */
  private static final int TARGET_FRAME_BYTES = 256 << 10;

  private final Queue<ServerMessage> messages = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private volatile boolean overflowed;

  /** After an overflow every message is dropped, so that the worker never sees a gap. */
  void addMessage(ServerMessage message) {
    if (overflowed || queuedBytes.addAndGet(message.getSerializedSize()) > MAX_QUEUED_BYTES) {
      overflowed = true;
    } else {
      messages.add(message);
    }
  }

  boolean hasOverflowed() {
    return overflowed;
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  /** Frees the messages of an ended session, whose socket may take minutes to close. */
  void discardMessages() {
    messages.clear();
  }

  ServerFrame removeFrame() {
    ServerFrame.Builder frame = ServerFrame.newBuilder();
    int sizeBytes = 0;
    while (sizeBytes < TARGET_FRAME_BYTES && !messages.isEmpty()) {
      ServerMessage message = messages.remove();
      frame.addMessages(message);
      sizeBytes += message.getSerializedSize();
    }
    queuedBytes.addAndGet(-sizeBytes);
    return frame.build();
  }
}
