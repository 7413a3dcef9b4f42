package dev.baton.replica.raft;

import dev.baton.raft.Entry;
import dev.baton.storage.log.ShardLog;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Passes tasks to a shard's executor in order, and holds each entry back until its index reads have
 * been fetched. The shard's thread, which other shards share, then does not wait for a peer.
 */
final class FetchGate implements Executor {

  private static final long READ_BATCH_BYTES = 4 << 20;

  private final Executor shardExecutor;
  private final IndexSource source;
  private final Map<Long, CompletableFuture<Void>> pendingFetchesByIndex =
      new ConcurrentHashMap<>();

  /** Completes once every earlier task has been passed on. The applier's queue limit bounds it. */
  private CompletableFuture<Void> lastTask = CompletableFuture.completedFuture(null);

  FetchGate(Executor shardExecutor, IndexSource source) {
    this.shardExecutor = shardExecutor;
    this.source = source;
  }

  /** Blocks until the reads of the entries that were appended before this gate are fetched. */
  void fetchStoredEntries(ShardLog log, long firstIndex) throws IOException {
    long nextIndex = firstIndex;
    // The second pass covers the entries that were being synced.
    for (int pass = 0; pass < 2; pass++) {
      long lastIndex = log.getLastIndex();
      while (nextIndex <= lastIndex) {
        List<Entry> entries = log.readEntries(nextIndex, lastIndex, READ_BATCH_BYTES);
        if (entries.isEmpty()) {
          return;
        }
        source.fetchReads(entries).join();
        nextIndex += entries.size();
      }
    }
  }

  void fetchAppendedEntries(List<Entry> entries) {
    if (!source.getIndex().isComplete()) {
      CompletableFuture<Void> fetch = source.fetchReads(entries).exceptionally(_ -> null);
      long firstIndex = entries.getFirst().index();
      pendingFetchesByIndex.put(firstIndex, fetch);
      var _ = fetch.thenRun(() -> pendingFetchesByIndex.remove(firstIndex, fetch));
    }
  }

  /** Delays all later tasks until the reads of the entry at {@code index} are fetched. */
  synchronized void holdForEntry(long index) {
    CompletableFuture<Void> fetch = pendingFetchesByIndex.get(index);
    if (fetch != null) {
      lastTask = CompletableFuture.allOf(lastTask, fetch);
    }
  }

  /** Returns whether an entry waits for peers that do not answer. */
  synchronized boolean isStalled() {
    return !lastTask.isDone() && !source.isResponsive();
  }

  @Override
  public synchronized void execute(Runnable task) {
    lastTask = lastTask.thenRun(() -> shardExecutor.execute(task));
  }
}
