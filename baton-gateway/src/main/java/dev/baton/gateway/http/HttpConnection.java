package dev.baton.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state that HTTP/1.1 and HTTP/2 connections share. It is the last handler of its channel. */
abstract sealed class HttpConnection extends ChannelInboundHandlerAdapter
    permits Http1Connection, Http2Connection {
  static final String CONNECTION_LOST = "connection_lost";
  static final String REQUEST_TIMEOUT = "request_timeout";
  static final String MALFORMED_RESPONSE = "malformed_response";

  private static final Logger logger = LoggerFactory.getLogger(HttpConnection.class);

  final Channel channel;
  final Endpoint endpoint;
  long lastReadAtNanos = System.nanoTime();
  long lastUsedAtNanos = System.nanoTime();
  private Runnable capacityListener = () -> {};

  HttpConnection(Channel channel, Endpoint endpoint) {
    this.channel = channel;
    this.endpoint = endpoint;
  }

  /** Returns how many exchanges the connection can carry at once. */
  abstract int getMaxExchangeCount();

  abstract boolean hasExchanges();

  abstract boolean hasCapacity(long nowNanos);

  /** Encodes the request of {@code exchange}. The caller flushes the channel. */
  abstract void writeRequest(Exchange exchange, long nowNanos);

  abstract void enforceTimeouts(long nowNanos);

  abstract void abortExchanges(String reason);

  /** Returns for how long a PING has been unanswered, or 0. */
  long getPingWaitNanos(long nowNanos) {
    return 0;
  }

  /** Sets the listener that runs whenever {@link #canSend} may have become true. */
  final void setCapacityListener(Runnable listener) {
    capacityListener = listener;
  }

  /** Returns whether a request written now would go to the socket without waiting in a buffer. */
  final boolean canSend(long nowNanos) {
    return channel.isActive()
        && channel.isWritable()
        && !isIdleTimeoutExpired(nowNanos)
        && hasCapacity(nowNanos);
  }

  final boolean isIdleTimeoutExpired(long nowNanos) {
    return !hasExchanges() && nowNanos - lastUsedAtNanos > endpoint.idleTimeout().toNanos();
  }

  final boolean isRequestTimeoutExpired(Exchange exchange, long nowNanos) {
    return exchange.getWaitNanos(nowNanos) > endpoint.requestTimeout().toNanos();
  }

  final void closeConnection() {
    var _ = channel.close();
  }

  /**
   * Resets the connection, so that the kernel discards unsent bytes instead of delivering them
   * late.
   */
  final void abortConnection(String reason) {
    abortExchanges(reason);
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      // The first context skips the handlers that would wait to flush GOAWAY or close_notify.
      var _ = channel.pipeline().firstContext().close();
    }
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    lastReadAtNanos = System.nanoTime();
    capacityListener.run();
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    capacityListener.run();
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    abortExchanges(CONNECTION_LOST);
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    logger.debug("The connection to {} failed", endpoint.url(), cause);
    abortConnection(CONNECTION_LOST);
  }
}
