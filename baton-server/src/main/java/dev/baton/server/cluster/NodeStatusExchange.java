package dev.baton.server.cluster;

import static dev.baton.transport.PeerMessages.parseMessage;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.port.MonotonicClock;
import dev.baton.protocol.NodeStatus;
import dev.baton.server.routing.ServiceIds;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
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
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_STATUS_AGE = Duration.ofSeconds(5);

  private record Delivery(NodeStatus status, long sentAtNanos, CompletableFuture<?> reply) {}

  private record Receipt(NodeStatus status, long receivedAtNanos, boolean isOutdated) {}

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

  /** Returns the empty status for a server that is not reachable. */
  public NodeStatus getStatus(String nodeName) {
    Receipt receipt = receipts.get(nodeName);
    if (receipt != null && !receipt.isOutdated() && !isReachable(nodeName)) {
      // A server that returns is reachable before its next status arrives. Its old status would
      // make it ready for that moment, and the end of that would count as another failure.
      receipts.replace(
          nodeName, receipt, new Receipt(receipt.status(), receipt.receivedAtNanos(), true));
      return NodeStatus.getDefaultInstance();
    }
    return receipt == null
            || receipt.isOutdated()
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
  void publishStatus(Collection<String> nodeNames, NodeStatus status) {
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
                nodeName, Lane.CONTROL, 0, ServiceIds.NODE_STATUS, payload, REFRESH_INTERVAL);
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
    receipts.put(senderName, new Receipt(status.build(), clock.getNanos(), false));
  }
}
