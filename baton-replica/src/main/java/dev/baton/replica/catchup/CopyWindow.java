package dev.baton.replica.catchup;

import com.google.common.base.Ticker;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Sizes the responses that a server requests from one peer, so that those in flight arrive within
 * {@link #TARGET_LATENCY}. A slow link then has a short queue, in which neither they nor other
 * messages time out. Methods are thread-safe.
 */
final class CopyWindow {
  /** Well above a round trip, and well below the transport's limit for a silent connection. */
  private static final Duration TARGET_LATENCY = Duration.ofMillis(500);

  private static final long MIN_WINDOW_BYTES = 32 << 10;
  private static final long MAX_WINDOW_BYTES = 32 << 20;
  private static final double MAX_GROWTH_FACTOR = 2;

  private final Ticker ticker;
  private long windowBytes = MIN_WINDOW_BYTES;
  private long pendingBytes;
  private int pendingCount;

  CopyWindow(Ticker ticker) {
    this.ticker = ticker;
  }

  /**
   * Calls {@code sender} with the size that its request may ask for, at most {@code maxBytes}.
   *
   * @param pipelineDepth the number of requests that the caller keeps in flight
   */
  <R extends Message> CompletableFuture<R> sendRequest(
      int pipelineDepth, int maxBytes, IntFunction<CompletableFuture<R>> sender) {
    int requestedBytes;
    long inFlightBytes;
    synchronized (this) {
      pendingCount++;
      requestedBytes = Math.clamp(windowBytes / Math.max(pendingCount, pipelineDepth), 1, maxBytes);
      pendingBytes += requestedBytes;
      inFlightBytes = pendingBytes;
    }
    long startNanos = ticker.read();
    return sender
        .apply(requestedBytes)
        .whenComplete(
            (response, _) ->
                recordResult(
                    requestedBytes,
                    inFlightBytes,
                    response == null ? 0 : response.getSerializedSize(),
                    ticker.read() - startNanos));
  }

  /** {@code responseBytes} is 0 after a failure. */
  private synchronized void recordResult(
      int requestedBytes, long inFlightBytes, int responseBytes, long latencyNanos) {
    pendingCount--;
    pendingBytes -= requestedBytes;
    double factor = Math.min(MAX_GROWTH_FACTOR, (double) TARGET_LATENCY.toNanos() / latencyNanos);
    long deliverableBytes = responseBytes == 0 ? 0 : (long) (inFlightBytes * factor);
    if (factor < 1) {
      windowBytes = Math.clamp(deliverableBytes, MIN_WINDOW_BYTES, windowBytes);
    } else if (responseBytes >= requestedBytes) {
      // A shorter response does not show what the link can deliver.
      windowBytes = Math.clamp(deliverableBytes, windowBytes, MAX_WINDOW_BYTES);
    }
  }
}
