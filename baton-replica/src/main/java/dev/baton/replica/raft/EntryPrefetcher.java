package dev.baton.replica.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.baton.storage.log.EntryLocation;
import dev.baton.storage.log.ShardLog;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Reads payloads ahead of the library, which asks for one entry at a time and in order. Its
 * replicator does so under a lock that the leader's reads and heartbeats need too, so it should
 * wait neither for the disk nor for another thread.
 */
final class EntryPrefetcher {
  private static final long BATCH_BYTES = 1 << 20;
  // Bounds the payloads that a reader leaves behind when it stops.
  private static final long MAX_PREFETCHED_BYTES = 6 * BATCH_BYTES;
  private static final long NO_INDEX = 0;

  /**
   * A payload that is being read.
   *
   * @param nextBatchIndex for the first entry of a batch, the index that follows the batch
   */
  private record PendingRead(CompletableFuture<ByteBuffer> payload, long nextBatchIndex) {}

  private final ShardLog log;
  private final StorageGuard guard;
  private final Executor blockingExecutor;
  // Unlike an index, a location never refers to another entry.
  private final Cache<EntryLocation, PendingRead> pendingReads =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_PREFETCHED_BYTES)
          .weigher((EntryLocation location, PendingRead _) -> location.sizeBytes())
          .build();

  EntryPrefetcher(ShardLog log, StorageGuard guard, Executor blockingExecutor) {
    this.log = log;
    this.guard = guard;
    this.blockingExecutor = blockingExecutor;
  }

  /** Returns the payload at {@code location}. Throws if the storage has failed. */
  ByteBuffer readPayload(long index, EntryLocation location) {
    PendingRead read = pendingReads.asMap().remove(location);
    if (read == null) {
      read =
          new PendingRead(
              startReads(Map.of(index, location)).thenApply(payloads -> payloads.get(index)),
              index + 1);
    }
    if (read.nextBatchIndex() != NO_INDEX) {
      prefetchBatch(read.nextBatchIndex());
    }
    return read.payload().join();
  }

  private void prefetchBatch(long firstIndex) {
    NavigableMap<Long, EntryLocation> locations = log.listEntries(firstIndex, BATCH_BYTES);
    // An entry that exceeds the cache would be read twice.
    locations.values().removeIf(location -> location.sizeBytes() > BATCH_BYTES);
    if (locations.isEmpty()) {
      return;
    }
    CompletableFuture<Map<Long, ByteBuffer>> batch = startReads(locations);
    locations.forEach(
        (index, location) ->
            pendingReads.put(
                location,
                new PendingRead(
                    batch.thenApply(payloads -> payloads.get(index)),
                    index.equals(locations.firstKey()) ? locations.lastKey() + 1 : NO_INDEX)));
  }

  private CompletableFuture<Map<Long, ByteBuffer>> startReads(Map<Long, EntryLocation> locations) {
    return CompletableFuture.supplyAsync(() -> readPayloads(locations), blockingExecutor);
  }

  private Map<Long, ByteBuffer> readPayloads(Map<Long, EntryLocation> locations) {
    var payloads = new HashMap<Long, ByteBuffer>();
    locations.forEach(
        (index, location) ->
            checkState(
                guard.runOperation(() -> payloads.put(index, log.readPayload(index, location))),
                "Cannot read index=%s of shard=%s",
                index,
                log.getShard()));
    return payloads;
  }
}
