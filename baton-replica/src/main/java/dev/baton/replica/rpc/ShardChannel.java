package dev.baton.replica.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends and serves the requests of one shard. Methods are thread-safe and do not block. */
public final class ShardChannel {
  /** Serves one {@link RpcMethod} on an I/O thread. */
  @FunctionalInterface
  public interface MethodHandler<Q, R> {
    CompletableFuture<R> handleRequest(String senderName, Q request);
  }

  private static final Logger logger = LoggerFactory.getLogger(ShardChannel.class);

  private final int shard;
  private final ByteString requestPrefix;
  private final PeerTransport transport;
  private final Map<Integer, PeerTransport.Handler> handlers = new ConcurrentHashMap<>();
  private final Set<String> unservedSenderNames = ConcurrentHashMap.newKeySet();
  private volatile long suspendedUntilNanos = System.nanoTime();

  ShardChannel(int shard, ByteString requestPrefix, PeerTransport transport) {
    this.shard = shard;
    this.requestPrefix = requestPrefix;
    this.transport = transport;
  }

  public <Q extends Message, R extends Message> CompletableFuture<R> sendRequest(
      String nodeName, Lane lane, RpcMethod<Q, R> method, Q request, Duration timeout) {
    if ((method.equals(RpcMethod.APPEND_ENTRIES) || method.equals(RpcMethod.REQUEST_VOTE))
        && System.nanoTime() - suspendedUntilNanos < 0) {
      return CompletableFuture.failedFuture(
          new IOException("The leadership of shard=%d is suspended".formatted(shard)));
    }
    return transport
        .sendRequest(
            nodeName,
            lane,
            shard,
            method.serviceId(),
            requestPrefix.concat(request.toByteString()),
            timeout)
        .thenApply(response -> RpcMessages.parseMessage(method.responseParser(), response));
  }

  /** Sets or replaces the handler of {@code method}. */
  public <Q extends Message, R extends Message> void setHandler(
      RpcMethod<Q, R> method, MethodHandler<Q, R> handler) {
    handlers.put(
        method.serviceId(),
        (senderName, request) ->
            handler
                .handleRequest(
                    senderName, RpcMessages.parseMessage(method.requestParser(), request))
                .thenApply(Message::toByteString));
  }

  /** Returns the nodes that have sent a request before its handler was set. */
  public Set<String> getUnservedSenderNames() {
    return Set.copyOf(unservedSenderNames);
  }

  public Duration getSilenceDuration(String nodeName) {
    return transport.getSilenceDuration(nodeName);
  }

  void suspendLeaderRequests(Duration duration) {
    if (System.nanoTime() - suspendedUntilNanos >= 0) {
      logger.warn("Suspending the leadership of shard={}, whose replica makes no progress", shard);
    }
    suspendedUntilNanos = System.nanoTime() + duration.toNanos();
  }

  CompletableFuture<ByteString> handleRequest(
      int serviceId, String senderName, ByteString request) {
    PeerTransport.Handler handler = handlers.get(serviceId);
    if (handler == null) {
      unservedSenderNames.add(senderName);
      throw new IllegalStateException("The replica of shard=%d has not joined".formatted(shard));
    }
    return handler.handleRequest(senderName, request);
  }
}
