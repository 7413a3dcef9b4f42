package dev.baton.replica.catchup;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.replica.format.CheckpointManifest;
import dev.baton.replica.format.OpenCheckpointRequest;
import dev.baton.replica.format.ReadChunkRequest;
import dev.baton.replica.format.ReadChunkResponse;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreDirectory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a witness's state with a peer's checkpoint. {@link HistoryBackfill} copies the rest. */
public final class CheckpointDownloader {
  private static final Logger logger = LoggerFactory.getLogger(CheckpointDownloader.class);
  private static final int PENDING_CHUNK_COUNT = 16;

  private final ReplicaContext context;
  private final ShardLog log;
  private final StoreDirectory storeDirectory;
  private final LogRetention retention;
  private final Semaphore downloadPermits;
  private final CatchUpClient client;
  private final BooleanSupplier stopped;
  private @Nullable IndexCopier indexCopier;

  public CheckpointDownloader(
      ReplicaContext context,
      StoreDirectory storeDirectory,
      LogRetention retention,
      Semaphore downloadPermits,
      BooleanSupplier stopped) {
    this.context = context;
    this.log = context.log();
    this.storeDirectory = storeDirectory;
    this.retention = retention;
    this.downloadPermits = downloadPermits;
    this.stopped = stopped;
    this.client = new CatchUpClient(context.channel(), stopped);
  }

  /**
   * Blocks until the log holds every entry that the store lacks. Throws {@link
   * CancellationException} once it is stopped.
   *
   * @return the source of the rest of the index, which the caller closes, or null if none is
   *     missing
   */
  public @Nullable IndexCopier downloadMissingState() throws IOException {
    retention.setSuspended(true);
    while (!canReplayLog() && !tryPeers()) {
      client.delayRetry();
    }
    return indexCopier;
  }

  private boolean canReplayLog() {
    return storeDirectory.getStore().getAppliedIndex() >= log.getFirstIndex() - 1;
  }

  private boolean tryPeers() throws IOException {
    // The source of a move is no longer a voter, but keeps its store until the move has ended.
    var peerNames =
        Stream.concat(context.getPeerNames().stream(), context.voterNames().stream())
            .distinct()
            .filter(name -> !name.equals(context.nodeName()))
            .collect(Collectors.toCollection(ArrayList::new));
    checkState(
        !peerNames.isEmpty(), "shard=%s has no peer to repair its store from", log.getShard());
    Collections.shuffle(peerNames);
    retention.setSuspended(false);
    for (String peerName : peerNames) {
      client.acquirePermit(downloadPermits);
      try {
        retention.setSuspended(true);
        replaceState(peerName, openCheckpoint(peerName));
        return true;
      } catch (CatchUpException e) {
        retention.setSuspended(false);
        logger.warn(
            "Cannot download a checkpoint of shard={} from node={}. {}",
            log.getShard(),
            peerName,
            e.getMessage());
      } finally {
        downloadPermits.release();
      }
    }
    return false;
  }

  private CheckpointManifest openCheckpoint(String peerName) throws CatchUpException {
    OpenCheckpointRequest request =
        OpenCheckpointRequest.newBuilder().setMinIndex(log.getFirstIndex() - 1).build();
    return client.awaitResponse(
        client.sendBulkRequest(peerName, RpcMethod.OPEN_CHECKPOINT, request));
  }

  private void replaceState(String peerName, CheckpointManifest manifest) throws IOException {
    logger.info("Downloading a checkpoint of shard={} from node={}", log.getShard(), peerName);
    var stopwatch = Stopwatch.createStarted();
    try {
      discardStoreOlderThanLoss();
      RocksStateStore store = reopenStore();
      store.startImport(
          computeBackfillCursor(store),
          HistoryCatalog.getCursorAt(manifest.getFirstEntryTimeMillis()));
      long sizeBytes = importChunks(peerName, manifest.getCheckpointId(), store);
      // A store that is ahead of its log would be discarded after a restart.
      client.awaitCondition(() -> !log.lacksEntry(manifest.getIndex(), manifest.getTerm()));
      if (manifest.getIndexRangesCount() == 0) {
        store.write(manifest.getIndex(), manifest.getTerm(), List.of());
      }
      store.flush();
      if (manifest.getIndexRangesCount() > 0) {
        indexCopier = new IndexCopier(context, store, peerName, manifest, stopped);
      }
      logger.info(
          "Installed a checkpoint of shard={}: {} bytes in {}",
          log.getShard(),
          sizeBytes,
          stopwatch);
    } finally {
      if (indexCopier == null) {
        CatchUpClient.closeCheckpoint(context.channel(), peerName, manifest.getCheckpointId());
      }
    }
  }

  /**
   * An import retains the histories. Those from before an accepted loss may hold its events, also
   * beyond the store's applied index, so they are retained only if they may be the last copy.
   */
  private void discardStoreOlderThanLoss() throws IOException {
    long lossTerm = log.getHardState().acceptedLossTerm();
    if (storeDirectory.getStore().getPriorLossTerm() < lossTerm
        && client.hasPeerWithCompleteHistory(context)) {
      storeDirectory.discardStore();
      storeDirectory.openStore();
      storeDirectory.getStore().setPriorLossTerm(lossTerm);
    }
  }

  // A read that is still running on the old object then fails, and cannot see a partial import.
  private RocksStateStore reopenStore() throws IOException {
    storeDirectory.getStore().flush();
    storeDirectory.closeStore();
    storeDirectory.openStore();
    return storeDirectory.getStore();
  }

  private static byte[] computeBackfillCursor(RocksStateStore store) {
    byte[] unfinishedCursor = store.getBackfillCursor();
    return unfinishedCursor != null ? unfinishedCursor : HistoryCatalog.getEndCursor(store);
  }

  private long importChunks(String peerName, long checkpointId, RocksStateStore store)
      throws CatchUpException {
    var pendingChunks = new ArrayDeque<CompletableFuture<ReadChunkResponse>>();
    long nextChunkIndex = 0;
    long sizeBytes = 0;
    while (true) {
      while (pendingChunks.size() < PENDING_CHUNK_COUNT) {
        ReadChunkRequest request =
            ReadChunkRequest.newBuilder()
                .setCheckpointId(checkpointId)
                .setChunkIndex(nextChunkIndex++)
                .build();
        pendingChunks.add(client.sendBulkRequest(peerName, RpcMethod.READ_CHUNK, request));
      }
      ReadChunkResponse chunk = client.awaitResponse(pendingChunks.removeFirst());
      if (chunk.getKeyspace().isEmpty()) {
        return sizeBytes;
      }
      Keyspace keyspace = Keyspace.valueOf(chunk.getKeyspace());
      store.importValues(
          IndexRanges.decodeRecords(keyspace, chunk.getKeysList(), chunk.getValuesList()));
      sizeBytes += chunk.getSerializedSize();
    }
  }
}
