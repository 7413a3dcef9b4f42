package dev.baton.gateway.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.time.Duration;

/**
 * As a channel's first handler, turns its close into a half-close, and discards input until the
 * peer closes or the timeout passes. A closed socket answers input with a reset, and discards the
 * bytes that it has not sent.
 */
final class LingeringClose extends ChannelDuplexHandler {
  private final Duration timeout;
  private final Runnable halfCloseListener;
  private boolean isHalfClosed;

  LingeringClose(Duration timeout, Runnable halfCloseListener) {
    this.timeout = timeout;
    this.halfCloseListener = halfCloseListener;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ReferenceCountUtil.release(message);
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    var channel = (DuplexChannel) context.channel();
    var _ = channel.closeFuture().addListener(_ -> promise.trySuccess());
    if (isHalfClosed) {
      return;
    }
    isHalfClosed = true;
    Future<?> timer =
        context.executor().schedule(() -> closeSocket(context), timeout.toNanos(), NANOSECONDS);
    var _ = channel.closeFuture().addListener(_ -> timer.cancel(false));
    var _ = channel.shutdownOutput();
    halfCloseListener.run();
  }

  private static void closeSocket(ChannelHandlerContext context) {
    var _ = context.close();
  }
}
