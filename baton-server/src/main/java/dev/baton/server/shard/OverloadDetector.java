package dev.baton.server.shard;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when to refuse new tasks, so that running tasks keep the remaining capacity. */
public final class OverloadDetector {
  private static final Logger logger = LoggerFactory.getLogger(OverloadDetector.class);
  private static final Duration MAX_THREAD_LAG = Duration.ofMillis(250);
  private static final double MAX_LIVE_HEAP_RATIO = 0.8;
  private static final double RESERVED_DISK_RATIO = 0.1;
  private static final long BASE_DISK_RESERVE_BYTES = 2L << 30;

  private volatile @Nullable String exhaustedResource;

  /** Must always be called by the same thread. */
  public void recordUsage(ResourceUsage usage, long liveHistoryBytes) {
    String cause = findExhaustedResource(usage, liveHistoryBytes);
    if (cause != null && exhaustedResource == null) {
      logger.warn("This server refuses new tasks: {}", cause);
    } else if (cause == null && exhaustedResource != null) {
      logger.info("This server accepts new tasks again");
    }
    exhaustedResource = cause;
  }

  /**
   * The live tasks are half done on average, so they write another {@code liveHistoryBytes}, to the
   * log and to the store.
   */
  private static @Nullable String findExhaustedResource(
      ResourceUsage usage, long liveHistoryBytes) {
    long reservedDiskBytes =
        Math.min(
            (long) (usage.totalDiskBytes() * RESERVED_DISK_RATIO),
            BASE_DISK_RESERVE_BYTES + 2 * liveHistoryBytes);
    if (usage.freeDiskBytes() < reservedDiskBytes) {
      return "its disk has free_bytes=%d, minimum %d"
          .formatted(usage.freeDiskBytes(), reservedDiskBytes);
    }
    return usage.liveHeapRatio() > MAX_LIVE_HEAP_RATIO
        ? "its heap is %.0f%% full, limit %.0f%%"
            .formatted(100 * usage.liveHeapRatio(), 100 * MAX_LIVE_HEAP_RATIO)
        : null;
  }

  /** Returns null if a shard whose thread lags by {@code threadLag} may start a task. */
  public @Nullable String findOverloadCause(Duration threadLag) {
    return threadLag.compareTo(MAX_THREAD_LAG) > 0
        ? "its thread lags by %d ms, limit %d ms"
            .formatted(threadLag.toMillis(), MAX_THREAD_LAG.toMillis())
        : exhaustedResource;
  }
}
