package dev.baton.replica.catchup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.replica.catchup.HistoryCopier.Result;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies histories from peers while the replica runs: first the finished ones that a checkpoint
 * left out, and from then on those that are found damaged.
 */
public final class HistoryBackfill {
  private static final Logger logger = LoggerFactory.getLogger(HistoryBackfill.class);
  private static final int BATCH_TASK_COUNT = 1024;
  private static final int BATCH_DELETION_COUNT = 4096;
  private static final Duration COPY_WINDOW = Duration.ofMinutes(10);
  private static final Duration REPAIR_INTERVAL = Duration.ofSeconds(1);

  private final ReplicaContext context;
  private final RocksStateStore store;
  private final CatchUpClient client;
  private final HistoryCopier copier;
  private final StoreRepair repair;

  public HistoryBackfill(
      ReplicaContext context,
      RocksStateStore store,
      Semaphore downloadPermits,
      BooleanSupplier stopped) {
    this.context = context;
    this.store = store;
    client = new CatchUpClient(context.channel(), stopped);
    copier = new HistoryCopier(context, client, downloadPermits);
    repair = new StoreRepair(context, store, copier);
  }

  /**
   * Copies the histories that finished within the log of the checkpoint's sender. Their only other
   * copy may be those entries, which the replicas therefore retain until this method has returned.
   */
  public void copyRecentHistories() {
    byte[] cursor = store.getRecentBackfillCursor();
    if (cursor == null) {
      return;
    }
    while (runPass(cursor, Long.MAX_VALUE, _ -> {}) == Result.PEER_UNAVAILABLE) {
      client.delayRetry();
    }
    store.finishRecentBackfill();
  }

  /**
   * Blocks until no history is missing. Throws {@link CancellationException} once it is stopped.
   */
  public void copyMissingHistories() {
    if (store.getBackfillCursor() == null) {
      return;
    }
    deleteExpiredHistories();
    copyNewestFirst(requireNonNull(store.getBackfillCursor()));
    // Only an ascending pass shows that none is missing, because a conflict postpones an expiry.
    while (runPass(
            requireNonNull(store.getBackfillCursor()), Long.MAX_VALUE, store::setBackfillCursor)
        != Result.COMPLETE) {
      client.delayRetry();
    }
    store.finishBackfill();
    logger.info("The history of shard={} is complete", context.getShard());
  }

  public void repairDamagedChunks() {
    repair.repairDamagedChunks();
  }

  /** Checks and repairs the store until {@code stopReason} is done, and returns that reason. */
  public Throwable repairUntilStopped(CompletableFuture<Throwable> stopReason) {
    while (true) {
      try {
        return requireNonNull(Uninterruptibles.getUninterruptibly(stopReason, REPAIR_INTERVAL));
      } catch (TimeoutException _) {
        repair.repairDamagedChunks();
        repair.continueScrub();
      } catch (ExecutionException e) {
        return e;
      }
    }
  }

  /** Deletes the local histories whose expiry preceded the checkpoint. */
  private void deleteExpiredHistories() {
    try (StoreView view = store.openView()) {
      var deletions = new ArrayList<Mutation>();
      HistoryCatalog.scanExpiredEvents(
          view,
          key -> {
            client.checkOpen();
            // A batch ends between tasks, because the deletion of a part rewrites the rest.
            if (deletions.size() >= BATCH_DELETION_COUNT
                && Longs.fromByteArray(key) != Longs.fromByteArray(deletions.getLast().key())) {
              store.importValues(deletions);
              deletions.clear();
            }
            deletions.add(new Mutation(Keyspace.HISTORY, key, null));
          });
      store.importValues(deletions);
    }
  }

  /** The oldest histories may expire before their turn, and then need no copy. */
  private void copyNewestFirst(byte[] oldestCursor) {
    long oldestMillis = HistoryCatalog.findFirstFinishMillis(store, oldestCursor);
    for (long endMillis = HistoryCatalog.getCursorMillis(HistoryCatalog.getEndCursor(store)) + 1;
        endMillis > oldestMillis;
        endMillis -= COPY_WINDOW.toMillis()) {
      long startMillis = Math.max(oldestMillis, endMillis - COPY_WINDOW.toMillis());
      runPass(HistoryCatalog.getCursorAt(startMillis), endMillis, _ -> {});
    }
  }

  /**
   * Copies the histories after {@code startCursor} that finished before {@code endMillis}. {@code
   * progressListener} receives cursors up to the first history that was not obtained.
   */
  private Result runPass(byte[] startCursor, long endMillis, Consumer<byte[]> progressListener) {
    byte[] cursor = startCursor;
    Result result = Result.COMPLETE;
    while (true) {
      client.checkOpen();
      repair.repairDamagedChunks();
      var cursors = new ArrayList<byte[]>();
      var requests = new ArrayList<HistoryCopier.Request>();
      try (StoreView view = store.openView()) {
        HistoryCatalog.scanFinishedHistories(
            view,
            cursor,
            (historyCursor, history) -> {
              if (HistoryCatalog.getCursorMillis(historyCursor) >= endMillis) {
                return false;
              }
              if (!history.complete()) {
                requests.add(createRequest(history));
              }
              cursors.add(historyCursor);
              return cursors.size() < BATCH_TASK_COUNT;
            });
      }
      result = Comparators.max(result, copier.copyHistories(requests));
      if (cursors.size() < BATCH_TASK_COUNT) {
        return result;
      }
      cursor = cursors.getLast();
      if (result == Result.COMPLETE) {
        progressListener.accept(HistoryCatalog.roundCursorDown(cursor));
      }
    }
  }

  private HistoryCopier.Request createRequest(HistoryCatalog.FinishedHistory history) {
    return new HistoryCopier.Request(
        history.instance(),
        history.eventCount(),
        events ->
            store.importHistory(
                history.instance(), events, () -> HistoryCatalog.isRetained(store, history)));
  }
}
