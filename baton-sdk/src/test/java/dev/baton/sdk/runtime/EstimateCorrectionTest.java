package dev.baton.sdk.runtime;

import static dev.baton.sdk.runtime.EstimateCorrection.MAX_CYCLE_COLLECTION_COUNT;
import static dev.baton.sdk.runtime.EstimateCorrection.QUIET_COLLECTION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.runtime.EstimateCorrection.HeapSample;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EstimateCorrectionTest {
  private static final long MAX_HEAP_BYTES = 1_000;

  private final EstimateCorrection correction = new EstimateCorrection(MAX_HEAP_BYTES);
  private long collectionCount;

  @ParameterizedTest
  @CsvSource({"400, 300, 750", "400, 700, 1000", "400, 40, 250", "0, 40, 1000"})
  void usedHeapOnlyLowersTheEstimate(long estimatedBytes, long usedHeapBytes, long expectedBytes) {
    correction.recordSample(new HeapSample(usedHeapBytes, 0, 0), estimatedBytes);

    assertThat(correction.correctEstimate(1_000)).isEqualTo(expectedBytes);
  }

  @Test
  void takesTheLowestReportOnceACycleHasEnded() {
    runCollections(1, 400, 850);
    runCollections(QUIET_COLLECTION_COUNT, 400, 860);
    runCollections(1, 400, 600);
    runCollections(QUIET_COLLECTION_COUNT, 400, 620);
    assertThat(correction.correctEstimate(400)).isEqualTo(400);

    runCollections(1, 400, 620);
    assertThat(correction.correctEstimate(400)).isEqualTo(600);
  }

  @Test
  void leavesTheCollectorMoreRoomWhileItsCyclesHaveNoGap() {
    for (int index = 0; index <= MAX_CYCLE_COLLECTION_COUNT; index++) {
      runCollections(1, 100, 700 + index % 2 * 100);
    }

    assertThat(correction.correctEstimate(100)).isEqualTo(1_050);

    runCollections(QUIET_COLLECTION_COUNT + 1, 100, 600);
    assertThat(correction.correctEstimate(100)).isEqualTo(600);
  }

  @Test
  void reactsAtOnceWhenACollectionLeavesTheHeapFull() {
    correction.recordSample(new HeapSample(200, 0, 0), 400);

    runCollections(1, 475, 950);

    assertThat(correction.correctEstimate(475)).isEqualTo(950);
  }

  @ParameterizedTest
  @CsvSource({"400, 10", "800, 160"})
  void countsTheApplicationsDataOnlyInAHeapThatIsHalfFull(long liveBytes, long expectedBytes) {
    runCollections(QUIET_COLLECTION_COUNT + 1, 10, liveBytes);

    assertThat(correction.correctEstimate(10)).isEqualTo(expectedBytes);
  }

  private void runCollections(int count, long estimatedBytes, long oldBytes) {
    for (int index = 0; index < count; index++) {
      correction.recordSample(
          new HeapSample(MAX_HEAP_BYTES, oldBytes, ++collectionCount), estimatedBytes);
    }
  }
}
