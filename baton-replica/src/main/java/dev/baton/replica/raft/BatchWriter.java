package dev.baton.replica.raft;

import dev.baton.raft.Write;
import dev.baton.storage.log.SharedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the core's writes to the shared log. Those that arrive during a sync share the next one.
 * Confined to the Raft thread.
 *
 * <p>Invariant: one group of batches is in progress at a time, so that none is written after an
 * earlier one has failed.
 */
final class BatchWriter {
  private static final long NO_BATCH = 0;

  private final SharedLog log;
  private final Executor raftExecutor;
  private final LongConsumer syncListener;
  private final Consumer<Throwable> failureHandler;

  private List<Write> pendingWrites = new ArrayList<>();
  private long pendingBatchId;
  private long pendingDeadlineNanos;

  private CompletableFuture<Void> pendingEnd = new CompletableFuture<>();
  private long writtenBatchId = NO_BATCH;
  private CompletableFuture<Void> writeEnd = CompletableFuture.completedFuture(null);

  BatchWriter(
      SharedLog log,
      Executor raftExecutor,
      LongConsumer syncListener,
      Consumer<Throwable> failureHandler) {
    this.log = log;
    this.raftExecutor = raftExecutor;
    this.syncListener = syncListener;
    this.failureHandler = failureHandler;
  }

  /**
   * Must be called after each flush of the core, also without writes.
   *
   * @param maxDelayNanos how long {@code writes} may wait for others that need a sync
   */
  void writeBatch(long batchId, List<Write> writes, long maxDelayNanos, long nowNanos) {
    if (!writes.isEmpty()) {
      if (pendingWrites.isEmpty() || nowNanos + maxDelayNanos - pendingDeadlineNanos < 0) {
        pendingDeadlineNanos = nowNanos + maxDelayNanos;
      }
      pendingWrites.addAll(writes);
      pendingBatchId = batchId;
    }
    if (writeEnd.isDone() && !pendingWrites.isEmpty() && nowNanos - pendingDeadlineNanos >= 0) {

      writtenBatchId = pendingBatchId;
      writeEnd = pendingEnd;
      var _ =
          log.submitWrites(pendingWrites)
              .whenCompleteAsync((_, failure) -> finishWrite(failure), raftExecutor);
      pendingWrites = new ArrayList<>();
      pendingEnd = new CompletableFuture<>();
    }
  }

  /** Returns the earlier of {@code limitNanos} and the time at which delayed writes are due. */
  long getDeadlineNanos(long limitNanos) {
    return writeEnd.isDone() && !pendingWrites.isEmpty() && pendingDeadlineNanos - limitNanos < 0
        ? pendingDeadlineNanos
        : limitNanos;
  }

  /** Completes once every write so far is synced, has failed or was discarded. */
  CompletableFuture<Void> awaitWrites() {
    return pendingWrites.isEmpty() ? writeEnd : pendingEnd;
  }

  /** Drops the writes that have not started, and the result of the one that has. */
  void discardWrites() {
    writtenBatchId = NO_BATCH;
    pendingWrites.clear();
    CompletableFuture<Void> discardedEnd = pendingEnd;
    pendingEnd = new CompletableFuture<>();
    var _ = writeEnd.thenRun(() -> discardedEnd.complete(null));
  }

  private void finishWrite(@Nullable Throwable failure) {
    writeEnd.complete(null);
    if (failure != null) {
      failureHandler.accept(failure);
    } else if (writtenBatchId != NO_BATCH) {
      syncListener.accept(writtenBatchId);
    }
  }
}
