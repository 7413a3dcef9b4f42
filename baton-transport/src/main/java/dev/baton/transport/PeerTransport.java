package dev.baton.transport;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Requests and replies between servers. Methods are thread-safe and do not block. Handlers and
 * futures run on I/O threads, and must not block either.
 */
public interface PeerTransport {
  /** Ordering keys that are equal modulo this value share a connection. */
  int ORDERING_KEY_COUNT = 4;

  /** The timeout of a message that is sent as a request. */
  Duration MESSAGE_TIMEOUT = Duration.ofSeconds(10);

  /** Serves the requests of one service. A failed future fails the sender's future. */
  @FunctionalInterface
  interface Handler {
    CompletableFuture<ByteString> handleRequest(String senderName, ByteString request);
  }

  /** Service IDs 0 to 63 belong to the journal, and 64 to 127 to the server. */
  void registerHandler(int serviceId, Handler handler);

  /**
   * Sends {@code request} at most once. Requests with the same node, lane and {@code orderingKey}
   * reach the handler in order, except across a reconnection or a change of route. The future fails
   * with {@link PeerUnreachableException} if the request was certainly not sent, and with another
   * exception as soon as the connection is lost or {@code timeout} has passed.
   */
  CompletableFuture<ByteString> sendRequest(
      String nodeName,
      Lane lane,
      int orderingKey,
      int serviceId,
      ByteString request,
      Duration timeout);

  /** Like {@link #sendRequest}, but without a reply or a report of failure. */
  default void sendMessage(
      String nodeName, Lane lane, int orderingKey, int serviceId, ByteString message) {
    var _ = sendRequest(nodeName, lane, orderingKey, serviceId, message, MESSAGE_TIMEOUT);
  }

  /** Returns the time since {@code nodeName} last answered, directly or through another server. */
  Duration getSilenceDuration(String nodeName);

  /**
   * Returns whether the process of {@code nodeName} is silent while its host still acknowledges
   * packets, as in a garbage collection. A transport that cannot tell returns false.
   */
  default boolean isPaused(String nodeName) {
    return false;
  }
}
