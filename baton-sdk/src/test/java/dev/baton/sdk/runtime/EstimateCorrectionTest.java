package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EstimateCorrectionTest {
  private static final long MAX_HEAP_BYTES = 1_000;
  private static final long PERIOD_NANOS = EstimateCorrection.PERIOD.toNanos();

  private final EstimateCorrection correction = new EstimateCorrection(MAX_HEAP_BYTES, 0);

  @ParameterizedTest
  @CsvSource({"400, 300, 750", "400, 700, 1000", "400, 40, 500", "0, 40, 1000"})
  void scalesByTheUsedHeapBetweenAHalfAndOne(
      long estimatedBytes, long usedHeapBytes, long expectedBytes) {
    correction.recordSample(0, estimatedBytes, usedHeapBytes);

    assertThat(correction.correctEstimate(1_000)).isEqualTo(expectedBytes);
  }

  @Test
  void ignoresGarbageUntilTheLowestSampleExpires() {
    correction.recordSample(0, 400, 200);
    correction.recordSample(1, 400, 900);
    correction.recordSample(PERIOD_NANOS, 400, 300);
    assertThat(correction.correctEstimate(1_000)).isEqualTo(500);

    correction.recordSample(2 * PERIOD_NANOS, 400, 600);
    assertThat(correction.correctEstimate(1_000)).isEqualTo(750);

    correction.recordSample(3 * PERIOD_NANOS, 400, 600);
    assertThat(correction.correctEstimate(1_000)).isEqualTo(1_000);
  }

  @Test
  void discardsAllSamplesWhenACollectionLeavesTheHeapFull() {
    correction.recordSample(0, 400, 200);
    correction.recordSample(1, 1_000, 900);
    correction.recordSample(2, 1_000, 850);

    assertThat(correction.correctEstimate(1_000)).isEqualTo(1_000);
  }
}
