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
<<<<<<< HEAD
import java.util.function.Consumer;
||||||| 866e7f8
=======
import java.time.Duration;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
import org.jspecify.annotations.Nullable;

<<<<<<< HEAD
/** Vert.x's NIO transport, on event loops with the {@link BatchingSelectStrategy}. */
public final class BatchingTransport implements Transport {
  private final Consumer<Channel> channelInitializer;

  /** {@code channelInitializer} runs for each accepted channel, before Vert.x adds its handlers. */
  public BatchingTransport(Consumer<Channel> channelInitializer) {
    this.channelInitializer = channelInitializer;
  }
||||||| 866e7f8
/** Vert.x's NIO transport, on event loops with the {@link BatchingSelectStrategy}. */
final class BatchingTransport implements Transport {
=======
/** Vert.x's epoll or NIO transport, on event loops with the {@link BatchingSelectStrategy}. */
final class BatchingTransport implements Transport {
  private static final Duration MIN_ITERATION_INTERVAL = Duration.ofMillis(2);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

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
    IoHandlerFactory factory =
        BatchingSelectStrategy.createIoHandlerFactory(MIN_ITERATION_INTERVAL);
    if (Epoll.isAvailable()) {
      return new EpollTransport() {
        @Override
        public IoHandlerFactory ioHandlerFactory() {
          return factory;
        }
      };
    }
    return new NioTransport() {
      @Override
      public IoHandlerFactory ioHandlerFactory() {
        return factory;
      }

      @Override
      public void configure(TcpConfig config, boolean isDomainSocket, ServerBootstrap bootstrap) {
        super.configure(config, isDomainSocket, bootstrap);
        bootstrap.handler(new AcceptHandler());
      }
    };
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
