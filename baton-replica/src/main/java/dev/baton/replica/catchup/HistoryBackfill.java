package dev.baton.replica.catchup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.core.state.StateKeys;
import dev.baton.replica.format.CopiedHistory;
import dev.baton.replica.format.HistoryReference;
import dev.baton.replica.format.ReadHistoryRequest;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreView;
import dev.baton.transport.PeerUnreachableException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the finished histories that a checkpoint left out, while the replica runs. Each history is
 * taken from any peer that holds all its events, so peers with different gaps complete each other.
 */
public final class HistoryBackfill {
  private static final Logger logger = LoggerFactory.getLogger(HistoryBackfill.class);
  private static final int BATCH_TASK_COUNT = 1024;
  private static final int COPY_WINDOW_COUNT = 32;
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(30);

  /** In ascending order of precedence. */
  private enum CopyResult {
    COMPLETE,
    MISSING_ON_ALL_PEERS,
    PEER_UNAVAILABLE
  }

  private final ReplicaContext context;
  private final RocksStateStore store;
  private final Semaphore downloadPermits;

  private final CatchUpClient client;
  private final Map<Long, Integer> copiedEventCountsByInstance = new HashMap<>();
  private final Stopwatch sinceLastWarning = Stopwatch.createStarted();
  private String lastFailure = "";

