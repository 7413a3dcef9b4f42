package dev.baton.gateway.http;

import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.time.Duration;

/**
 * The connections whose provider may still be reading a request that it has confirmed. They must
 * end with a {@link LingeringClose} before the process does. It is thread-safe.
 */
public final class ConfirmedUploads {
  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);

  /** Blocks until the providers have closed these connections, or {@code timeout} has passed. */
  public void finishUploads(Duration timeout) {
    for (var channel : channels) {
      HttpConnection connection = channel.pipeline().get(HttpConnection.class);
      if (connection != null) {
        channel.eventLoop().execute(connection::closeForShutdown);
      }
    }
    channels.newCloseFuture().awaitUninterruptibly(timeout.toMillis());
  }

  void addConnection(HttpConnection connection) {
    channels.add(connection.channel);
  }
}
