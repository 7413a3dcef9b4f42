package dev.baton.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;

/**
 * Drops a flush that follows no write. The HTTP/2 codec flushes after every read, and TLS would
 * allocate a buffer and call its engine each time.
 */
final class EmptyFlushFilter extends ChannelOutboundHandlerAdapter {
  private boolean hasUnflushedWrite = true;

  private EmptyFlushFilter() {}

  /** Does nothing if {@code channel} has no TLS. */
  static void installHandler(Channel channel) {
    ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
    if (tls != null) {
      channel.pipeline().addAfter(tls.name(), null, new EmptyFlushFilter());
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    hasUnflushedWrite = true;
    var _ = context.write(message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (hasUnflushedWrite) {
      hasUnflushedWrite = false;
      context.flush();
    }
  }
}
