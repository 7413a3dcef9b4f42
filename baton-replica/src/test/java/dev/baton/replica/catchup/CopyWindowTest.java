package dev.baton.replica.catchup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the window against one queue with a fixed rate, in simulated time. */
class CopyWindowTest {
  private static final int MAX_RESPONSE_BYTES = 512 << 10;
  private static final double ROUND_TRIP_MILLIS = 80;
  private static final ByteString BYTES = ByteString.copyFrom(new byte[MAX_RESPONSE_BYTES]);

  private record Transfer(int sizeBytes, double endMillis, CompletableFuture<BytesValue> future) {}

  private final Queue<Transfer> transfers = new ArrayDeque<>();
  private double nowMillis;
  private double lastEndMillis;
  private double maxLatencyMillis;
  private final CopyWindow window =
      new CopyWindow(
          new Ticker() {
            @Override
            public long read() {
              return (long) (nowMillis * MILLISECONDS.toNanos(1));
            }
          });

  @ParameterizedTest
  @CsvSource({
    "200, 1, 1",
    "200, 1, 4",
    "200, 16, 16",
    "200, 16, 64",
    "3000, 16, 64",
    "200000, 16, 64"
  })
  void usesMostOfLinkWithShortQueue(int bytesPerMilli, int pipelineDepth, int pendingCount) {
    long copiedBytes = 0;

    while (nowMillis < 20_000) {
      while (transfers.size() < pendingCount) {
        sendRequest(pipelineDepth, bytesPerMilli);
      }
      copiedBytes += completeTransfer(MAX_RESPONSE_BYTES);
    }

    assertThat(copiedBytes / nowMillis).isGreaterThan(0.8 * bytesPerMilli);
    assertThat(maxLatencyMillis).isLessThan(1000);
  }

  @Test
  void growsOnlyAfterFullResponsesAndRestartsAfterTimeout() {
    int firstBytes = copyOnFastLink(/* availableBytes= */ 100);
    assertThat(copyOnFastLink(MAX_RESPONSE_BYTES)).isEqualTo(firstBytes);
    assertThat(copyOnFastLink(MAX_RESPONSE_BYTES)).isEqualTo(2 * firstBytes);

    sendRequest(/* pipelineDepth= */ 1, /* bytesPerMilli= */ 1);
    nowMillis += 30_000;
    transfers.remove().future().completeExceptionally(new TimeoutException());

    assertThat(copyOnFastLink(MAX_RESPONSE_BYTES)).isEqualTo(firstBytes);
  }

  private int copyOnFastLink(int availableBytes) {
    sendRequest(/* pipelineDepth= */ 1, /* bytesPerMilli= */ 1_000_000);
    return completeTransfer(availableBytes);
  }

  private void sendRequest(int pipelineDepth, double bytesPerMilli) {
    var _ =
        window.sendRequest(
            pipelineDepth,
            MAX_RESPONSE_BYTES,
            sizeBytes -> {
              lastEndMillis =
                  Math.max(lastEndMillis, nowMillis + ROUND_TRIP_MILLIS)
                      + sizeBytes / bytesPerMilli;
              maxLatencyMillis = Math.max(maxLatencyMillis, lastEndMillis - nowMillis);
              var transfer = new Transfer(sizeBytes, lastEndMillis, new CompletableFuture<>());
              transfers.add(transfer);
              return transfer.future();
            });
  }

  /** Returns the size that the oldest request has asked for. */
  private int completeTransfer(int availableBytes) {
    Transfer transfer = transfers.remove();
    nowMillis = transfer.endMillis();
    ByteString value = BYTES.substring(0, Math.min(availableBytes, transfer.sizeBytes()));
    transfer.future().complete(BytesValue.of(value));
    return transfer.sizeBytes();
  }
}
