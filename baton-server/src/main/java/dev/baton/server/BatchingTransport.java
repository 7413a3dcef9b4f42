package dev.baton.server;

import dev.baton.gateway.http.BatchingSelectStrategy;
import io.netty.channel.IoHandlerFactory;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.transport.Transport;
import org.jspecify.annotations.Nullable;

/** Vert.x's NIO transport, on event loops with the {@link BatchingSelectStrategy}. */
final class BatchingTransport implements Transport {
  @Override
  public String name() {
    return "batching-nio";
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
  public NioTransport implementation() {
    return new NioTransport() {
      @Override
      public IoHandlerFactory ioHandlerFactory() {
        return BatchingSelectStrategy.createIoHandlerFactory();
      }
    };
  }
}
