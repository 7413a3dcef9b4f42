package dev.baton.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
  private static final long DISK_BYTES = 1L << 40;

  private final OverloadDetector detector = new OverloadDetector();

  @Test
  void refusesStartsOnlyOnLaggingThread() {
    assertThat(detector.findOverloadCause(Duration.ofSeconds(1))).contains("lags by 1000 ms");
    assertThat(detector.findOverloadCause(Duration.ofMillis(50))).isNull();
  }

  @Test
  void refusesStartsUntilDiskSpaceIsFreed() {
    detector.recordUsage(new ResourceUsage(0.1, 1_000, DISK_BYTES), 0);
    assertThat(detector.findOverloadCause(Duration.ZERO)).contains("free_bytes=1000");

    detector.recordUsage(new ResourceUsage(0.1, 3L << 30, DISK_BYTES), 0);
    assertThat(detector.findOverloadCause(Duration.ZERO)).isNull();
  }

  @Test
  void acceptsStartsOnSmallDisk() {
    detector.recordUsage(new ResourceUsage(0.1, 100 << 20, 200 << 20), 0);

    assertThat(detector.findOverloadCause(Duration.ZERO)).isNull();
  }

  @Test
  void refusesStartsWhileHeapIsNearlyFull() {
    detector.recordUsage(new ResourceUsage(0.9, DISK_BYTES, DISK_BYTES), 0);

    assertThat(detector.findOverloadCause(Duration.ZERO)).contains("heap is 90% full");
  }

  @Test
  void reservesDiskSpaceForLiveTasks() {
    detector.recordUsage(new ResourceUsage(0.1, 6L << 30, DISK_BYTES), 3L << 30);

    assertThat(detector.findOverloadCause(Duration.ZERO)).contains("minimum " + (8L << 30));
  }
}
