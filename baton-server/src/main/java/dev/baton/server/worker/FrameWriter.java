package dev.baton.server.worker;

import static com.google.common.base.Preconditions.checkState;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.WebSocketBase;
import io.vertx.core.http.WebSocketFrame;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Writes a frame as a sequence of WebSocket fragments. Encrypting a large history at once would
 * block the event loop for longer than the idle timeout of its workers.
 */
final class FrameWriter {
  private static final int MAX_FRAGMENT_BYTES = 512 << 10;

  /** Pings queue behind these bytes. Fewer would limit the throughput of a busy event loop. */
  static final int MAX_PENDING_BYTES = 2 << 20;

  private final WebSocketBase socket;
  private final Deque<WebSocketFrame> remainingFragments = new ArrayDeque<>();
  private final Runnable drainHandler;
  private int pendingBytes;

  /** {@code drainHandler} runs on the socket's event loop when {@link #isFull} becomes false. */
  FrameWriter(WebSocketBase socket, Runnable drainHandler) {
    this.socket = socket;
    this.drainHandler = drainHandler;
  }

  /** The socket's own check allows 16 fragments of any size beyond its byte limit. */
  boolean isFull() {
    return pendingBytes >= MAX_PENDING_BYTES;
  }

  void writeFirstFragment(Buffer bytes) {
    checkState(!hasRemainingFragments(), "The previous frame is unfinished");

    for (int offset = 0; offset < bytes.length(); offset += MAX_FRAGMENT_BYTES) {
      int endOffset = Math.min(offset + MAX_FRAGMENT_BYTES, bytes.length());
      Buffer payload = bytes.slice(offset, endOffset);
      boolean isFinal = endOffset == bytes.length();
      remainingFragments.add(
          offset == 0
              ? WebSocketFrame.binaryFrame(payload, isFinal)
              : WebSocketFrame.continuationFrame(payload, isFinal));
    }
    writeNextFragment();
  }

  boolean hasRemainingFragments() {
    return !remainingFragments.isEmpty();
  }

  void writeNextFragment() {
    WebSocketFrame fragment = remainingFragments.remove();
    int sizeBytes = fragment.binaryData().length();
    pendingBytes += sizeBytes;
    socket.writeFrame(fragment).onComplete(_ -> completeWrite(sizeBytes));
  }

  private void completeWrite(int sizeBytes) {
    boolean wasFull = isFull();
    pendingBytes -= sizeBytes;
    if (wasFull && !isFull()) {
      drainHandler.run();
    }
  }
}
