package dev.baton.replica.catchup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.raft.LineagePosition;
import dev.baton.replica.format.CheckpointManifest;
import dev.baton.replica.format.CloseCheckpointRequest;
import dev.baton.replica.format.OpenCheckpointRequest;
import dev.baton.replica.format.ReadChunkRequest;
import dev.baton.replica.format.ReadChunkResponse;
import dev.baton.replica.raft.RaftNode;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.replica.raft.StoreDescriptors;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.format.SnapshotDescriptor;
import dev.baton.storage.log.LogRecords;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreDirectory;
import dev.baton.storage.store.StoreView;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a witness's state with a peer's checkpoint. {@link HistoryBackfill} copies the rest. */
public final class CheckpointDownloader {
  private static final Logger logger = LoggerFactory.getLogger(CheckpointDownloader.class);
  private static final int MAX_CHUNK_ATTEMPT_COUNT = 10;

  private final ReplicaContext context;
  private final ShardLog log;
  private final StoreDirectory storeDirectory;
  private final LogRetention retention;
  private final Semaphore downloadPermits;
  private final CatchUpClient client;
  private final RaftNode node;

  public CheckpointDownloader(
      ReplicaContext context,
      RaftNode node,
      StoreDirectory storeDirectory,
      LogRetention retention,
      Semaphore downloadPermits,
      BooleanSupplier stopped) {
    this.context = context;
    this.node = node;
    this.log = context.log();
    this.storeDirectory = storeDirectory;
    this.retention = retention;
    this.downloadPermits = downloadPermits;
    this.client = new CatchUpClient(context.channel(), stopped);
  }

  /**
   * Blocks until the log holds every entry that the store lacks. Throws {@link
   * CancellationException} once it is stopped.
   */
  public void downloadMissingState() throws IOException {
    retention.setSuspended(true);
    while (!canReplayLog() && !tryPeers()) {
      client.delayRetry();
    }
  }

  private boolean canReplayLog() {
    return storeDirectory.getStore().getAppliedIndex() >= log.getFirstIndex() - 1;
  }

  private boolean tryPeers() throws IOException {
    List<String> peerNames = CopySources.listNodeNames(context);
    checkState(
        !peerNames.isEmpty(), "shard=%s has no peer to repair its store from", log.getShard());
    retention.setSuspended(false);
    for (String peerName : peerNames) {
      try {
        installCheckpoint(downloadCheckpoint(peerName));
        return true;
      } catch (CatchUpException e) {
        retention.setSuspended(false);
        logger.warn(
            "Cannot download a checkpoint of shard={} from node={}. {}",
            log.getShard(),
            peerName,
            e.getMessage());
      }
    }
    return false;
  }

  private SnapshotDescriptor downloadCheckpoint(String peerName) throws IOException {
    client.acquirePermit(downloadPermits);
    try {
      retention.setSuspended(true);
      CheckpointManifest manifest = openCheckpoint(peerName);
      replaceState(peerName, manifest);
      return manifest.getLastEntry();
    } finally {
      downloadPermits.release();
    }
  }

  /** Invariant: no store is ahead of its synced log, or a restart would count the log as lost. */
  private void installCheckpoint(SnapshotDescriptor lastEntry) throws CatchUpException {
    LineagePosition position = LogRecords.decodeSnapshot(lastEntry).getLineagePosition();
    while (!client.awaitResponse(node.checkCommitted(position))) {
      checkLineage(lastEntry);
      client.delayPoll();
    }
    RocksStateStore store = storeDirectory.getStore();
    store.write(lastEntry, List.of());
    store.flush();
  }

