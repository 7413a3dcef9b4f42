package dev.baton.replica.catchup;

import dev.baton.replica.raft.ReplicaContext;
import dev.baton.storage.store.DamagedChunk;
import dev.baton.storage.store.RocksStateStore;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks a store at a bounded rate, and replaces its damaged chunks by those of a peer. */
final class StoreRepair {
  private static final Logger logger = LoggerFactory.getLogger(StoreRepair.class);
  private static final long SCRUB_BATCH_BYTES = 1 << 20;

  /** A server that has just returned needs its disk for the catch-up. */
  private static final Duration FIRST_SCRUB_DELAY = Duration.ofMinutes(10);

  private static final Duration SCRUB_CYCLE_DELAY = Duration.ofHours(6);

  private final ReplicaContext context;
  private final RocksStateStore store;
  private final HistoryCopier copier;
  private long nextScrubNanos = System.nanoTime() + FIRST_SCRUB_DELAY.toNanos();

  StoreRepair(ReplicaContext context, RocksStateStore store, HistoryCopier copier) {
    this.context = context;
    this.store = store;
    this.copier = copier;
  }

  /** A chunk that no peer supplies is requested again by the next call. */
  void repairDamagedChunks() {
    copier.copyHistories(
        store.listDamagedChunks().stream()
            .map(
                chunk ->
                    new HistoryCopier.Request(
                        chunk.getInstance(),
                        chunk.getEndSequence(),
                        events -> repairChunk(chunk, events)))
            .toList());
  }

  /** Reads one batch if a cycle is due. */
  void continueScrub() {
    // A corrupt database is deleted with its histories, so the scrub must not find the last copy's.
    if (System.nanoTime() - nextScrubNanos >= 0
        && copier.client().hasPeerWithCompleteHistory(context)
        && !store.scrubBatch(SCRUB_BATCH_BYTES)) {
      logger.info("Checked the store of shard={}", context.getShard());
      nextScrubNanos = System.nanoTime() + SCRUB_CYCLE_DELAY.toNanos();
    }
  }

  private void repairChunk(DamagedChunk chunk, List<byte[]> events) {
    store.repairChunk(chunk, events);
    logger.info(
        "Repaired the history of instance={} in shard={}", chunk.getInstance(), context.getShard());
  }
}
