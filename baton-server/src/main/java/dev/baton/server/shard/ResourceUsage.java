package dev.baton.server.shard;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.nio.file.FileStore;

/**
 * A sample of the heap and of the file system that holds the data directory.
 *
 * @param liveHeapRatio the used fraction of the old generation after its last collection
 */
public record ResourceUsage(double liveHeapRatio, long freeDiskBytes, long totalDiskBytes) {
  /** May block on the file system. */
  public static ResourceUsage measureUsage(FileStore fileStore) {
    double liveHeapRatio =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            // Young generations do not support usage thresholds.
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .mapToDouble(ResourceUsage::computeLiveRatio)
            .max()
            .orElse(0);
    try {
      return new ResourceUsage(
          liveHeapRatio, fileStore.getUsableSpace(), fileStore.getTotalSpace());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static double computeLiveRatio(MemoryPoolMXBean pool) {
    MemoryUsage usage = pool.getUsage();
    return (double) Math.min(usage.getUsed(), pool.getCollectionUsage().getUsed()) / usage.getMax();
  }
}
