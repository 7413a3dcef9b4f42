package dev.baton.server.http.exchange;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.vertx.core.Future;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Closes connections that make no progress. Progress is a complete request head or a written reply,
 * so a client cannot keep a connection with single bytes, as it can under a socket idle timeout.
 *
 * <p>It works on Netty channels, because Vert.x detaches a connection at a WebSocket upgrade.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
public final class ConnectionGuard {
  /** The limit of concurrent HTTP/2 streams, and of pipelined replies that are not yet written. */
  public static final int MAX_REQUESTS_PER_CONNECTION = 1024;

  private static final int CHECKS_PER_IDLE_TIMEOUT = 15;

  private final HttpLimits limits;
  private final Map<Channel, ConnectionState> states = new ConcurrentHashMap<>();

  private static final class ConnectionState {
    final Channel channel;
    final BodyBacklogMeter bodyBacklog = new BodyBacklogMeter();
    final StreamLimiter streamLimiter = new StreamLimiter();
    volatile long lastProgressNanos = System.nanoTime();
    volatile @Nullable BooleanSupplier sessionCondition;
    int unwrittenReplyCount;

    ConnectionState(Channel channel) {
      this.channel = channel;
    }

    /** Bypasses the handlers, whose graceful close would wait for a client that does not read. */
    void closeChannel() {
      ChannelHandlerContext firstContext = channel.pipeline().firstContext();
      if (firstContext != null) {
        firstContext.close();
      }
    }
  }

  public ConnectionGuard(HttpLimits limits) {
    this.limits = limits;
  }

  /** Counts an accepted channel, so that the limit includes those in their TLS handshake. */
  public void registerChannel(Channel channel) {
    if (states.size() >= limits.maxConnectionCount()) {
      evictLeastRecentlyUsedConnection();
    }
    states.put(channel, new ConnectionState(channel));
    channel.closeFuture().addListener(_ -> states.remove(channel));
  }

  /** Starts the idle timeout of a connection whose channel is registered. */
  public void registerConnection(HttpConnection connection) {
    ConnectionState state = findState(connection);
    if (state == null) {
      return;
    }
    state.lastProgressNanos = System.nanoTime();
    long periodNanos = limits.idleTimeout().toNanos() / CHECKS_PER_IDLE_TIMEOUT;
    var timer =
        state
            .channel
            .eventLoop()
            .scheduleWithFixedDelay(
                () -> {
                  closeIfExpired(state);
                  state.streamLimiter.endPeriod(connection);
                },
                periodNanos,
                periodNanos,
                NANOSECONDS);
    state.channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  /** Exempts a session from timeout and eviction, and closes it once {@code condition} fails. */
  void retainSession(HttpConnection connection, BooleanSupplier condition) {
    ConnectionState state = findState(connection);
    if (state != null) {
      state.sessionCondition = condition;
    }
  }

  void closeConnection(HttpConnection connection) {
    ConnectionState state = findState(connection);
    if (state != null) {
      state.closeChannel();
    }
  }

  void recordRequest(HttpConnection connection) {
    ConnectionState state = findState(connection);
    if (state != null) {
      state.lastProgressNanos = System.nanoTime();
    }
  }

  /** Records that a request was refused while the event loops were congested. */
  void recordCongestion(HttpConnection connection) {
    ConnectionState state = findState(connection);
    if (state != null) {
      state.streamLimiter.recordRefusal(connection);
    }
  }

  void trackBody(HttpConnection connection, Future<?> body) {
    ConnectionState state = findState(connection);
    if (state != null) {
      state.bodyBacklog.trackBody(body);
    }
  }

  long getBodyBacklogMillis(HttpConnection connection) {
    ConnectionState state = findState(connection);
    return state == null ? 0 : state.bodyBacklog.getDurationMillis();
  }

  void recordWriteStarted(HttpConnection connection) {
    ConnectionState state = findState(connection);
    if (state != null && ++state.unwrittenReplyCount > MAX_REQUESTS_PER_CONNECTION) {
      state.closeChannel();
    }
  }

  void recordWriteFinished(HttpConnection connection) {
    ConnectionState state = findState(connection);
    if (state != null) {
      state.unwrittenReplyCount--;
      state.lastProgressNanos = System.nanoTime();
    }
  }

  /** Returns null if the connection was closed or evicted. */
  private @Nullable ConnectionState findState(HttpConnection connection) {
    return states.get(((ConnectionBase) connection).channel());
  }

  private void closeIfExpired(ConnectionState state) {
    BooleanSupplier condition = state.sessionCondition;
    boolean isExpired =
        condition == null
            ? System.nanoTime() - state.lastProgressNanos > limits.idleTimeout().toNanos()
            : !condition.getAsBoolean();
    if (isExpired) {
      state.closeChannel();
    }
  }

  /** Refusing the new connection instead would let idle clients lock out workers and operators. */
  private void evictLeastRecentlyUsedConnection() {
    long nowNanos = System.nanoTime();
    states.entrySet().stream()
        .filter(entry -> entry.getValue().sessionCondition == null)
        .max(Comparator.comparingLong(entry -> nowNanos - entry.getValue().lastProgressNanos))
        .map(entry -> states.remove(entry.getKey()))
        .ifPresent(ConnectionState::closeChannel);
  }
}
