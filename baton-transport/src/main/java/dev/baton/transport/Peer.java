package dev.baton.transport;

import com.google.common.collect.ImmutableListMultimap;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;

/** This server's direct connections to one other server. */
final class Peer {
  /** A {@link System#nanoTime} reading that is older than every timeout. */
  static final long NEVER_NANOS = System.nanoTime() - Duration.ofDays(1).toNanos();

  /** TCP's default send buffer caps one connection near 50 MB/s at a round trip of 60 ms. */
  private static final int PARALLEL_CONNECTION_COUNT = PeerTransport.ORDERING_KEY_COUNT;

  private static final long MAX_SILENCE_NANOS = Duration.ofMillis(300).toNanos();

  private final String name;
  private final InetSocketAddress address;
  private final ImmutableListMultimap<Lane, OutboundConnection> connections;
  private final List<OutboundConnection> allConnections;
  private final OutboundConnection controlConnection;

  Peer(TransportConfig config, String name, InetSocketAddress address, PeerEventLoops eventLoops) {
    this.name = name;
    this.address = address;
    var builder = ImmutableListMultimap.<Lane, OutboundConnection>builder();
    for (Lane lane : Lane.values()) {
      int connectionCount =
          lane == Lane.REPLICATION || lane == Lane.BULK ? PARALLEL_CONNECTION_COUNT : 1;
      for (int i = 0; i < connectionCount; i++) {
        builder.put(
            lane,
            new OutboundConnection(
                config, name, address, lane, eventLoops.selectLoop(name, lane, i)));
      }
    }
    connections = builder.build();
    allConnections = List.copyOf(connections.values());
    controlConnection = connections.get(Lane.CONTROL).getFirst();
  }

  String getName() {
    return name;
  }

  InetSocketAddress getAddress() {
    return address;
  }

  void close() {
    allConnections.forEach(OutboundConnection::close);
  }

  OutboundConnection getConnection(Lane lane, int orderingKey) {
    List<OutboundConnection> laneConnections = connections.get(lane);
    return laneConnections.get(Math.floorMod(orderingKey, laneConnections.size()));
  }

  /** Returns whether the direct link is responsive and can carry every lane. */
  boolean isLinkUp() {
    // A retransmission timeout can stall one connection while the others still answer.
    return (controlConnection.isResponsive() || getSilenceNanos() < MAX_SILENCE_NANOS)
        && allConnections.stream().allMatch(OutboundConnection::isEstablished);
  }

  boolean isPaused() {
    return controlConnection.isPeerPaused();
  }

  long getSilenceNanos() {
    long nowNanos = System.nanoTime();
    long silenceNanos = Long.MAX_VALUE;
    for (OutboundConnection connection : allConnections) {
      silenceNanos = Math.min(silenceNanos, nowNanos - connection.getLastReadNanos());
    }
    return Math.max(0, silenceNanos);
  }

  /**
   * Ticks the connections that belong to the calling event loop. The other lanes follow the state
   * of the control connection, so that they need few keepalives while idle.
   */
  void tickConnections() {
    for (var entry : connections.entries()) {
      OutboundConnection connection = entry.getValue();
      if (!connection.isOnEventLoop()) {
        continue;
      }
      if (entry.getKey() == Lane.CONTROL || controlConnection.isEstablished()) {
        connection.tick();
      } else {
        connection.disconnect("the control connection is down");
      }
    }
  }
}
