package dev.baton.replica.catchup;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.storage.store.DamagedChunk;
import dev.baton.storage.store.RocksStateStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks a store at a bounded rate, and replaces its damaged chunks by those of a peer. */
public final class StoreRepair {
  private static final Logger logger = LoggerFactory.getLogger(StoreRepair.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final long SCRUB_BATCH_BYTES = 1 << 20;

  /** A server that has just returned needs its disk for the catch-up. */
  private static final Duration FIRST_SCRUB_DELAY = Duration.ofMinutes(10);

  private static final Duration SCRUB_CYCLE_DELAY = Duration.ofHours(6);

  private final ReplicaContext context;
  private final RocksStateStore store;
  private final CatchUpClient client;
  private final HistoryCopier copier;

  /** Each is fixed at the chunk's first request, so that a peer's store reaches it under load. */
  private final Map<DamagedChunk, Long> storeIndexesByChunk = new HashMap<>();

  private long nextScrubNanos = System.nanoTime() + FIRST_SCRUB_DELAY.toNanos();

  StoreRepair(
      ReplicaContext context, RocksStateStore store, CatchUpClient client, HistoryCopier copier) {
    this.context = context;
    this.store = store;
    this.client = client;
    this.copier = copier;
  }

  /** Checks and repairs the store until {@code stopReason} is done, and returns that reason. */
  public Throwable repairUntilStopped(CompletableFuture<Throwable> stopReason) {
    while (true) {
      try {
        return requireNonNull(Uninterruptibles.getUninterruptibly(stopReason, INTERVAL));
      } catch (TimeoutException _) {
        repairDamagedChunks();
        continueScrub();
      } catch (ExecutionException e) {
        return e;
      }
    }
  }

  /** A chunk that no peer supplies is requested again by the next call. */
  public void repairDamagedChunks() {
    store.searchDamagedFiles();
    List<DamagedChunk> chunks = store.listDamagedChunks();
    storeIndexesByChunk.keySet().retainAll(Set.copyOf(chunks));
    if (!chunks.isEmpty()
        && copier.copyHistories(chunks.stream().map(this::createRequest).toList())
            == HistoryCopier.Result.COMPLETE) {
      logger.info(
          "Repaired chunk_count={} of the histories of shard={}",
          chunks.size(),
          context.getShard());
    }
  }

  /** Reads one batch if a cycle is due. */
  private void continueScrub() {
    // A corrupt database is deleted with its histories, so the scrub must not find the last copy's.
    if (System.nanoTime() - nextScrubNanos >= 0
        && context.getPeerNames().stream().anyMatch(this::hasCompleteHistory)
        && !store.scrubBatch(SCRUB_BATCH_BYTES)) {
      logger.info("Checked the store of shard={}", context.getShard());
      nextScrubNanos = System.nanoTime() + SCRUB_CYCLE_DELAY.toNanos();
    }
  }

  private boolean hasCompleteHistory(String peerName) {
    try {
      return context.isReachable(peerName)
          && client.awaitResponse(context.queryPosition(peerName)).getHistoryComplete();
    } catch (CatchUpException _) {
      // An unreachable peer may have lost its disk.
      return false;
    }
  }

  private HistoryCopier.Request createRequest(DamagedChunk chunk) {
    return new HistoryCopier.Request(
        new HistoryCopier.EventRange(
            chunk.getInstance(), chunk.getFirstSequence(), chunk.getEndSequence()),
        storeIndexesByChunk.computeIfAbsent(
            chunk,
            _ -> context.log().findStoreIndex(context.getCommittedPosition().position().index())),
        (firstSequence, events) -> store.repairChunk(chunk, firstSequence, events));
  }
}
