package dev.baton.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Ints;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections to one endpoint, and whether the endpoint is reachable. */
final class ConnectionPool {
  private static final Logger logger = LoggerFactory.getLogger(ConnectionPool.class);
  private static final int MIN_PARALLEL_CONNECT_COUNT = 16;
  private static final int MAX_PARALLEL_CONNECT_COUNT = 256;
  private static final long RECONNECT_DELAY_NANOS = MILLISECONDS.toNanos(200);
  private static final long RECENT_READ_NANOS = SECONDS.toNanos(2);
  private static final long PROBE_AFTER_SILENCE_NANOS = SECONDS.toNanos(1);
  private static final long LOOKUP_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** TCP, TLS and the settings of HTTP/2 take one round trip each. */
  private static final int HANDSHAKE_ROUND_TRIP_COUNT = 3;

  private final EventLoop eventLoop;
  private final Endpoint endpoint;
  private final Runnable changeListener;
  private final HostAddresses addresses;
  private final Set<HttpConnection> connections = new HashSet<>();
  // A superset of the connections that can send.
  private final SequencedSet<HttpConnection> candidates = new LinkedHashSet<>();
  private final RoundTripMeter roundTrip = new RoundTripMeter();
  // The connection that was opened or selected for a request last.
  private @Nullable HttpConnection latestConnection;
  private int connectingCount;
  // An estimate at first, then the limit of the latest connection.
  private volatile int exchangesPerConnection;
  private long nextConnectAtNanos = System.nanoTime();
  private long nextLookupAtNanos = System.nanoTime();
  // When a connection attempt last ended, or started while no other was in progress.
  private long connectProgressAtNanos = System.nanoTime();
  // The duration of the latest successful connection attempt.
  private long handshakeNanos;
  private long certificateRejectedAtNanos = System.nanoTime() - RECENT_READ_NANOS;
  private volatile boolean reachable = true;
  private volatile boolean responding;

  /**
   * {@code changeListener} runs when a connection can send or the endpoint has become unreachable.
   */
  ConnectionPool(EventLoop eventLoop, Endpoint endpoint, Runnable changeListener) {
    this.eventLoop = eventLoop;
    this.endpoint = endpoint;
    this.changeListener = changeListener;
    addresses = new HostAddresses(eventLoop, endpoint);
    exchangesPerConnection = endpoint.mayUseHttp2() ? Http2Connection.MAX_STREAM_COUNT : 1;
  }

  /** Safe for use by any thread. */
  boolean isReachable() {
    return reachable;
  }

  /** Safe for use by any thread. */
  boolean isResponding() {
    return responding;
  }

  /** Safe for use by any thread. */
  OptionalLong findRoundTripMillis() {
    return roundTrip.findRoundTripMillis(System.nanoTime());
  }

  boolean isEmpty() {
    return connections.isEmpty() && connectingCount == 0;
  }

  /** Safe for use by any thread. */
  int getExchangesPerConnection() {
    return exchangesPerConnection;
  }

  /** Safe for use by any thread. */
  long getMaxExchangeCount() {
    return (long) endpoint.maxConnectionCount() * exchangesPerConnection;
  }

  @Nullable HttpConnection findWritableConnection(long nowNanos) {
    while (!candidates.isEmpty()) {
      if (candidates.getFirst().canSend(nowNanos)) {
        latestConnection = candidates.getFirst();
        return latestConnection;
      }
      candidates.removeFirst();
    }
    return null;
  }

  /** Starts the connections that {@code exchangeCount} waiting exchanges need. */
  void openConnections(int exchangeCount, long nowNanos) {
    openConnections(exchangeCount, addresses::resolveHost, nowNanos);
  }

