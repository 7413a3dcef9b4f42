package dev.baton.storage.store;

import dev.baton.core.port.StateReader;
import dev.baton.core.state.IndexPrefetch;
import java.util.concurrent.Executor;

/** Runs {@link IndexPrefetch} in the background. A read that is dropped or fails has no effect. */
final class Prefetcher {
  /** A shard expires about 170 tasks at once at the peak. */
  private static final int EXPIRY_LOOKAHEAD_COUNT = 256;

  /** The block cache holds the filters of a smaller index, and the page cache the rest. */
  private static final long MIN_INDEX_BYTES = 32 << 20;

  private final StateReader store;
  private final Executor executor;
  private volatile boolean isEnabled;
  private byte[] prefetchedKey = {};

  Prefetcher(StateReader store, Executor executor) {
    this.store = store;
    this.executor = executor;
  }

  void setIndexBytes(long sizeBytes) {
    isEnabled = sizeBytes >= MIN_INDEX_BYTES;
  }

  void prefetchExpiries(byte[] expiredKey) {
    submitReads(() -> readExpiries(expiredKey));
  }

  private synchronized void readExpiries(byte[] expiredKey) {
    prefetchedKey =
        IndexPrefetch.prefetchExpiries(store, expiredKey, prefetchedKey, EXPIRY_LOOKAHEAD_COUNT);
  }

  private void submitReads(Runnable reads) {
    if (!isEnabled) {
      return;
    }
    executor.execute(
        () -> {
          try {
            reads.run();
          } catch (StoreException | IllegalStateException _) {
            // The store has reported its failure, or is closed.
          }
        });
  }
}
