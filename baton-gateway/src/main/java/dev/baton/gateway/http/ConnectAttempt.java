package dev.baton.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Ints;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import jdk.net.ExtendedSocketOptions;

/** Name resolution, the TCP and TLS handshakes and the HTTP/2 preface of one new connection. */
final class ConnectAttempt {
  private static final int KEEP_ALIVE_INTERVAL_SECONDS = 2;
  private static final int KEEP_ALIVE_PROBE_COUNT = 5;

  /** The system resolver blocks in native code, which would pin a virtual thread's carrier. */
  private static final Executor RESOLVER_THREADS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("baton-resolver-", 0).factory());

  private final EventLoop eventLoop;
  private final Endpoint endpoint;
  private final Promise<HttpConnection> result;

  private ConnectAttempt(EventLoop eventLoop, Endpoint endpoint) {
    this.eventLoop = eventLoop;
    this.endpoint = endpoint;
    result = eventLoop.newPromise();
  }

  /** The future completes on {@code eventLoop}, within the connect timeout. */
  static Future<HttpConnection> openConnection(EventLoop eventLoop, Endpoint endpoint) {
    var attempt = new ConnectAttempt(eventLoop, endpoint);
    long timeoutMillis = endpoint.connectTimeout().toMillis();
    Future<?> timeout =
        eventLoop.schedule(
            () ->
                attempt.result.tryFailure(
                    new ConnectTimeoutException(
                        "connect_timeout=" + timeoutMillis + "ms has passed")),
            timeoutMillis,
            MILLISECONDS);
    RESOLVER_THREADS.execute(attempt::resolveHost);
    return attempt.result.addListener(_ -> timeout.cancel(false));
  }

  private void resolveHost() {
    try {
      List<InetAddress> addresses = List.of(InetAddress.getAllByName(endpoint.url().getHost()));
      eventLoop.execute(() -> connectSocket(addresses, 0));
    } catch (UnknownHostException e) {
      result.tryFailure(e);
    } catch (RejectedExecutionException _) {
      // The gateway has closed, and no request waits for this connection.
    }
  }

  private void connectSocket(List<InetAddress> addresses, int index) {
    // An address that drops packets must leave time for the next one.
    long timeoutMillis = endpoint.connectTimeout().toMillis() / Math.min(addresses.size(), 2);
    ChannelFuture connected =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Ints.saturatedCast(timeoutMillis))
            // HTTP/1.1 has no PING, so only TCP can detect a dead peer before the request timeout.
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(
                NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
                KEEP_ALIVE_INTERVAL_SECONDS)
            .option(
                NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
                KEEP_ALIVE_INTERVAL_SECONDS)
            .option(
                NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), KEEP_ALIVE_PROBE_COUNT)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(addresses.get(index), endpoint.getPort());
    var _ =
        connected.addListener(
            _ -> {
              if (connected.isSuccess()) {
                startHandshake(connected.channel());
              } else if (index + 1 < addresses.size() && !result.isDone()) {
                connectSocket(addresses, index + 1);
              } else {
                result.tryFailure(connected.cause());
              }
            });
  }

  private void startHandshake(Channel channel) {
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
      startHttp(channel, "2".equals(endpoint.httpVersion()));
    } else {
      SslHandler tls =
          sslContext.newHandler(channel.alloc(), endpoint.url().getHost(), endpoint.getPort());
      tls.setHandshakeTimeoutMillis(0); // Netty's 10 s would override a longer connect_timeout.
      channel.pipeline().addLast(tls);
      var _ =
          tls.handshakeFuture()
              .addListener(
                  handshake -> {
                    if (handshake.isSuccess()) {
                      startHttp(
                          channel,
                          ApplicationProtocolNames.HTTP_2.equals(tls.applicationProtocol()));
                    } else {
                      result.tryFailure(handshake.cause());
                    }
                  });
    }
    var _ =
        result.addListener(
            _ -> {
              if (!result.isSuccess()) {
                // The pool reports the cause, so the pipeline must not log it as unhandled.
                channel.pipeline().addLast(new ExceptionDiscarder());
                var _ = channel.close();
              }
            });
  }

  private void startHttp(Channel channel, boolean isHttp2) {
    if (isHttp2) {
      var _ = new Http2Connection(channel, endpoint, result::trySuccess);
    } else {
      result.trySuccess(new Http1Connection(channel, endpoint));
    }
  }

  private static final class ExceptionDiscarder extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {}
  }
}
