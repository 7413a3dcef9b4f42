package dev.baton.server;

import dev.baton.gateway.http.BatchingSelectStrategy;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.transport.Transport;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Vert.x's epoll or NIO transport, on event loops with the {@link BatchingSelectStrategy}. */
final class BatchingTransport implements Transport {
  private static final Duration MIN_ITERATION_INTERVAL = Duration.ofMillis(2);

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
    };
  }
}