  private void checkLineage(SnapshotDescriptor lastEntry) throws CatchUpException {
    if (context.conflictsWithCommitted(LogRecords.decodeSnapshot(lastEntry).getLineagePosition())) {
      throw new CatchUpException("The checkpoint has another lineage than the local log.");
    }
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
      checkLineage(manifest.getLastEntry());
      RocksStateStore store = reopenStore();
      startImport(store, manifest);
      long sizeBytes = importChunks(peerName, manifest.getCheckpointId(), store);

      logger.info(
          "Downloaded a checkpoint of shard={}: {} bytes in {}",
          log.getShard(),
          sizeBytes,
          stopwatch);
    } finally {
      // If this request is lost, the peer closes the checkpoint after its idle timeout.
      var _ =
          client.sendBulkRequest(
              peerName,
              RpcMethod.CLOSE_CHECKPOINT,
              CloseCheckpointRequest.newBuilder()
                  .setCheckpointId(manifest.getCheckpointId())
                  .build());
    }
  }

  // A read that is still running on the old object then fails, and cannot see a partial import.
  private RocksStateStore reopenStore() throws IOException {
    storeDirectory.getStore().flush();
    storeDirectory.closeStore();
    storeDirectory.openStore();
    return storeDirectory.getStore();
  }

  /**
   * Retains only the finished histories, of which this may be one of the last copies, and only if
   * the checkpoint has their lineage. Any other event may belong to writes that were given up,
   * whose task instances have been used again.
   */
  private void startImport(RocksStateStore store, CheckpointManifest manifest) {
    boolean deletesHistories = false;
    var deletions = new ArrayList<Mutation>();
    byte[] cursor = HistoryCatalog.getCursorAt(0);
    byte[] unfinishedCursor = store.getBackfillCursor();
    // The index of an interrupted import is incomplete, and its start has checked the histories.
    boolean isInterrupted = store.getAppliedIndex() < 0;
    byte[] lastFinishKey = isInterrupted ? null : findLastFinishKey(store);
    if (StoreDescriptors.decodeDescriptor(store.findDescriptor())
            .getLineagePosition()
            .conflictsWith(LogRecords.decodeSnapshot(manifest.getLastEntry()).getLineagePosition())
        || (!isInterrupted && lastFinishKey == null)) {
      deletesHistories = true;
    } else if (lastFinishKey == null) {
      cursor = requireNonNull(unfinishedCursor);
    } else {
      HistoryCatalog.scanUnfinishedEvents(
          store, key -> deletions.add(new Mutation(Keyspace.HISTORY, key, null)));
      cursor = HistoryCatalog.roundCursorDown(lastFinishKey);
      if (unfinishedCursor != null && Arrays.compareUnsigned(unfinishedCursor, cursor) < 0) {
        cursor = unfinishedCursor;
      }
    }
    store.startImport(
        manifest.getLastEntry(),
        deletesHistories,
        deletions,
        cursor,
        HistoryCatalog.getCursorAt(manifest.getFirstEntryTimeMillis()));
  }

  private static byte @Nullable [] findLastFinishKey(RocksStateStore store) {
    try (StoreView view = store.openView()) {
      return HistoryCatalog.findLastFinishKey(view);
    }
  }

  private long importChunks(String peerName, long checkpointId, RocksStateStore store)
      throws CatchUpException {
    var pendingChunks = new ArrayDeque<CompletableFuture<ReadChunkResponse>>();
    long importedChunkCount = 0;
    int windowSize = CheckpointReader.MAX_PENDING_CHUNK_COUNT;
    int failureCount = 0;
    long sizeBytes = 0;
    while (true) {
      while (pendingChunks.size() < windowSize) {
        ReadChunkRequest request =
            ReadChunkRequest.newBuilder()
                .setCheckpointId(checkpointId)
                .setChunkIndex(importedChunkCount + pendingChunks.size())
                .build();
        pendingChunks.add(client.sendBulkRequest(peerName, RpcMethod.READ_CHUNK, request));
      }
      ReadChunkResponse chunk;
      try {
        chunk = client.awaitResponse(pendingChunks.removeFirst());
      } catch (CatchUpException e) {
        if (++failureCount == MAX_CHUNK_ATTEMPT_COUNT) {
          throw e;
        }
        // On a slow link, the last requests of a full window time out behind the first.
        windowSize = 1;
        pendingChunks.clear();
        client.delayRetry();
        continue;
      }
      importedChunkCount++;
      failureCount = 0;
      windowSize = Math.min(windowSize + 1, CheckpointReader.MAX_PENDING_CHUNK_COUNT);
      if (chunk.getKeyspace().isEmpty()) {
        return sizeBytes;
      }
      Keyspace keyspace = Keyspace.valueOf(chunk.getKeyspace());
      store.importValues(
          IntStream.range(0, chunk.getKeysCount())
              .mapToObj(
                  index ->
                      new Mutation(
                          keyspace,
                          chunk.getKeys(index).toByteArray(),
                          chunk.getValues(index).toByteArray()))
              .toList());
      sizeBytes += chunk.getSerializedSize();
    }
  }
}