  private void openConnections(
      int exchangeCount, Supplier<Future<List<InetAddress>>> lookup, long nowNanos) {
    if (nowNanos - nextConnectAtNanos < 0) {
      return;
    }
    // The pool at most doubles in each handshake time, to protect the server's accept queue.
    int parallelLimit =
        Math.clamp(connections.size(), MIN_PARALLEL_CONNECT_COUNT, MAX_PARALLEL_CONNECT_COUNT);
    int targetCount =
        Ints.min(
            Math.ceilDiv(exchangeCount, exchangesPerConnection),
            parallelLimit,
            endpoint.maxConnectionCount() + countReplaceableConnections() - connections.size());
    for (int missingCount = targetCount - connectingCount; missingCount > 0; missingCount--) {
      if (connectingCount++ == 0) {
        connectProgressAtNanos = nowNanos;
      }
      Future<HttpConnection> attempt =
          ConnectAttempt.openConnection(eventLoop, endpoint, lookup.get());
      var _ =
          attempt.addListener(
              _ -> {
                connectingCount--;
                connectProgressAtNanos = System.nanoTime();
                if (attempt.isSuccess()) {
                  handshakeNanos = connectProgressAtNanos - nowNanos;
                  addConnection(attempt.getNow());
                } else {
                  handleConnectFailure(attempt.cause());
                }
              });
    }
  }

  /**
   * An HTTP/2 connection that has reached its request limit can stay open for the slowest of many
   * calls, which all further calls would wait for. One of them may overlap its replacement.
   */
  private int countReplaceableConnections() {
    return exchangesPerConnection > 1
            && connections.stream().anyMatch(HttpConnection::hasReachedRequestLimit)
        ? 1
        : 0;
  }

  /** Opens a connection without a request. It replaces any earlier one that no request has used. */
  void openProbeConnection(long nowNanos) {
    closeUnusedConnections();
    openConnections(1, nowNanos);
  }

  void enforceTimeouts(long nowNanos) {
    for (HttpConnection connection : List.copyOf(connections)) {
      if (connection.shouldClose(nowNanos)) {
        connection.closeConnection();
      } else {
        connection.enforceTimeouts(nowNanos);
        offerConnection(connection);
      }
    }
    updateResponding(nowNanos);
    if (latestConnection != null) {
      TcpSockets.sampleRoundTrip(latestConnection.channel)
          .ifPresent(sample -> roundTrip.recordSample(sample, nowNanos));
    }
    // A new connection has been tried for a second by then, and its timeout adds no evidence.
    if (isPingUnansweredFor(RECENT_READ_NANOS, nowNanos)) {
      markUnreachable("no connection has answered a PING");
    } else if (hasReadWithin(RECENT_READ_NANOS, nowNanos)) {
      markReachable();
    } else if (connectingCount > 0
        && nowNanos - connectProgressAtNanos > RECENT_READ_NANOS + handshakeNanos
        && hasSilentRequests(nowNanos)) {
      markUnreachable("open requests are silent, and a new connection has not been answered");
    }
    if (!connections.isEmpty() && nowNanos - nextLookupAtNanos >= 0) {
      nextLookupAtNanos = nowNanos + LOOKUP_INTERVAL_NANOS;
      var _ = addresses.resolveHost().addListener(_ -> retireConnectionsToFormerAddresses());
    }
  }

  /** Opens a connection if nothing else can show that the endpoint is reachable. */
  void probeIfSilent(long nowNanos) {
    if (!reachable || isPingUnansweredFor(PROBE_AFTER_SILENCE_NANOS, nowNanos)) {
      openConnections(1, nowNanos);
    } else if (!responding
        && nowNanos - connectProgressAtNanos >= PROBE_AFTER_SILENCE_NANOS
        && hasSilentRequests(nowNanos)) {
      // Servers limit PINGs, so handshakes monitor the path during slow requests. They need no
      // lookup, whose failure would say nothing about that path.
      closeUnusedConnections();
      openConnections(
          1, () -> eventLoop.newSucceededFuture(addresses.getKnownAddresses()), nowNanos);
    }
  }

  private void closeUnusedConnections() {
    connections.stream()
        .filter(connection -> !connection.hasCarriedRequest())
        .toList()
        .forEach(HttpConnection::closeConnection);
  }

  private void retireConnectionsToFormerAddresses() {
    connections.stream()
        .filter(connection -> !addresses.containsAddress(connection.address))
        .forEach(HttpConnection::retireConnection);
  }

