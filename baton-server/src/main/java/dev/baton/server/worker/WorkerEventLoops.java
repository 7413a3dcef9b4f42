package dev.baton.server.worker;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.function.Consumer;

/**
 * The threads of the workers' sessions. A session starts as a request to the HTTP API, and its
 * channel then moves here, so that no client request can delay its pings or its tasks.
 */
final class WorkerEventLoops implements AutoCloseable {
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          THREAD_COUNT,
          new DefaultThreadFactory("worker-io", /* daemon= */ true),
          Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());

  /**
   * Must be called on the event loop of {@code channel}, directly after its WebSocket handshake.
   * {@code initializer} runs on the new event loop, and adds the handlers of the WebSocket frames.
   */
  void adoptChannel(Channel channel, Consumer<Channel> initializer) {
    channel.config().setAutoRead(false);
    ChannelPipeline pipeline = channel.pipeline();
    for (ChannelHandler handler : pipeline.toMap().values()) {
      if (!(handler instanceof SslHandler
          || handler instanceof WebSocketFrameDecoder
          || handler instanceof WebSocketFrameEncoder)) {
        pipeline.remove(handler);
      }
    }
    pipeline.addLast(new FlowControlHandler()); // Keeps frames that are read before the move.
    var _ = channel.deregister().addListener(_ -> registerChannel(channel, initializer));
  }

  private void registerChannel(Channel channel, Consumer<Channel> initializer) {
    // A failed registration closes the channel.
    var _ =
        eventLoops
            .register(channel)
            .addListener(
                registration -> {
                  if (registration.isSuccess()) {
                    initializer.accept(channel);
                    channel.config().setAutoRead(true);
                  }
                });
  }

  @Override
  public void close() {
    var _ = eventLoops.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
  }
}
