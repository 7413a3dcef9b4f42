package dev.baton.replica.catchup;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Message;
import dev.baton.replica.format.CloseCheckpointRequest;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.replica.rpc.ShardChannel;
import dev.baton.transport.Lane;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** Sends the requests of a replica that is catching up. Its waits end when the replica closes. */
final class CatchUpClient {
  /** The limit of a response with a part of an archive or with histories. */
  static final int MAX_BATCH_BYTES = 2 << 20;

  static final Duration BULK_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration CLOSE_POLL_INTERVAL = Duration.ofMillis(100);
  private static final int RETRY_POLL_COUNT = 10;

  private final ShardChannel channel;
  private final BooleanSupplier closed;

  CatchUpClient(ShardChannel channel, BooleanSupplier closed) {
    this.channel = channel;
    this.closed = closed;
  }

  /** Each timeout moves the calling thread to the end of the queue of {@code permits}. */
  void acquirePermit(Semaphore permits) {
    acquirePermit(permits, () -> {});
  }

  /** Runs {@code idleTask} several times a second until it has the permit. */
  void acquirePermit(Semaphore permits, Runnable idleTask) {
    while (!Uninterruptibles.tryAcquireUninterruptibly(permits, CLOSE_POLL_INTERVAL)) {
      checkOpen();
      idleTask.run();
    }
  }

  void delayRetry() {
    for (int count = 0; count < RETRY_POLL_COUNT; count++) {
      delayPoll();
    }
  }

  void delayPoll() {
    checkOpen();
    Uninterruptibles.sleepUninterruptibly(CLOSE_POLL_INTERVAL);
  }

  <Q extends Message, R extends Message> CompletableFuture<R> sendBulkRequest(
      String peerName, RpcMethod<Q, R> method, Q request) {
    return channel.sendRequest(peerName, Lane.BULK, method, request, BULK_TIMEOUT);
  }

  /** If this request is lost, the peer closes the checkpoint after its idle timeout. */
  void closeCheckpoint(String peerName, long checkpointId) {
    var _ =
        sendBulkRequest(
            peerName,
            RpcMethod.CLOSE_CHECKPOINT,
            CloseCheckpointRequest.newBuilder().setCheckpointId(checkpointId).build());
  }

  <R> R awaitResponse(CompletableFuture<R> response) throws CatchUpException {
    while (true) {
      checkOpen();
      try {
        return requireNonNull(Uninterruptibles.getUninterruptibly(response, CLOSE_POLL_INTERVAL));
      } catch (ExecutionException e) {
        throw new CatchUpException("A request to a peer failed: " + e.getMessage(), e);
      } catch (TimeoutException _) {
        // The transport enforces the request's own timeout.
      }
    }
  }

  void checkOpen() {
    if (closed.getAsBoolean()) {
      throw new CancellationException("The replica has stopped");
    }
  }
}
