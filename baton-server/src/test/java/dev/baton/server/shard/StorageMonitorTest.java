package dev.baton.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.admission.Pressure;
import dev.baton.core.admission.Resource;
import org.junit.jupiter.api.Test;

class StorageMonitorTest {
  private static final long DISK_BYTES = 1L << 40;

  private final StorageMonitor monitor = new StorageMonitor();

  @Test
  void reportsDiskUntilSpaceIsFreed() {
    assertThat(monitor.findExhaustedStorage(new ResourceUsage(0.1, 1_000, DISK_BYTES), 0))
        .isEqualTo(new Pressure(Resource.DISK, 1_000));
    assertThat(monitor.findExhaustedStorage(new ResourceUsage(0.1, 3L << 30, DISK_BYTES), 0))
        .isNull();
  }

  @Test
  void acceptsSmallDisk() {
    assertThat(monitor.findExhaustedStorage(new ResourceUsage(0.1, 100 << 20, 200 << 20), 0))
        .isNull();
  }

  @Test
  void reportsNearlyFullHeap() {
    assertThat(monitor.findExhaustedStorage(new ResourceUsage(0.9, DISK_BYTES, DISK_BYTES), 0))
        .isEqualTo(new Pressure(Resource.HEAP, 90));
  }

  @Test
  void reservesDiskSpaceForLiveTasks() {
    long minFreeBytes = 8L << 30;

    assertThat(
            monitor.findExhaustedStorage(
                new ResourceUsage(0.1, minFreeBytes, DISK_BYTES), 3L << 30))
        .isNull();
    assertThat(
            monitor.findExhaustedStorage(
                new ResourceUsage(0.1, minFreeBytes - 1, DISK_BYTES), 3L << 30))
        .isNotNull();
  }
}
