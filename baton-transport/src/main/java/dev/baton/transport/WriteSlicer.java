package dev.baton.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CoalescingBufferQueue;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import java.nio.channels.ClosedChannelException;

/**
 * Passes queued output on in slices, between which the event loop serves its other connections.
 * {@link SslHandler} encrypts everything at a flush, and a socket copies a whole heap buffer, which
 * would delay their heartbeats.
 */
final class WriteSlicer extends ChannelDuplexHandler {
  static final int SLICE_BYTES = 128 << 10;

  /** Each read has up to 64 KiB. */
  private static final int READS_PER_SLICE = 2;

  private final CoalescingBufferQueue queue;
  private boolean isNextSlicePending;

  WriteSlicer(Channel channel) {
    queue = new CoalescingBufferQueue(channel, /* initSize= */ 16, /* updateWritability= */ true);
  }

  /** Adds {@code tlsHandler}, and limits what it decrypts at a time. */
  static void installTls(Channel channel, SslHandler tlsHandler) {
    channel
        .config()
        .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(READS_PER_SLICE);
    channel.pipeline().addLast(tlsHandler);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    queue.add((ByteBuf) message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (!isNextSlicePending) {
      writeSlice(context);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    queue.releaseAndFailAll(new ClosedChannelException());
  }

  private void writeSlice(ChannelHandlerContext context) {
    if (queue.isEmpty()) {
      return;
    }
    ChannelPromise promise = context.newPromise();
    ByteBuf slice = queue.remove(SLICE_BYTES, promise);
    isNextSlicePending = !queue.isEmpty();
    if (isNextSlicePending) {
      // Unlike an ordinary task, a scheduled one runs only after the next poll for I/O.
      promise.addListener(
          _ -> {
            var _ = context.executor().schedule(() -> writeSlice(context), 0, NANOSECONDS);
          });
    }
    var _ = context.writeAndFlush(slice, promise);
  }
}
