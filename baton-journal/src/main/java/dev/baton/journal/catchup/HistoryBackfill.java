package dev.baton.journal.catchup;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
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
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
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
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int RETRY_POLL_COUNT = 10;

  private final ReplicaContext context;
  private final RocksStateStore store;
  private final Semaphore downloadPermits;
  private final BooleanSupplier stopped;
  private final CatchUpClient client;

  public HistoryBackfill(
      ReplicaContext context,
      RocksStateStore store,
      Semaphore downloadPermits,
      BooleanSupplier stopped) {
    this.context = context;
    this.store = store;
    this.downloadPermits = downloadPermits;
    this.stopped = stopped;
    this.client = new CatchUpClient(context.channel(), stopped);
  }

  /**
   * Blocks until no history is missing. Throws {@link CancellationException} once it is stopped.
   */
  public void copyMissingHistories() {
    if (store.getBackfillCursor() == null) {
      return;
    }
    while (!runPass()) {
      for (int count = 0; count < RETRY_POLL_COUNT; count++) {
        checkRunning();
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
    // Runs last, because a history can expire while its copy is on the way.
    try (StoreView view = store.openView()) {
      HistoryCatalog.scanExpiredEvents(
          view,
          key -> {
            checkRunning();
            store.importValues(List.of(new Mutation(Keyspace.HISTORY, key, null)));
          });
    }
    store.finishBackfill();
    logger.info("The history of shard={} is complete", context.getShard());
  }

  /**
   * Returns whether every history was obtained. The stored cursor stops at the first that was not.
   */
  private boolean runPass() {
    byte[] cursor = requireNonNull(store.getBackfillCursor());
    boolean complete = true;
    while (true) {
      checkRunning();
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
      complete &= copyFromPeers(missingHistories);
      if (cursors.size() < BATCH_TASK_COUNT) {
        return complete;
      }
      cursor = cursors.getLast();
      if (complete) {
        store.setBackfillCursor(HistoryCatalog.roundCursorDown(cursor));
      }
    }
  }

  private boolean copyFromPeers(List<HistoryReference> histories) {
    var peerNames = new ArrayList<>(context.getPeerNames());
    Collections.shuffle(peerNames);
    List<HistoryReference> missingHistories = histories;
    for (String peerName : peerNames) {
      missingHistories = copyFromPeer(peerName, missingHistories);
    }
    return missingHistories.isEmpty();
  }

  /** Returns those of {@code histories} that {@code peerName} did not supply. */
  private List<HistoryReference> copyFromPeer(String peerName, List<HistoryReference> histories) {
    var unansweredHistories = new ArrayDeque<>(histories);
    var missingHistories = new ArrayList<HistoryReference>();
    try {
      while (!unansweredHistories.isEmpty()) {
        for (CopiedHistory copy : requestHistories(peerName, unansweredHistories)) {
          HistoryReference history = unansweredHistories.removeFirst();
          if (copy.getEventsCount() == history.getEventCount()) {
            importHistory(history.getInstance(), copy);
          } else {
            missingHistories.add(history);
          }
        }
      }
    } catch (CatchUpException e) {
      logger.debug(
          "Cannot copy histories of shard={} from node={}", context.getShard(), peerName, e);
      missingHistories.addAll(unansweredHistories);
    }
    return missingHistories;
  }

  private List<CopiedHistory> requestHistories(
      String peerName, Collection<HistoryReference> histories) throws CatchUpException {
    // Each timeout moves this thread to the end of the queue, behind the checkpoint downloads.
    while (!Uninterruptibles.tryAcquireUninterruptibly(downloadPermits, POLL_INTERVAL)) {
      checkRunning();
    }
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

  private void checkRunning() {
    if (stopped.getAsBoolean()) {
      throw new CancellationException("The replica has stopped");
    }
  }
}
