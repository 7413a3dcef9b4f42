package dev.baton.replica.catchup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.replica.catchup.HistoryCopier.Result;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the finished histories that a checkpoint left out, while the replica runs. */
public final class HistoryBackfill {
  private static final Logger logger = LoggerFactory.getLogger(HistoryBackfill.class);
  private static final int BATCH_TASK_COUNT = 1024;
  private static final int BATCH_DELETION_COUNT = 4096;
  private static final int COPY_WINDOW_COUNT = 32;
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(30);

  private final ReplicaContext context;
  private final RocksStateStore store;
  private final CatchUpClient client;
  private final CopyScheduler copyScheduler;
  private final HistoryCopier copier;
  private final StoreRepair repair;

  /** Only entries up to this index have left a history incomplete. */
  private final long storeIndex;

  private final Stopwatch sinceLastWarning = Stopwatch.createStarted();

  public HistoryBackfill(
      ReplicaContext context,
      RocksStateStore store,
      long appliedIndex,
      CopyScheduler copyScheduler,
      BooleanSupplier stopped) {
    this.context = context;
    this.store = store;
    this.copyScheduler = copyScheduler;
    storeIndex = context.log().findStoreIndex(appliedIndex);
    client = new CatchUpClient(context.channel(), stopped);
    copier = new HistoryCopier(context, client, copyScheduler);
    repair = new StoreRepair(context, store, client, copier);
  }

  /** Returns the repair that runs between the batches, for the caller to continue afterward. */
  public StoreRepair getRepair() {
    return repair;
  }

  /**
   * Copies the histories that finished within the log of the checkpoint's sender, or have had a
   * conflict. Their only other copy may be those entries, which the replicas therefore retain until
   * this method has returned.
   */
  public void copyRecentHistories() {
    byte[] cursor = store.getRecentBackfillCursor();
    if (cursor == null) {
      return;
    }
    while (copyConflictedHistories() == Result.PEER_UNAVAILABLE
        || runPass(cursor, Long.MAX_VALUE, _ -> {}) == Result.PEER_UNAVAILABLE) {
      delayRetry();
    }
    store.finishRecentBackfill();
  }

  private Result copyConflictedHistories() {
    List<HistoryCopier.Request> requests;
    try (StoreView view = store.openView()) {
      requests =
          HistoryCatalog.listConflictedHistories(view).stream()
              .filter(history -> !history.complete())
              .map(this::createRequest)
              .toList();
    }
    Result result = Result.COMPLETE;
    for (List<HistoryCopier.Request> batch : Lists.partition(requests, BATCH_TASK_COUNT)) {
      result = Comparators.max(result, copier.copyHistories(batch));
    }
    return result;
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
    // Only an ascending pass shows that none is missing, because a history can be queued again.
    while (runPass(
            requireNonNull(store.getBackfillCursor()), Long.MAX_VALUE, store::setBackfillCursor)
        != Result.COMPLETE) {
      delayRetry();
    }
    store.finishBackfill();
    logger.info("The history of shard={} is complete", context.getShard());
  }

  private void delayRetry() {
    if (sinceLastWarning.elapsed().compareTo(WARNING_INTERVAL) >= 0) {
      sinceLastWarning.reset().start();
      logger.warn(
          "No peer has supplied some histories of shard={}. {}",
          context.getShard(),
          copier.getLastFailure());
    }
    client.delayRetry();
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
    long oldestMillis;
    long endMillis;
    try (StoreView view = store.openView()) {
      endMillis = HistoryCatalog.getCursorMillis(HistoryCatalog.getEndCursor(view)) + 1;
      oldestMillis = HistoryCatalog.findFirstFinishMillis(view, oldestCursor);
    }
    long windowMillis = Math.ceilDiv(endMillis - oldestMillis, COPY_WINDOW_COUNT);
    for (; endMillis > oldestMillis; endMillis -= windowMillis) {
      long startMillis = Math.max(oldestMillis, endMillis - windowMillis);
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
      copyScheduler.awaitCheckpoints(client);
      // The recent histories do not wait, because the log is retained for them.
      if (store.getRecentBackfillCursor() == null) {
        copyScheduler.awaitArchives(client, repair::repairDamagedChunks);
      }
      var cursors = new ArrayList<byte[]>();
      var requests = new ArrayList<HistoryCopier.Request>();
      try (var _ = copyScheduler.startWork();
          StoreView view = store.openView()) {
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
        new HistoryCopier.EventRange(history.instance(), 0, history.eventCount()),
        storeIndex,
        (firstSequence, events) ->
            store.importEvents(
                history.instance(),
                firstSequence,
                events,
                () -> HistoryCatalog.isRetained(store, history)));
  }
}
