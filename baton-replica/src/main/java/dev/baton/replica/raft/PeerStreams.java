package dev.baton.replica.raft;

import dev.baton.transport.PeerTransport;
import java.util.HashMap;
import java.util.Map;

/**
 * Selects the connections for the entries to one peer. A frame costs much more than its bytes, so
 * the shards share as few connections as their rate permits. A shard with a burst uses one of the
 * others, where it delays no other shard's commit.
 *
 * <p>A shard's entries can overtake each other when its connection changes, and are then sent
 * again. So each choice lasts for {@link #HOLD_MILLIS}. Confined to the Raft thread.
 */
final class PeerStreams {
  static final long HOLD_MILLIS = 10_000;

  /** The compressed entries of one shard and flush. Ordinary ones stay far below it. */
  private static final int BURST_BYTES = 512 << 10;

  /** 6 MB/s. More connections raise the limit that TCP's window sets, above all with loss. */
  private static final int CONNECTION_BYTES_PER_WINDOW = 1_500_000;

  private static final long WINDOW_MILLIS = 250;

  private final Map<Integer, Long> burstMillisByShard = new HashMap<>();
  private int connectionCount = 1;
  private long countRequiredMillis;
  private long windowStartMillis;
  private long windowBytes;

  PeerStreams(long nowMillis) {
    windowStartMillis = nowMillis;
  }

  /**
   * Returns an ordering key. {@code sizeBytes} covers all entries of {@code shard} in this flush.
   */
  int selectKey(int shard, long sizeBytes, long nowMillis) {
    if (sizeBytes > BURST_BYTES) {
      burstMillisByShard.put(shard, nowMillis);
    }
    Long burstMillis = burstMillisByShard.get(shard);
    if (burstMillis != null && nowMillis - burstMillis < HOLD_MILLIS) {
      int spareCount = PeerTransport.ORDERING_KEY_COUNT - connectionCount;
      return spareCount == 0 ? shard % connectionCount : connectionCount + shard % spareCount;
    }
    if (nowMillis - windowStartMillis >= WINDOW_MILLIS) {
      updateConnectionCount(nowMillis);
    }
    windowBytes += sizeBytes;
    return shard % connectionCount;
  }

  /** Counts are powers of two, so that a change moves few shards. */
  private void updateConnectionCount(long nowMillis) {
    long bytesPerWindow = windowBytes * WINDOW_MILLIS / (nowMillis - windowStartMillis);
    int requiredCount = 1;
    while (requiredCount < PeerTransport.ORDERING_KEY_COUNT
        && bytesPerWindow > (long) requiredCount * CONNECTION_BYTES_PER_WINDOW) {
      requiredCount *= 2;
    }
    if (requiredCount >= connectionCount || nowMillis - countRequiredMillis >= HOLD_MILLIS) {
      connectionCount = requiredCount;
      countRequiredMillis = nowMillis;
    }
    windowStartMillis = nowMillis;
    windowBytes = 0;
  }
}
