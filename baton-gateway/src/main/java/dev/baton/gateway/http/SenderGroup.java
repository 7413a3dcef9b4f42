package dev.baton.gateway.http;

import com.google.common.collect.ImmutableList;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Spreads the requests to one endpoint over several event loops. Each loop has a sender with an
 * equal part of the connection limit. Methods are thread-safe.
 */
public final class SenderGroup {
  /** Consecutive requests use the same sender, so that those of a log entry share a write. */
  private static final int REQUESTS_PER_SELECTION = 32;

  /** Loads are compared in this unit, so that a quiet endpoint uses only the primary sender. */
  private static final int LOAD_UNIT_REQUEST_COUNT = 128;

  private static final Comparator<HttpSender> SELECTION_ORDER =
      Comparator.comparing((HttpSender sender) -> !sender.isReachable())
          .thenComparing(HttpSender::isFull)
          .thenComparingInt(sender -> sender.getOpenRequestCount() / LOAD_UNIT_REQUEST_COUNT);

  /** A request waits for a connection of its own sender, so a small limit is not divided. */
  private static final int MIN_CONNECTIONS_PER_SENDER = 64;

  private final ImmutableList<HttpSender> senders;
  private final int maxConnectionCount;
  private HttpSender selectedSender;
  private int remainingRequestCount;

  /** The primary sender runs on the first of {@code eventLoops}. */
  public SenderGroup(List<EventLoop> eventLoops, Endpoint endpoint, int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
    int senderCount =
        Math.clamp(maxConnectionCount / MIN_CONNECTIONS_PER_SENDER, 1, eventLoops.size());
    List<HttpSender> newSenders = new ArrayList<>();
    for (int index = 0; index < senderCount; index++) {
      int connectionCount = Math.ceilDiv(maxConnectionCount - index, senderCount);
      newSenders.add(
          new HttpSender(eventLoops.get(index), endpoint.withMaxConnectionCount(connectionCount)));
    }
    senders = ImmutableList.copyOf(newSenders);
    selectedSender = senders.getFirst();
  }

  public List<HttpSender> getSenders() {
    return senders;
  }

  /** Returns the sender that gets requests at any load. */
  public HttpSender getPrimarySender() {
    return senders.getFirst();
  }

  /** Returns the sender for one request. */
  public synchronized HttpSender selectSender() {
    if (--remainingRequestCount <= 0 || !selectedSender.isReachable() || selectedSender.isFull()) {
      remainingRequestCount = REQUESTS_PER_SELECTION;
      selectedSender = Collections.min(senders, SELECTION_ORDER);
    }
    return selectedSender;
  }

  /** A server at its connection limit can refuse one sender while it answers another. */
  public boolean isReachable() {
    for (HttpSender sender : senders) {
      if (!sender.isReachable()) {
        return senders.stream().anyMatch(other -> other.isReachable() && other.isResponding());
      }
    }
    return true;
  }

  public boolean isResponding() {
    return senders.stream().anyMatch(HttpSender::isResponding);
  }

  public boolean isSaturated() {
    for (HttpSender sender : senders) {
      if (sender.isSaturated()) {
        return true;
      }
    }
    return false;
  }

  /** Returns how many requests the connections can carry at once. */
  public long getMaxRequestCount() {
    return (long) maxConnectionCount * getPrimarySender().getRequestsPerConnection();
  }
}
