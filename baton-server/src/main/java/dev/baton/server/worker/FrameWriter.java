package dev.baton.server.worker;

import static com.google.common.base.Preconditions.checkState;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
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

  private final Channel channel;
  private final Deque<WebSocketFrame> remainingFragments = new ArrayDeque<>();
  private final Runnable drainHandler;
  private int pendingBytes;

  /** {@code drainHandler} runs on the channel's event loop when {@link #isFull} becomes false. */
  FrameWriter(Channel channel, Runnable drainHandler) {
    this.channel = channel;
    this.drainHandler = drainHandler;
  }

  boolean isFull() {
    return pendingBytes >= MAX_PENDING_BYTES;
  }

  void writeFirstFragment(byte[] bytes) {
    checkState(!hasRemainingFragments(), "The previous frame is unfinished");

    for (int offset = 0; offset < bytes.length; offset += MAX_FRAGMENT_BYTES) {
      int length = Math.min(MAX_FRAGMENT_BYTES, bytes.length - offset);
      ByteBuf payload = Unpooled.wrappedBuffer(bytes, offset, length);
      boolean isFinal = offset + length == bytes.length;
      remainingFragments.add(
          offset == 0
              ? new BinaryWebSocketFrame(isFinal, /* rsv= */ 0, payload)
              : new ContinuationWebSocketFrame(isFinal, /* rsv= */ 0, payload));
    }
    writeNextFragment();
  }

  boolean hasRemainingFragments() {
    return !remainingFragments.isEmpty();
  }

  void writeNextFragment() {
    WebSocketFrame fragment = remainingFragments.remove();
    int sizeBytes = fragment.content().readableBytes();
    pendingBytes += sizeBytes;
    var _ = channel.writeAndFlush(fragment).addListener(_ -> completeWrite(sizeBytes));
  }

  private void completeWrite(int sizeBytes) {
    boolean wasFull = isFull();
    pendingBytes -= sizeBytes;
    if (wasFull && !isFull()) {
      drainHandler.run();
    }
  }
}
