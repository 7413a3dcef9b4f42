package dev.baton.transport;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the accepted connections that have shown no certificate yet. It closes the oldest, because
 * refusing the newest would let idle clients lock out the peers. Thread-safe.
 */
final class HandshakeLimiter {
  private final int maxPendingCount;
  private final SequencedSet<Channel> pendingChannels = new LinkedHashSet<>();

  HandshakeLimiter(int maxPendingCount) {
    this.maxPendingCount = maxPendingCount;
  }

  /** {@code handshake} must also complete if {@code channel} is closed. */
  synchronized void registerHandshake(Channel channel, Future<?> handshake) {
    if (pendingChannels.size() >= maxPendingCount) {
      var _ = pendingChannels.removeFirst().close();
    }
    pendingChannels.add(channel);
    var _ = handshake.addListener(_ -> removeChannel(channel));
  }

  private synchronized void removeChannel(Channel channel) {
    pendingChannels.remove(channel);
  }
}
