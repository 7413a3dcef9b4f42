package dev.baton.server.http.exchange;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;

/**
 * Reports only the first failed write of an HTTP/2 connection to its codec. Vert.x passes each
 * failure to every stream, so the loss of a busy connection would take quadratic time, and block
 * its event loop for seconds. The first failure fails all streams and closes the connection.
 */
public final class WriteFailureFilter extends ChannelOutboundHandlerAdapter {
  private boolean hasFailed;

  WriteFailureFilter() {}

  /** {@code connection} must use HTTP/2. */
  public static void installHandler(HttpConnection connection) {
    ChannelPipeline pipeline = ((ConnectionBase) connection).channel().pipeline();
    pipeline.addBefore(
        pipeline.context(Http2ConnectionHandler.class).name(), null, new WriteFailureFilter());
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (hasFailed) {
      ReferenceCountUtil.release(message);
      promise.trySuccess();
      return;
    }
    context
        .write(message)
        .addListener(
            result -> {
              if (result.isSuccess() || hasFailed) {
                promise.trySuccess();
              } else {
                hasFailed = true;
                promise.tryFailure(result.cause());
              }
            });
  }
}
