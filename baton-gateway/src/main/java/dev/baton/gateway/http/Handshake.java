package dev.baton.gateway.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.net.HostAndPort;
import dev.baton.gateway.config.ProxyConfig;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.proxy.ProxyConnectionEvent;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLSession;

/**
 * The TCP handshake with one address, a proxy's tunnel, the TLS handshake and the HTTP/2 preface.
 *
 * <p>Invariant: no request is written, and no permit consumed, before all of these are complete.
 */
final class Handshake {
  /** The wait for a rejection of the client certificate may use this part of connect_timeout. */
  private static final int REJECTION_WAIT_DIVISOR = 6;

  private final long startedAtNanos = System.nanoTime();
  private final Channel channel;
  private final Endpoint endpoint;
  private final Promise<HttpConnection> result;

  private Handshake(Channel channel, Endpoint endpoint, Promise<HttpConnection> result) {
    this.channel = channel;
    this.endpoint = endpoint;
    this.result = result;
  }

  /** It has no timeout. Cancelling the promise closes the socket. */
  static Promise<HttpConnection> connectAddress(
      EventLoop eventLoop, Endpoint endpoint, InetAddress address) {
    ProxyConfig proxy = endpoint.proxy();
    var socketAddress = new InetSocketAddress(address, endpoint.getSocketPort());
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(
                ((IoEventLoop) eventLoop).isIoType(NioIoHandler.class)
                    ? NioSocketChannel.class
                    : EpollSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0);
    ChannelFuture connected =
        proxy == null
            ? bootstrap.handler(new ChannelInboundHandlerAdapter()).connect(socketAddress)
            : openTunnel(bootstrap, endpoint, proxy, socketAddress);
    var handshake = new Handshake(connected.channel(), endpoint, eventLoop.newPromise());
    var _ =
        connected.addListener(
            _ -> {
              if (!connected.isSuccess()) {
                handshake.result.tryFailure(connected.cause());
              } else if (proxy == null) {
                handshake.startProtocols();
              } else {
                handshake.channel.pipeline().addLast(handshake.new TunnelListener());
              }
            });
    return handshake.result.addListener(_ -> handshake.closeIfFailed());
  }

  /**
   * The future completes with the TCP handshake. A plaintext provider is tunneled too: a proxy that
   * forwards requests may repeat them, and its error replies could not be told from the provider's.
   */
  private static ChannelFuture openTunnel(
      Bootstrap bootstrap, Endpoint endpoint, ProxyConfig proxy, InetSocketAddress proxyAddress) {
    HttpProxyHandler tunnel =
        proxy.username() == null
            ? new HttpProxyHandler(proxyAddress)
            : new HttpProxyHandler(proxyAddress, proxy.username(), proxy.password());
    tunnel.setConnectTimeoutMillis(0); // ConnectAttempt enforces connect_timeout.
    String host = HostAndPort.fromHost(endpoint.url().getHost()).getHost();
    return bootstrap
        .disableResolver()
        .handler(tunnel)
        .connect(InetSocketAddress.createUnresolved(host, endpoint.getPort()));
  }

  private void startProtocols() {
    var _ =
        channel
            .closeFuture()
            .addListener(
                _ -> {
                  if (!result.isDone()) {
                    result.setFailure(
                        new IOException("The connection closed during the handshake"));
                  }
                });
    SslContext sslContext = endpoint.sslContext();
    if (sslContext == null) {
      startHttp("2".equals(endpoint.httpVersion()));
      return;
    }
    SslHandler tls =
        sslContext.newHandler(channel.alloc(), endpoint.url().getHost(), endpoint.getPort());
    tls.setHandshakeTimeoutMillis(0); // Netty's 10 s would override a longer connect_timeout.
    channel.pipeline().addLast(tls);
    var _ =
        tls.handshakeFuture()
            .addListener(
                handshake -> {
                  if (handshake.isSuccess()) {
                    finishTls(tls);
                  } else {
                    result.tryFailure(handshake.cause());
                  }
                });
  }

  /**
   * A TLS 1.3 server checks the client certificate after the client's handshake has ended, and may
   * reject it by closing without an alert. HTTP/1.1 has no preface that would show its decision, so
   * the connection waits for as long as the handshakes took, which is at least two round trips.
   */
  private void finishTls(SslHandler tls) {
    boolean isHttp2 = ApplicationProtocolNames.HTTP_2.equals(tls.applicationProtocol());
    SSLSession session = tls.engine().getSession();
    if (isHttp2
        || !session.getProtocol().equals("TLSv1.3")
        || session.getLocalCertificates() == null) {
      startHttp(isHttp2);
      return;
    }
    long waitNanos =
        Math.min(
            System.nanoTime() - startedAtNanos,
            endpoint.connectTimeout().toNanos() / REJECTION_WAIT_DIVISOR);
    var connection = new Http1Connection(channel, endpoint);
    var _ =
        connection.certificateRejection.thenAccept(
            alert -> result.tryFailure(new IOException(alert)));
    var _ = channel.eventLoop().schedule(() -> offerConnection(connection), waitNanos, NANOSECONDS);
  }

  private void offerConnection(HttpConnection connection) {
    connection.lastUsedAtNanos = System.nanoTime();
    result.trySuccess(connection);
  }

  private void startHttp(boolean isHttp2) {
    if (isHttp2) {
      var _ = new Http2Connection(channel, endpoint, result::trySuccess);
    } else {
      result.trySuccess(new Http1Connection(channel, endpoint));
    }
  }

  private void closeIfFailed() {
    if (!result.isSuccess()) {
      // The pool reports the cause, so the pipeline must not log it as unhandled.
      channel.pipeline().addLast(new ExceptionDiscarder());
      if (channel.isOpen()) {
        var _ = channel.close();
      }
    }
  }

  /**
   * Netty passes on the bytes that follow the proxy's reply, such as an HTTP/2 server's preface,
   * after this event but before it completes {@code connectFuture()}.
   */
  private final class TunnelListener extends ChannelInboundHandlerAdapter {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ProxyConnectionEvent) {
        context.pipeline().remove(this);
        startProtocols();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      result.tryFailure(cause);
    }
  }

  private static final class ExceptionDiscarder extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {}
  }
}
