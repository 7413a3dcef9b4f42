package dev.baton.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.util.List;

/**
 * Opens one connection to any address of a host. The next address is tried when a handshake has
 * failed or used its part of the connect timeout, and the first handshake to complete is kept.
 */
final class ConnectAttempt {
  private final EventLoop eventLoop;
  private final Endpoint endpoint;
  private final List<InetAddress> addresses;
  private final Promise<HttpConnection> result;
  private int startedCount;
  private int failedCount;

  private ConnectAttempt(
      EventLoop eventLoop,
      Endpoint endpoint,
      List<InetAddress> addresses,
      Promise<HttpConnection> result) {
    this.eventLoop = eventLoop;
    this.endpoint = endpoint;
    this.addresses = addresses;
    this.result = result;
  }

  /** The future completes on {@code eventLoop}, within the connect timeout. */
  static Future<HttpConnection> openConnection(
      EventLoop eventLoop, Endpoint endpoint, Future<List<InetAddress>> lookup) {
    Promise<HttpConnection> result = eventLoop.newPromise();
    long timeoutMillis = endpoint.connectTimeout().toMillis();
    Future<?> timeout =
        eventLoop.schedule(
            () ->
                result.tryFailure(
                    new ConnectTimeoutException(
                        "connect_timeout=" + timeoutMillis + "ms has passed")),
            timeoutMillis,
            MILLISECONDS);
    var _ =
        lookup.addListener(
            _ -> {
              if (lookup.isSuccess()) {
                new ConnectAttempt(eventLoop, endpoint, lookup.getNow(), result).startHandshake();
              } else {
                result.tryFailure(lookup.cause());
              }
            });
    return result.addListener(_ -> timeout.cancel(false));
  }

  private void startHandshake() {
    if (result.isDone() || startedCount == addresses.size()) {
      return;
    }
    Promise<HttpConnection> handshake =
        Handshake.connectAddress(eventLoop, endpoint, addresses.get(startedCount++));
    Future<?> fallback =
        eventLoop.schedule(
            this::startHandshake,
            endpoint.connectTimeout().toMillis() / addresses.size(),
            MILLISECONDS);
    var _ = result.addListener(_ -> handshake.cancel(false));
    var _ =
        handshake.addListener(
            _ -> {
              boolean isFallbackPending = fallback.cancel(false);
              if (handshake.isSuccess()) {
                if (!result.trySuccess(handshake.getNow())) {
                  handshake.getNow().closeConnection();
                }
              } else if (++failedCount == addresses.size()) {
                result.tryFailure(handshake.cause());
              } else if (isFallbackPending) {
                startHandshake();
              }
            });
  }
}