  private boolean hasSilentRequests(long nowNanos) {
    return connections.stream()
        .anyMatch(connection -> connection.getSilenceNanos(nowNanos) >= PROBE_AFTER_SILENCE_NANOS);
  }

  /** A slow provider still answers PINGs, and a read on any connection counts as an answer. */
  private boolean isPingUnansweredFor(long durationNanos, long nowNanos) {
    return !hasReadWithin(durationNanos, nowNanos)
        && connections.stream()
            .anyMatch(connection -> connection.getPingWaitNanos(nowNanos) >= durationNanos);
  }

  private boolean hasReadWithin(long durationNanos, long nowNanos) {
    return connections.stream()
        .anyMatch(connection -> nowNanos - connection.lastReadAtNanos < durationNanos);
  }

  private void updateResponding(long nowNanos) {
    responding = hasReadWithin(PROBE_AFTER_SILENCE_NANOS, nowNanos);
  }

  private void markReachable() {
    // A TLS 1.3 handshake succeeds even if the server then rejects the client certificate.
    if (!reachable && System.nanoTime() - certificateRejectedAtNanos >= RECENT_READ_NANOS) {
      logger.info("{} is reachable again", endpoint.url());
      reachable = true;
    }
  }

  private void markUnreachable(String cause) {
    if (reachable) {
      logger.warn("{} is unreachable: {}", endpoint.url(), cause);
      reachable = false;
      changeListener.run();
    }
  }

  private void addConnection(HttpConnection connection) {
    markReachable();
    exchangesPerConnection = connection.getMaxExchangeCount();
    connections.add(connection);
    latestConnection = connection;
    addresses.preferAddress(connection.address);
    var _ = connection.certificateRejection.thenAccept(this::handleCertificateRejection);
    connection.setCapacityListener(() -> offerConnection(connection));
    var _ =
        connection.outputClosed.addListener(
            _ -> {
              connections.remove(connection);
              candidates.remove(connection);
              updateResponding(System.nanoTime());
              changeListener.run();
            });
    offerConnection(connection);
  }

  private void offerConnection(HttpConnection connection) {
    if (!connection.canSend(System.nanoTime())) {
      return;
    }
    // HTTP/1.1 connections are reused last in, first out, so that the surplus becomes idle and
    // closes. HTTP/2 connections are used round-robin, so that one write fills many free streams.
    if (connection.getMaxExchangeCount() == 1) {
      candidates.addFirst(connection);
    } else {
      candidates.add(connection);
    }
    changeListener.run();
  }

  private void handleCertificateRejection(String alert) {
    certificateRejectedAtNanos = System.nanoTime();
    nextConnectAtNanos = certificateRejectedAtNanos + RECONNECT_DELAY_NANOS;
    markUnreachable(alert);
  }

  /** The timeout of a connection attempt then says nothing about the open connections. */
  private boolean isPathTooSlowToConnect() {
    return connections.stream()
        .flatMap(connection -> TcpSockets.sampleRoundTrip(connection.channel).stream())
        .anyMatch(
            sample ->
                HANDSHAKE_ROUND_TRIP_COUNT * sample.roundTripNanos()
                    >= endpoint.connectTimeout().toNanos());
  }

  private void handleConnectFailure(Throwable cause) {
    long nowNanos = System.nanoTime();
    nextConnectAtNanos = nowNanos + RECONNECT_DELAY_NANOS;
    boolean isTimeout = cause instanceof ConnectTimeoutException;
    if (eventLoop.isShuttingDown() || hasReadWithin(RECENT_READ_NANOS, nowNanos)) {
      return;
    }
    // A server at its connection limit refuses probes, but still serves the open connections.
    if (!isTimeout && findWritableConnection(nowNanos) != null) {
      return;
    }
    markUnreachable(cause.toString());
    // A server that refuses connections may be draining, and then still answers the open requests.
    if (endpoint.deduplicates() && isTimeout && !isPathTooSlowToConnect()) {
      connections.stream()
          .filter(connection -> !connection.hasUnrepeatableExchange())
          .toList()
          .forEach(connection -> connection.abortConnection(HttpConnection.CONNECTION_LOST));
    }
  }
}
