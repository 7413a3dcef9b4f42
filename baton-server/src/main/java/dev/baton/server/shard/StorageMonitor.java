package dev.baton.server.shard;

import dev.baton.core.admission.Pressure;
import dev.baton.core.admission.Resource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out when the rest of the heap or the disk must be left to the running tasks. */
public final class StorageMonitor {
  private static final Logger logger = LoggerFactory.getLogger(StorageMonitor.class);
  private static final double MAX_LIVE_HEAP_RATIO = 0.8;
  private static final double RESERVED_DISK_RATIO = 0.1;
  private static final long BASE_DISK_RESERVE_BYTES = 2L << 30;

  private boolean wasExhausted;

  /**
   * Returns the exhausted resource or null, and logs each change. Must always be called by the same
   * thread.
   */
  public @Nullable Pressure findExhaustedStorage(ResourceUsage usage, long liveHistoryBytes) {
    // The live tasks are half done on average, so they write as much again, to the log and the
    // store.
    long reservedDiskBytes =
        Math.min(
            (long) (usage.totalDiskBytes() * RESERVED_DISK_RATIO),
            BASE_DISK_RESERVE_BYTES + 2 * liveHistoryBytes);
    Pressure pressure = null;
    if (usage.freeDiskBytes() < reservedDiskBytes) {
      pressure = new Pressure(Resource.DISK, usage.freeDiskBytes());
    } else if (usage.liveHeapRatio() > MAX_LIVE_HEAP_RATIO) {
      pressure = new Pressure(Resource.HEAP, Math.round(100 * usage.liveHeapRatio()));
    }
    if (pressure != null && !wasExhausted) {
      logger.warn(
          "This server refuses new tasks: {}. It needs free_bytes={} and a heap under {}%",
          pressure.describeCause(), reservedDiskBytes, Math.round(100 * MAX_LIVE_HEAP_RATIO));
    } else if (pressure == null && wasExhausted) {
      logger.info("This server accepts new tasks again");
    }
    wasExhausted = pressure != null;
    return pressure;
  }
}
