package dev.baton.server.http.exchange;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;

/**
 * Moves a flush behind the tasks that are queued on the event loop, so that their replies share a
 * TLS record and a system call.
 *
 * <p>It is the last handler of the pipeline, so it sees only the flushes of replies. Those of the
 * HTTP/2 codec must pass at once: holding them back makes its flow controller miss a change of
 * writability, which stalls streams. See journal/http-cost.md.
 */
public final class FlushBatcher extends ChannelOutboundHandlerAdapter {
  private boolean isFlushQueued;

  FlushBatcher() {}

  /** {@code connection} must use HTTP/2. */
  public static void installHandler(HttpConnection connection) {
    ((ConnectionBase) connection).channel().pipeline().addLast(new FlushBatcher());
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (!isFlushQueued) {
      isFlushQueued = true;
      context
          .executor()
          .execute(
              () -> {
                isFlushQueued = false;
                context.flush();
              });
    }
  }
}
