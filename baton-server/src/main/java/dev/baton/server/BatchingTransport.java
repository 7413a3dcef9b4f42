package dev.baton.server;

import dev.baton.gateway.http.BatchingSelectStrategy;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Vert.x's epoll or NIO transport, on event loops with the {@link BatchingSelectStrategy}. */
public final class BatchingTransport implements Transport {
  private static final Duration MIN_ITERATION_INTERVAL = Duration.ofMillis(2);

  private final Consumer<Channel> channelInitializer;

  /** {@code channelInitializer} runs for each accepted channel, before Vert.x adds its handlers. */
  public BatchingTransport(Consumer<Channel> channelInitializer) {
    this.channelInitializer = channelInitializer;
  }

  @Override
  public String name() {
    return "batching";
  }

  @Override
  public boolean available() {
    return true;
  }

  @Override
  public @Nullable Throwable unavailabilityCause() {
    return null;
  }

  @Override
  public io.vertx.core.spi.transport.Transport implementation() {
    return Epoll.isAvailable() ? new BatchingEpollTransport() : new BatchingNioTransport();
  }

  private final class BatchingEpollTransport extends EpollTransport {
    @Override
    public IoHandlerFactory ioHandlerFactory() {
      return BatchingSelectStrategy.createIoHandlerFactory(MIN_ITERATION_INTERVAL);
    }

    @Override
    public void configure(TcpConfig config, boolean isDomainSocket, ServerBootstrap bootstrap) {
      super.configure(config, isDomainSocket, bootstrap.handler(new AcceptHandler()));
    }
  }

  private final class BatchingNioTransport extends NioTransport {
    @Override
    public IoHandlerFactory ioHandlerFactory() {
      return BatchingSelectStrategy.createIoHandlerFactory(MIN_ITERATION_INTERVAL);
    }

    @Override
    public void configure(TcpConfig config, boolean isDomainSocket, ServerBootstrap bootstrap) {
      super.configure(config, isDomainSocket, bootstrap.handler(new AcceptHandler()));
    }
  }

  /** Belongs to a listening channel, whose messages are the accepted channels. */
  @ChannelHandler.Sharable
  private final class AcceptHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ((Channel) message)
          .pipeline()
          .addLast(
              new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                  channelInitializer.accept(channel);
                }
              });
      context.fireChannelRead(message);
    }
  }
}
