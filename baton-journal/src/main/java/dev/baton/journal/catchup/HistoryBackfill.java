package dev.baton.journal.catchup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.core.state.StateKeys;
import dev.baton.journal.format.CopiedHistory;
import dev.baton.journal.format.HistoryReference;
import dev.baton.journal.format.ReadHistoryRequest;
import dev.baton.journal.raft.ReplicaContext;
import dev.baton.journal.rpc.RpcMethod;
import dev.baton.journal.store.RocksStateStore;
import dev.baton.journal.store.StoreView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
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
    while (runPass(cursor, _ -> {}) == CopyResult.PEER_UNAVAILABLE) {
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
    while (runPass(requireNonNull(store.getBackfillCursor()), store::setBackfillCursor)
        != CopyResult.COMPLETE) {
      client.delayRetry();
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

  /** {@code progressListener} receives cursors up to the first history that was not obtained. */
  private CopyResult runPass(byte[] startCursor, Consumer<byte[]> progressListener) {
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
        logger.debug(
            "Cannot copy histories of shard={} from node={}", context.getShard(), peerName, e);
        // A former voter may be gone for good.
        if (context.getPeerNames().contains(peerName)) {
          failure = CopyResult.PEER_UNAVAILABLE;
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
      for (CopiedHistory copy : requestHistories(peerName, unansweredHistories)) {
        HistoryReference history = unansweredHistories.removeFirst();
        if (copy.getEventsCount() == history.getEventCount()) {
          importHistory(history.getInstance(), copy);
          missingHistories.remove(history);
        }
      }
    }
  }

  private List<CopiedHistory> requestHistories(
      String peerName, Collection<HistoryReference> histories) throws CatchUpException {
    client.acquirePermit(downloadPermits);
    try {
      ReadHistoryRequest request =
          ReadHistoryRequest.newBuilder().addAllHistories(histories).build();
      return client
          .awaitResponse(client.sendBulkRequest(peerName, RpcMethod.READ_HISTORY, request))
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
                        StateKeys.encodeEventKey(instance, sequence),
                        copy.getEvents(sequence).toByteArray()))
            .toList());
  }
}
