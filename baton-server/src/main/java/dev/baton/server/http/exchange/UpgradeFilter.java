package dev.baton.server.http.exchange;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.vertx.core.http.impl.http2.codec.Http1xUpgradeToH2CHandler;
import io.vertx.core.http.impl.tcp.Http1xOrH2CHandler;

/**
 * Keeps a plaintext request on HTTP/1.1 if its body may follow later. Vert.x would switch to HTTP/2
 * directly after the head, even without the 100 that RFC 9110 requires first, and curl then sends
 * no more of the body.
 */
public final class UpgradeFilter extends ChannelInboundHandlerAdapter {
  /** Up to this size, curl writes the body together with the head. */
  private static final long MAX_UPGRADED_BODY_BYTES = 64 << 10;

  /**
   * Vert.x adds its upgrade handler once it has recognized HTTP/1.1, and passes it the same buffer.
   * Single bytes up to that point let the filter be inserted before a request head is complete.
   */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var buffer = (ByteBuf) message;
    ChannelPipeline pipeline = context.pipeline();
    while (pipeline.get(Http1xOrH2CHandler.class) != null) {
      if (!buffer.isReadable()) {
        buffer.release();
        return;
      }
      context.fireChannelRead(buffer.readRetainedSlice(1));
    }
    ChannelHandlerContext upgradeContext = pipeline.context(Http1xUpgradeToH2CHandler.class);
    if (upgradeContext != null) {
      pipeline.addBefore(upgradeContext.name(), null, new FirstRequestFilter());
    }
    pipeline.remove(this);
    context.fireChannelRead(buffer);
  }

  private static boolean mayDelayBody(HttpRequest request) {
    return HttpUtil.is100ContinueExpected(request)
        || (request.decoderResult().isSuccess()
            && HttpUtil.getContentLength(request, 0L) > MAX_UPGRADED_BODY_BYTES);
  }

  /** Vert.x upgrades only the first request of a connection. */
  private static final class FirstRequestFilter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest request && mayDelayBody(request)) {
        request.headers().remove(HttpHeaderNames.UPGRADE);
      }
      context.pipeline().remove(this);
      context.fireChannelRead(message);
    }
  }
}