  public HistoryBackfill(
      ReplicaContext context,
      RocksStateStore store,
      Semaphore downloadPermits,
      BooleanSupplier stopped) {
    this.context = context;
    this.store = store;
    this.downloadPermits = downloadPermits;

    this.client = new CatchUpClient(context.channel(), stopped);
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
    while (runPass(cursor, Long.MAX_VALUE, _ -> {}) == CopyResult.PEER_UNAVAILABLE) {
      delayRetry();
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
    copyNewestFirst(requireNonNull(store.getBackfillCursor()));
    // Only an ascending pass shows that none is missing, because a history can be queued again.
    while (runPass(
            requireNonNull(store.getBackfillCursor()), Long.MAX_VALUE, store::setBackfillCursor)
        != CopyResult.COMPLETE) {
      delayRetry();
    }
    // Runs last, because a history can expire while its copy is on the way.
    try (StoreView view = store.openView()) {
      HistoryCatalog.scanExpiredEvents(
          view,
          key -> {
            client.checkOpen();
            store.importValues(List.of(new Mutation(Keyspace.HISTORY, key, null)));
          });
    }
    store.finishBackfill();
    logger.info("The history of shard={} is complete", context.getShard());
  }

  private void delayRetry() {
    if (sinceLastWarning.elapsed().compareTo(WARNING_INTERVAL) >= 0) {
      sinceLastWarning.reset().start();
      logger.warn(
          "No peer has supplied some histories of shard={}. {}", context.getShard(), lastFailure);
    }
    client.delayRetry();
  }

  /** The oldest histories may expire before their turn, and then need no copy. */
  private void copyNewestFirst(byte[] oldestCursor) {
    var oldestMillis = new AtomicLong(Long.MAX_VALUE);
    long endMillis;
    try (StoreView view = store.openView()) {
      endMillis = HistoryCatalog.getCursorMillis(HistoryCatalog.getEndCursor(view)) + 1;
      HistoryCatalog.scanFinishedHistories(
          view,
          oldestCursor,
          (cursor, _) -> {
            oldestMillis.set(HistoryCatalog.getCursorMillis(cursor));
            return false;
          });
    }
    long windowMillis = Math.ceilDiv(endMillis - oldestMillis.get(), COPY_WINDOW_COUNT);
    for (; endMillis > oldestMillis.get(); endMillis -= windowMillis) {
      long startMillis = Math.max(oldestMillis.get(), endMillis - windowMillis);
      runPass(HistoryCatalog.getCursorAt(startMillis), endMillis, _ -> {});
    }
  }

  /**
   * Copies the histories after {@code startCursor} that finished before {@code endMillis}. {@code
   * progressListener} receives cursors up to the first history that was not obtained.
   */
  private CopyResult runPass(
      byte[] startCursor, long endMillis, Consumer<byte[]> progressListener) {
    byte[] cursor = startCursor;
    CopyResult result = CopyResult.COMPLETE;
    while (true) {
      client.checkOpen();
      var cursors = new ArrayList<byte[]>();
      var missingHistories = new ArrayList<HistoryReference>();
      try (StoreView view = store.openView()) {
        HistoryCatalog.scanFinishedHistories(
            view,
            cursor,
            (historyCursor, history) -> {
              if (HistoryCatalog.getCursorMillis(historyCursor) >= endMillis) {
                return false;
              }
              if (!history.complete()) {
                missingHistories.add(
                    HistoryReference.newBuilder()
                        .setInstance(history.instance())
                        .setEventCount(history.eventCount())
                        .build());
              }
              cursors.add(historyCursor);
              return cursors.size() < BATCH_TASK_COUNT;
            });
      }
      result = Comparators.max(result, copyFromPeers(missingHistories));
      if (cursors.size() < BATCH_TASK_COUNT) {
        return result;
      }
      cursor = cursors.getLast();
      if (result == CopyResult.COMPLETE) {
        progressListener.accept(HistoryCatalog.roundCursorDown(cursor));
      }
    }
  }

  private CopyResult copyFromPeers(List<HistoryReference> histories) {
    var missingHistories = new LinkedHashSet<>(histories);
    CopyResult failure = CopyResult.MISSING_ON_ALL_PEERS;
    for (String peerName : CopySources.listNodeNames(context)) {
      try {
        copyFromPeer(peerName, missingHistories);
      } catch (CatchUpException e) {
        // A former voter may be gone for good.
        if (context.getPeerNames().contains(peerName)) {
          failure = CopyResult.PEER_UNAVAILABLE;
          lastFailure = "The last failure was at node=%s. %s".formatted(peerName, e.getMessage());
        }
      }
    }
    return missingHistories.isEmpty() ? CopyResult.COMPLETE : failure;
  }

  /** Removes from {@code missingHistories} those that {@code peerName} supplies. */
  private void copyFromPeer(String peerName, Set<HistoryReference> missingHistories)
      throws CatchUpException {
    var unansweredHistories = new ArrayDeque<>(missingHistories);
    while (!unansweredHistories.isEmpty()) {
      var incompleteHistories = new ArrayList<HistoryReference>();
      for (CopiedHistory page : requestHistories(peerName, unansweredHistories)) {
        HistoryReference history = unansweredHistories.removeFirst();
        if (page.getEventsCount() == 0) {
          continue;
        }
        importHistory(history.getInstance(), page);
        int copiedCount = page.getFirstSequence() + page.getEventsCount();
        if (copiedCount == history.getEventCount()) {
          copiedEventCountsByInstance.remove(history.getInstance());
          missingHistories.remove(history);
        } else {
          copiedEventCountsByInstance.put(history.getInstance(), copiedCount);
          incompleteHistories.add(history);
        }
      }
      incompleteHistories.forEach(unansweredHistories::addFirst);
    }
  }

  private List<CopiedHistory> requestHistories(
      String peerName, Collection<HistoryReference> histories) throws CatchUpException {
    client.acquirePermit(downloadPermits);
    try {
      var request = ReadHistoryRequest.newBuilder();
      for (HistoryReference history : histories) {
        int copiedCount = copiedEventCountsByInstance.getOrDefault(history.getInstance(), 0);
        request.addHistories(history.toBuilder().setFirstSequence(copiedCount));
      }
      // Every batch asks every peer, so none may wait for the timeout of a dead one.
      return client
          .awaitResponse(
              context.isReachable(peerName)
                  ? client.sendBulkRequest(peerName, RpcMethod.READ_HISTORY, request.build())
                  : CompletableFuture.failedFuture(new PeerUnreachableException(peerName)))
          .getHistoriesList();
    } finally {
      downloadPermits.release();
    }
  }

  private void importHistory(long instance, CopiedHistory copy) {
    store.importValues(
        IntStream.range(0, copy.getEventsCount())
            .mapToObj(
                sequence ->
                    new Mutation(
                        Keyspace.HISTORY,
                        StateKeys.encodeEventKey(instance, copy.getFirstSequence() + sequence),
                        copy.getEvents(sequence).toByteArray()))
            .toList());
  }
}
