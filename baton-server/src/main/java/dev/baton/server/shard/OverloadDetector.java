package dev.baton.server.shard;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bounds on a server's heap, disk and thread queues. Below them, {@link
 * dev.baton.core.leader.StartAdmission} decides.
 */
public final class OverloadDetector {
  /** A start that waited this long would be refused for the commit delay. */
  private static final Duration MAX_THREAD_LAG_FOR_STARTS = Duration.ofMillis(500);

  /**
   * Routers stop counting a request when it times out or another replica answers it, so only this
   * bounds the queue of a thread that cannot keep up.
   */
  private static final Duration MAX_THREAD_LAG = Duration.ofSeconds(2);

  private static final double MAX_LIVE_HEAP_RATIO = 0.8;
<<<<<<< HEAD
  private static final double RESERVED_DISK_RATIO = 0.1;
  private static final long BASE_DISK_RESERVE_BYTES = 2L << 30;
||||||| 866e7f8
  private static final double RESERVED_DISK_RATIO = 0.1;
  private static final long MAX_RESERVED_DISK_BYTES = 2L << 30;
=======
  private static final long BASE_DISK_RESERVE_BYTES = 2L << 30;
  private static final double MAX_DISK_RESERVE_RATIO = 0.1;
  private static final Logger logger = LoggerFactory.getLogger(OverloadDetector.class);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

  private volatile @Nullable String exhaustedResource;

  /**
<<<<<<< HEAD
   * The live tasks are half done on average, so they write another {@code liveHistoryBytes}, to the
   * log and to the store.
   */
  public void recordUsage(ResourceUsage usage, long liveHistoryBytes) {
    long reservedDiskBytes =
        Math.min(
            (long) (usage.totalDiskBytes() * RESERVED_DISK_RATIO),
            BASE_DISK_RESERVE_BYTES + 2 * liveHistoryBytes);
    if (usage.freeDiskBytes() < reservedDiskBytes) {
      exhaustedResource =
          "its disk has free_bytes=%d, minimum %d"
              .formatted(usage.freeDiskBytes(), reservedDiskBytes);
    } else if (usage.liveHeapRatio() > MAX_LIVE_HEAP_RATIO) {
      exhaustedResource =
          "its heap is %.0f%% full, limit %.0f%%"
              .formatted(100 * usage.liveHeapRatio(), 100 * MAX_LIVE_HEAP_RATIO);
    } else {
      exhaustedResource = null;
||||||| 866e7f8
  public void recordUsage(ResourceUsage usage) {
    long reservedDiskBytes =
        Math.min((long) (usage.totalDiskBytes() * RESERVED_DISK_RATIO), MAX_RESERVED_DISK_BYTES);
    if (usage.freeDiskBytes() < reservedDiskBytes) {
      exhaustedResource =
          "its disk has free_bytes=%d, minimum %d"
              .formatted(usage.freeDiskBytes(), reservedDiskBytes);
    } else if (usage.liveHeapRatio() > MAX_LIVE_HEAP_RATIO) {
      exhaustedResource =
          "its heap is %.0f%% full, limit %.0f%%"
              .formatted(100 * usage.liveHeapRatio(), 100 * MAX_LIVE_HEAP_RATIO);
    } else {
      exhaustedResource = null;
=======
   * One thread calls this. The live tasks are half done on average, so the disk must still hold
   * another {@code liveHistoryBytes}.
   */
  public void recordUsage(ResourceUsage usage, long liveHistoryBytes) {
    String cause = findExhaustedResource(usage, liveHistoryBytes);
    if (cause != null && exhaustedResource == null) {
      logger.warn("This server refuses new tasks: {}", cause);
    } else if (cause == null && exhaustedResource != null) {
      logger.info("This server accepts new tasks again");
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    }
    exhaustedResource = cause;
  }

  private static @Nullable String findExhaustedResource(
      ResourceUsage usage, long liveHistoryBytes) {
    long reservedDiskBytes =
        Math.min(
            BASE_DISK_RESERVE_BYTES + liveHistoryBytes,
            (long) (usage.totalDiskBytes() * MAX_DISK_RESERVE_RATIO));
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
    String lagCause = findLagCause(threadLag, MAX_THREAD_LAG_FOR_STARTS);
    return lagCause == null ? exhaustedResource : lagCause;
  }

  /** Returns null if that shard may queue a read, or a command other than a start. */
  @Nullable String findFullQueueCause(Duration threadLag) {
    return findLagCause(threadLag, MAX_THREAD_LAG);
  }

  private static @Nullable String findLagCause(Duration threadLag, Duration maxLag) {
    return threadLag.compareTo(maxLag) > 0
        ? "its thread lags by %d ms, limit %d ms".formatted(threadLag.toMillis(), maxLag.toMillis())
        : null;
  }
}
