package dev.baton.transport;

import com.google.protobuf.ByteString;
import dev.baton.protocol.RelayRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the path to one server: direct, or through a relay while the direct link is down.
 *
 * <p>Invariant: a relay is used, and resets the silence duration, only when the target itself has
 * answered a probe through it. Relaying therefore never makes a dead server appear alive.
 */
final class Route {
  private static final Logger logger = LoggerFactory.getLogger(Route.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private final String senderName;
  private final Peer target;
  private final Collection<Peer> peers;

  private CompletableFuture<?> probe = CompletableFuture.completedFuture(null);
  private volatile @Nullable Peer relay;
  private volatile long lastProbeReplyNanos = Peer.NEVER_NANOS;

  Route(String senderName, Peer target, Collection<Peer> peers) {
    this.senderName = senderName;
    this.target = target;
    this.peers = peers;
  }

  CompletableFuture<ByteString> sendRequest(
      Lane lane, int orderingKey, int serviceId, ByteString payload, Duration timeout) {
    Peer currentRelay = relay;
    if (currentRelay == null) {
      return target.getConnection(lane, orderingKey).sendRequest(serviceId, payload, timeout);
    }
    RelayRequest.Builder request = createRelayRequest(lane, serviceId, timeout);
    return RelayService.sendRequest(
        currentRelay, request.setOrderingKey(orderingKey).setPayload(payload).build());
  }

  void sendMessage(Lane lane, int orderingKey, int serviceId, ByteString payload) {
    if (relay == null) {
      target.getConnection(lane, orderingKey).sendMessage(serviceId, payload);
    } else {
      var _ = sendRequest(lane, orderingKey, serviceId, payload, PeerTransport.MESSAGE_TIMEOUT);
    }
  }

  private RelayRequest.Builder createRelayRequest(Lane lane, int serviceId, Duration timeout) {
    return RelayRequest.newBuilder()
        .setSenderName(senderName)
        .setTargetName(target.getName())
        .setLane(lane.name())
        .setServiceId(serviceId)
        .setTimeoutMillis(timeout.toMillis());
  }

  boolean isRelayed() {
    return relay != null;
  }

  Duration getSilenceDuration() {
    long probeReplyNanos = lastProbeReplyNanos;
    return Duration.ofNanos(
        Math.min(target.getSilenceNanos(), System.nanoTime() - probeReplyNanos));
  }

  /** Must always be called by the same thread. */
  void tick() {
    if (!probe.isDone()) {
      return;
    }
    Peer candidate = target.isLinkUp() ? null : selectRelayCandidate();
    if (candidate == null) {
      setRelay(null);
      return;
    }
    RelayRequest request =
        createRelayRequest(Lane.CONTROL, RelayService.PROBE_SERVICE_ID, PROBE_TIMEOUT).build();
    probe =
        RelayService.sendRequest(candidate, request)
            .whenComplete(
                (_, error) -> {
                  if (error == null) {
                    lastProbeReplyNanos = System.nanoTime();
                  }
                  setRelay(error == null && !target.isLinkUp() ? candidate : null);
                });
  }

  /** Keeps the current relay. A new one is random, which spreads the relayed traffic. */
  private @Nullable Peer selectRelayCandidate() {
    Peer currentRelay = relay;
    if (currentRelay != null) {
      return currentRelay;
    }
    List<Peer> candidates = peers.stream().filter(Peer::isLinkUp).toList();
    return candidates.isEmpty()
        ? null
        : candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
  }

  private void setRelay(@Nullable Peer newRelay) {
    if (Objects.equals(newRelay, relay)) {
      return;
    }
    relay = newRelay;
    if (newRelay == null) {
      logger.info("Stopped relaying to node={}", target.getName());
    } else {
      logger.info("Relaying to node={} through node={}", target.getName(), newRelay.getName());
    }
  }
}
