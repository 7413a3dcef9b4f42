package dev.baton.replica.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.baton.protocol.Messages;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Sends and serves the requests of one shard. Methods are thread-safe and do not block. */
public final class ShardChannel {
  /** Serves one {@link RpcMethod} on an I/O thread. */
  @FunctionalInterface
  public interface MethodHandler<Q, R> {
    CompletableFuture<R> handleRequest(String senderName, Q request);
  }

  private final int shard;
  private final ByteString requestPrefix;
  private final PeerTransport transport;
  private final Map<Integer, PeerTransport.Handler> handlers = new ConcurrentHashMap<>();

  ShardChannel(int shard, ByteString requestPrefix, PeerTransport transport) {
    this.shard = shard;
    this.requestPrefix = requestPrefix;
    this.transport = transport;
  }

  public <Q extends Message, R extends Message> CompletableFuture<R> sendRequest(
      String nodeName, Lane lane, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return transport
        .sendRequest(
            nodeName,
            lane,
            shard,
            method.serviceId(),
            requestPrefix.concat(request.toByteString()),
            timeout)
        .thenApply(response -> Messages.parseWithoutCopy(method.responseParser(), response));
  }

  /** Sets or replaces the handler of {@code method}. */
  public <Q extends Message, R extends Message> void setHandler(
      RpcMethod<Q, R> method, MethodHandler<Q, R> handler) {
    handlers.put(
        method.serviceId(),
        (senderName, request) ->
            handler
                .handleRequest(
                    senderName, Messages.parseWithoutCopy(method.requestParser(), request))
                .thenApply(Message::toByteString));
  }

  public Duration getSilenceDuration(String nodeName) {
    return transport.getSilenceDuration(nodeName);
  }

  CompletableFuture<ByteString> handleRequest(
      int serviceId, String senderName, ByteString request) {
    PeerTransport.Handler handler = handlers.get(serviceId);
    if (handler == null) {

      throw new IllegalStateException("The replica of shard=%d has not started".formatted(shard));
    }
    return handler.handleRequest(senderName, request);
  }
}
