package dev.baton.server.cluster;

import static dev.baton.transport.PeerMessages.parseMessage;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.port.MonotonicClock;
import dev.baton.protocol.NodeStatus;
import dev.baton.server.routing.ServiceIds;
<<<<<<< HEAD
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
||||||| 866e7f8
=======
import dev.baton.transport.PeerTransport;
import dev.baton.transport.TrafficClass;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Sends this server's status to every other server, and keeps the latest status of each. */
public final class NodeStatusExchange {
  private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(700);
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(250);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  // A congested link also holds up the status that reports it.
  private static final Duration STALE_STATUS_AGE = Duration.ofSeconds(1);
  // The status of a delayed server changes at every tick.
  private static final Duration STALE_DELAYED_STATUS_AGE = Duration.ofMillis(600);
  // A restarted server is reachable before its first status arrives. Its old status would make it
  // ready for that moment, and the end of that would count as another failure.
  private static final Duration MAX_STATUS_AGE = Duration.ofSeconds(5);

  private record Delivery(NodeStatus status, long sentAtNanos, CompletableFuture<?> reply) {}

  private record Receipt(NodeStatus status, long receivedAtNanos) {}

  private final PeerTransport transport;
  private final MonotonicClock clock;
  private final Map<String, Receipt> receipts = new ConcurrentHashMap<>();
  private final Map<String, Delivery> lastDeliveries = new HashMap<>();

  public NodeStatusExchange(PeerTransport transport, MonotonicClock clock) {
    this.clock = clock;
    this.transport = transport;
    transport.registerHandler(
        ServiceIds.NODE_STATUS,
        (senderName, payload) -> {
          saveStatus(senderName, parseMessage(NodeStatus.parser(), payload));
          return CompletableFuture.completedFuture(ByteString.EMPTY);
        });
  }

  public boolean isReachable(String nodeName) {
    return transport.getSilenceDuration(nodeName).compareTo(SILENCE_TIMEOUT) < 0;
  }

  /** Returns whether a server answers keepalives, but has missed several status updates. */
  public boolean isStatusStale(String nodeName) {
    Receipt receipt = isReachable(nodeName) ? receipts.get(nodeName) : null;
    return receipt != null
        && clock.getNanos() - receipt.receivedAtNanos()
            > (receipt.status().getDelayed() ? STALE_DELAYED_STATUS_AGE : STALE_STATUS_AGE)
                .toNanos();
  }

  /** Returns the empty status for a server that is not reachable. */
  public NodeStatus getStatus(String nodeName) {
    Receipt receipt = isReachable(nodeName) ? receipts.get(nodeName) : null;
    return receipt == null
            || clock.getNanos() - receipt.receivedAtNanos() > MAX_STATUS_AGE.toNanos()
        ? NodeStatus.getDefaultInstance()
        : receipt.status();
  }

  /** Returns the address that {@code nodeName} last reported, even if it is unreachable now. */
  public Optional<String> findReportedAddress(String nodeName) {
    return Optional.ofNullable(receipts.get(nodeName))
        .map(receipt -> receipt.status().getAddress())
        .filter(address -> !address.isEmpty());
  }

  /**
   * Sends {@code status} to those of {@code nodeNames} that may not have it. This server receives
   * its own status like any other. Called by one thread only.
   */
  public void publishStatus(Collection<String> nodeNames, NodeStatus status) {
    long nowNanos = clock.getNanos();
    for (String nodeName : nodeNames) {
      Delivery last = lastDeliveries.get(nodeName);
      if (last == null
          || last.reply().isCompletedExceptionally()
          || nowNanos - last.sentAtNanos() >= REFRESH_INTERVAL.toNanos()
          || !last.status().equals(status)) {
        ByteString payload = omitKnownWorkers(status, last).toByteString();
        CompletableFuture<?> reply =
            transport.sendRequest(
                nodeName,
                TrafficClass.CONTROL,
                0,
                ServiceIds.NODE_STATUS,
                payload,
                REQUEST_TIMEOUT);
        lastDeliveries.put(nodeName, new Delivery(status, nowNanos, reply));
      }
    }
  }

  /** The workers are most of a status in a large cluster, and rarely change. */
  private static NodeStatus omitKnownWorkers(NodeStatus status, @Nullable Delivery last) {
    boolean areKnown =
        last != null
            && last.reply().state() == Future.State.SUCCESS
            && last.status().getWorkersList().equals(status.getWorkersList());
    return areKnown ? status.toBuilder().clearWorkers().setWorkersUnchanged(true).build() : status;
  }

  /** Throws after a restart of this server, which makes the sender include its workers again. */
  private void saveStatus(String senderName, NodeStatus received) {
    NodeStatus.Builder status = received.toBuilder().clearWorkersUnchanged();
    if (received.getWorkersUnchanged()) {
      status.addAllWorkers(
          requireNonNull(receipts.get(senderName), "The sender's workers are unknown")
              .status()
              .getWorkersList());
    }
    // Releases with log entry format 3 report neither a region nor the end of a drain's deliveries.
    if (received.getRegion().isEmpty()) {
      status.setAwaitingResults(received.getDraining());
    }
    receipts.put(senderName, new Receipt(status.build(), clock.getNanos()));
  }
}
