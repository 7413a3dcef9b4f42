package dev.baton.replica.rpc;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.baton.transport.PeerTransport;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Routes the journal's incoming requests to their shard's {@link ShardChannel}. */
public final class RpcDispatcher {
  private final PeerTransport transport;
  private final Map<Integer, ShardChannel> channels = new ConcurrentHashMap<>();

  public RpcDispatcher(PeerTransport transport) {
    this.transport = transport;
    IntStream.rangeClosed(RpcMethod.FIRST_SERVICE_ID, RpcMethod.LAST_SERVICE_ID)
        .forEach(
            serviceId ->
                transport.registerHandler(
                    serviceId,
                    (senderName, request) -> dispatchRequest(serviceId, senderName, request)));
  }

  /** Opens the only channel of {@code shard}. */
  public ShardChannel openChannel(int shard) {
    ShardChannel channel = createClientChannel(shard);
    checkState(
        channels.putIfAbsent(shard, channel) == null, "shard=%s already has a replica", shard);
    return channel;
  }

  /** Returns a channel that sends requests of {@code shard}, and receives none. */
  public ShardChannel createClientChannel(int shard) {
    return new ShardChannel(shard, ByteString.copyFrom(Ints.toByteArray(shard)), transport);
  }

  public void closeChannel(int shard) {
    channels.remove(shard);
  }

  private CompletableFuture<ByteString> dispatchRequest(
      int serviceId, String senderName, ByteString request) {
    try {
      int shard = Ints.fromByteArray(request.substring(0, Integer.BYTES).toByteArray());
      ShardChannel channel = channels.get(shard);
      if (channel == null) {
        throw new IllegalStateException("This node has no replica of shard=" + shard);
      }
      return channel.handleRequest(serviceId, senderName, request.substring(Integer.BYTES));
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
