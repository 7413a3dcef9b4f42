package dev.baton.replica.raft;

import java.time.Duration;

/** The value that an index had some time ago. Time is counted in checks, and so omits pauses. */
final class DelayedIndex {
  private final long[] samples;
  private int oldestSlot;

  DelayedIndex(Duration delay) {
    samples = new long[Math.toIntExact(delay.toMillis() / RaftLoop.CHECK_INTERVAL_MILLIS)];
  }

  /** Records the current {@code index}, and returns the earlier one, or 0. Called at each check. */
  long exchangeIndex(long index) {
    long earlierIndex = samples[oldestSlot];
    samples[oldestSlot] = index;
    oldestSlot = (oldestSlot + 1) % samples.length;
    return earlierIndex;
  }
}
