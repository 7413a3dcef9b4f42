package dev.baton.server.worker;

import dev.baton.protocol.Limits;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;

/** Passes a channel's WebSocket messages to its {@link WorkerConnection}. */
final class FrameReader extends SimpleChannelInboundHandler<WebSocketFrame> {
  private final WorkerConnection connection;

  private FrameReader(WorkerConnection connection) {
    this.connection = connection;
  }

  static void addHandlers(ChannelPipeline pipeline, WorkerConnection connection) {
    pipeline.addLast(
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object fragment) {
            connection.renewLease();
            context.fireChannelRead(fragment);
          }
        },
        new WebSocketFrameAggregator(Limits.MAX_WORKER_FRAME_BYTES),
        new FrameReader(connection));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    switch (frame) {
      case BinaryWebSocketFrame _ -> connection.handleFrame(frame.content().nioBuffer());
      // The pong confirms the session, so none follows its end.
      case PingWebSocketFrame _ when connection.isOpen() -> {
        var _ = context.writeAndFlush(new PongWebSocketFrame(frame.content().retain()));
      }
      case CloseWebSocketFrame _ -> {
        connection.handleDisconnection();
        var _ = context.close();
      }
      default -> {}
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    connection.abortSession(String.valueOf(cause.getMessage()));
  }
}
