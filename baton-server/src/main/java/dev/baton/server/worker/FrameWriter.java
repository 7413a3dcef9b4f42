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

  private final WebSocketBase socket;
  private final Deque<WebSocketFrame> remainingFragments = new ArrayDeque<>();

  FrameWriter(WebSocketBase socket) {
    this.socket = socket;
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
    socket.writeFrame(remainingFragments.remove());
  }
}
