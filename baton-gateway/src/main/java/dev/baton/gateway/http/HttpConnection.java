package dev.baton.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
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
  final InetAddress address;
  final Endpoint endpoint;
  long lastReadAtNanos = System.nanoTime();
  long lastUsedAtNanos = System.nanoTime();
  // The TLS alert with which the server has rejected the client certificate.
  final CompletableFuture<String> certificateRejection = new CompletableFuture<>();
  // Completes once the socket is closed or half-closed.
  final Promise<Boolean> outputClosed;
  private Runnable capacityListener = () -> {};
  private int requestCount;
  private boolean retired;
  // The end of that request may still be in the socket.
  private boolean hasLargeSuccessfulRequest;
  private boolean resetsOnClose;

  HttpConnection(Channel channel, Endpoint endpoint, int keepAliveIntervalSeconds) {
    this.channel = channel;
    this.endpoint = endpoint;
    address = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    outputClosed = channel.eventLoop().newPromise();
    var _ = channel.closeFuture().addListener(_ -> outputClosed.trySuccess(true));

    TcpSockets.enableLossDetection(channel, keepAliveIntervalSeconds);
  }

  /** Returns how many exchanges the connection can carry at once. */
  abstract int getMaxExchangeCount();

  abstract boolean hasExchanges();

  /** Returns whether the reply of an open exchange has not started. */
  abstract boolean hasUnansweredExchange();

  /** Returns whether an open exchange cannot be resent. */
  abstract boolean hasUnrepeatableExchange();

  abstract boolean hasCapacity(long nowNanos);

  abstract void encodeRequest(Exchange exchange, long nowNanos);

  abstract void enforceTimeouts(long nowNanos);

  abstract void abortExchanges(String reason);

  /** Returns for how long a PING has been unanswered, or 0. */
  long getPingWaitNanos(long nowNanos) {
    return 0;
  }

  /** Returns for how long open HTTP/2 requests have waited without a read, or 0. */
  long getSilenceNanos(long nowNanos) {
    return 0;
  }

  void recordRead(long nowNanos) {
    lastReadAtNanos = nowNanos;
  }

  /** {@code capacityListener} runs whenever {@link #canSend} may have become true. */
  final void setCapacityListener(Runnable capacityListener) {
    this.capacityListener = capacityListener;
  }

  /** Encodes the request of {@code exchange}. The caller flushes the channel. */
  final void writeRequest(Exchange exchange, long nowNanos) {
    requestCount++;
    retired |= hasReachedRequestLimit();
    setResetOnClose(!hasLargeSuccessfulRequest);
    encodeRequest(exchange, nowNanos);
  }

  final boolean hasReachedRequestLimit() {
    return requestCount >= endpoint.maxRequestsPerConnection();
  }

  final boolean hasCarriedRequest() {
    return requestCount > 0;
  }

  /** The connection takes no further request, and is closed once its open ones have ended. */
  final void retireConnection() {
    retired = true;
  }

  /** Returns whether a request written now would go to the socket without waiting in a buffer. */
  final boolean canSend(long nowNanos) {
    return channel.isActive()
        && channel.isWritable()
        && !retired
        && !shouldClose(nowNanos)
        && hasCapacity(nowNanos);
  }

  final boolean shouldClose(long nowNanos) {
    return !hasExchanges()
        && (retired || nowNanos - lastUsedAtNanos > endpoint.idleTimeout().toNanos());
  }

  final boolean isRequestTimeoutExpired(Exchange exchange, long nowNanos) {
    return exchange.getWaitNanos(nowNanos) > endpoint.requestTimeout().toNanos();
  }

  /** Returns whether bytes of a request that has timed out may still be in the socket. */
  boolean hasAbandonedRequest() {
    return false;
  }

  /** Returns whether a server that reads a request after its reply also writes meanwhile. */
  boolean receivesDuringUpload() {
    return false;
  }

  /** A server can reply before it has read the request, whose end must then survive a close. */
  final void recordReplyStart(Exchange exchange) {
    if (!hasLargeSuccessfulRequest && exchange.isLargeSuccessfulRequest()) {
      hasLargeSuccessfulRequest = true;
      if (receivesDuringUpload()) {
        endpoint.confirmedUploads().addConnection(this);
      }
    }
    if (hasLargeSuccessfulRequest || (!hasAbandonedRequest() && !hasUnansweredExchange())) {
      setResetOnClose(false);
    }
  }

  /**
   * SO_LINGER=0 makes the kernel discard unacknowledged bytes when the socket closes, also if the
   * process is killed. It would otherwise retransmit an unanswered request after the takeover.
   */
  private void setResetOnClose(boolean isEnabled) {
    if (resetsOnClose != isEnabled && channel.isOpen()) {
      resetsOnClose = isEnabled;
      channel.config().setOption(ChannelOption.SO_LINGER, isEnabled ? 0 : -1);
    }
  }

  /** Closes a connection that has no exchanges, with a FIN unless a request is abandoned. */
  final void closeConnection() {
    setResetOnClose(hasAbandonedRequest());
    if (hasLargeSuccessfulRequest
        && receivesDuringUpload()
        && !hasAbandonedRequest()
        && channel.isActive()
        && channel.pipeline().get(LingeringClose.class) == null) {
      retireConnection();
      channel
          .pipeline()
          .addFirst(
              new LingeringClose(endpoint.requestTimeout(), () -> outputClosed.trySuccess(true)));
    }
    var _ = channel.close();
  }

  /** Reports the open exchanges as unanswered, and closes the connection. */
  final void closeForShutdown() {
    abortExchanges(CONNECTION_LOST);
    closeConnection();
  }

  /**
   * Resets the connection, so that the kernel discards unsent bytes instead of delivering them
   * late.
   */
  final void abortConnection(String reason) {
    abortExchanges(reason);
    if (channel.isOpen()) {
      setResetOnClose(true);
      // The first context skips the handlers that would wait to flush GOAWAY or close_notify.
      var _ = channel.pipeline().firstContext().close();
    }
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    recordRead(System.nanoTime());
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
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    logger.debug("The connection to {} failed", endpoint.url(), cause);
    abortConnection(CONNECTION_LOST);
  }
}
