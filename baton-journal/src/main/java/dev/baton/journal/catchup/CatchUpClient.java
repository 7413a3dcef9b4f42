package dev.baton.journal.catchup;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Message;
import dev.baton.journal.format.PositionRequest;
import dev.baton.journal.format.PositionResponse;
import dev.baton.journal.rpc.RpcMethod;
import dev.baton.journal.rpc.ShardChannel;
import dev.baton.journal.transport.Lane;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** Sends the requests of a replica that is catching up. Its waits end when the replica closes. */
final class CatchUpClient {
  private static final Duration POSITION_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration CLOSE_POLL_INTERVAL = Duration.ofMillis(100);

  private final ShardChannel channel;
  private final BooleanSupplier closed;

  CatchUpClient(ShardChannel channel, BooleanSupplier closed) {
    this.channel = channel;
    this.closed = closed;
  }

  CompletableFuture<PositionResponse> queryPosition(String peerName, long nonce) {
    return channel.sendRequest(
        peerName,
        Lane.CONTROL,
        RpcMethod.GET_POSITION,
        PositionRequest.newBuilder().setNonce(nonce).build(),
        POSITION_TIMEOUT);
  }

  <Q extends Message, R extends Message> CompletableFuture<R> sendBulkRequest(
      String peerName, RpcMethod<Q, R> method, Q request) {
    return channel.sendRequest(peerName, Lane.BULK, method, request, BULK_TIMEOUT);
  }

  <R> R awaitResponse(CompletableFuture<R> response) throws CatchUpException {
    while (!closed.getAsBoolean()) {
      try {
        return requireNonNull(Uninterruptibles.getUninterruptibly(response, CLOSE_POLL_INTERVAL));
      } catch (ExecutionException e) {
        throw new CatchUpException("A request to a peer failed: " + e.getMessage(), e);
      } catch (TimeoutException _) {
        // The transport enforces the request's own timeout.
      }
    }
    throw new CancellationException("The replica is closed");
  }
}
