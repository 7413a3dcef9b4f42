package dev.baton.replica.catchup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.raft.LineagePosition;
import dev.baton.replica.format.CheckpointManifest;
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
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a witness's state with a peer's checkpoint. {@link ArchiveCopier} and {@link
 * HistoryBackfill} copy the rest.
 */
public final class CheckpointDownloader {
  private static final Logger logger = LoggerFactory.getLogger(CheckpointDownloader.class);
  private static final int MAX_CHUNK_ATTEMPT_COUNT = 10;

  /** An archive of up to this size is copied at once, so that its replica needs no peer. */
  private static final int EAGER_ARCHIVE_BYTES = 4 << 20;

  private final ReplicaContext context;
  private final ShardLog log;
  private final StoreDirectory storeDirectory;
  private final LogRetention retention;
  private final CopyScheduler copyScheduler;
  private final CatchUpClient client;
  private final RaftNode node;

  public CheckpointDownloader(
      ReplicaContext context,
      RaftNode node,
      StoreDirectory storeDirectory,
      LogRetention retention,
      CopyScheduler copyScheduler,
      BooleanSupplier stopped) {
    this.context = context;
    this.node = node;
    this.log = context.log();
    this.storeDirectory = storeDirectory;
    this.retention = retention;
    this.copyScheduler = copyScheduler;
    this.client = new CatchUpClient(context.channel(), stopped);
  }

  /**
   * Blocks until the log holds every entry that the store lacks. Returns the copier of the archive
   * if that is incomplete, which the caller closes. Throws {@link CancellationException} once it is
   * stopped.
   */
  public @Nullable ArchiveCopier downloadMissingState() throws IOException {
    retention.setSuspended(true);
    while (!canReplayLog()) {
      ArchiveCopier copier = tryPeers();
      if (copier != null) {
        return copier.getArchive().isComplete() ? null : copier;
      }
      client.delayRetry();
    }
    return null;
  }

  private boolean canReplayLog() {
    return storeDirectory.getStore().getAppliedIndex() >= log.getFirstIndex() - 1;
  }

  private @Nullable ArchiveCopier tryPeers() throws IOException {
    List<String> peerNames = CopySources.listNodeNames(context);
    checkState(
        !peerNames.isEmpty(), "shard=%s has no peer to repair its store from", log.getShard());
    retention.setSuspended(false);
    for (String peerName : peerNames) {
      try {
        ArchiveCopier copier = downloadCheckpoint(peerName);
        installCheckpoint(copier);
        return copier;
      } catch (CatchUpException e) {
        retention.setSuspended(false);
        logger.warn(
            "Cannot download a checkpoint of shard={} from node={}. {}",
            log.getShard(),
            peerName,
            e.getMessage());
      }
    }
    return null;
  }

  private ArchiveCopier downloadCheckpoint(String peerName) throws IOException {
    try (var _ = copyScheduler.startCheckpoint(client)) {
      retention.setSuspended(true);
      return replaceState(peerName, openCheckpoint(peerName));
    }
  }

  /** Invariant: no store is ahead of its synced log, or a restart would count the log as lost. */
  private void installCheckpoint(ArchiveCopier copier) throws CatchUpException {
    SnapshotDescriptor lastEntry = copier.getArchive().getLastWrite();
    LineagePosition position = LogRecords.decodeSnapshot(lastEntry).getLineagePosition();
    while (!client.awaitResponse(node.checkCommitted(position))) {
      checkLineage(lastEntry);
      client.delayPoll();
    }
    if (!copier.hasMissingRecords()) {
      copier.finishCopy();
    }
    logger.info(
        "Installed a checkpoint of shard={} at index={}",
        log.getShard(),
        position.position().index());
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

  private ArchiveCopier replaceState(String peerName, CheckpointManifest manifest)
      throws IOException {
    logger.info("Downloading a checkpoint of shard={} from node={}", log.getShard(), peerName);
    var stopwatch = Stopwatch.createStarted();
    try {
      checkLineage(manifest.getLastEntry());
      RocksStateStore store = reopenStore();
      startImport(store, manifest);
      long sizeBytes = importChunks(peerName, manifest.getCheckpointId(), store);
      var copier = new ArchiveCopier(context, store, manifest, client, copyScheduler);
      while (copier.getCopiedBytes() < EAGER_ARCHIVE_BYTES && copier.hasMissingRecords()) {
        copyArchiveBatch(copier, peerName);
      }
      logger.info(
          "Downloaded a checkpoint of shard={}: {} bytes in {}",
          log.getShard(),
          sizeBytes,
          stopwatch);
      return copier;
    } catch (IOException | RuntimeException e) {
      client.closeCheckpoint(peerName, manifest.getCheckpointId());
      throw e;
    }
  }

  private void copyArchiveBatch(ArchiveCopier copier, String peerName) throws CatchUpException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        copier.copyBatch(peerName);
        return;
      } catch (CatchUpException e) {
        if (attemptCount == MAX_CHUNK_ATTEMPT_COUNT) {
          throw e;
        }
        client.delayRetry();
      }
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
      cursor = HistoryCatalog.roundCursorDown(lastFinishKey);
      if (unfinishedCursor != null && Arrays.compareUnsigned(unfinishedCursor, cursor) < 0) {
        cursor = unfinishedCursor;
      }
    }
    if (!deletesHistories && store.hasLiveState()) {
      HistoryCatalog.scanUnfinishedEvents(
          store, key -> deletions.add(new Mutation(Keyspace.HISTORY, key, null)));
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

  static List<Mutation> decodeRecords(
      Keyspace keyspace, List<ByteString> keys, List<ByteString> values) {
    return IntStream.range(0, keys.size())
        .mapToObj(
            index ->
                new Mutation(
                    keyspace, keys.get(index).toByteArray(), values.get(index).toByteArray()))
        .toList();
  }

  private CompletableFuture<ReadChunkResponse> requestChunk(
      String peerName, ReadChunkRequest.Builder request) {
    return copyScheduler
        .getWindow(peerName)
        .sendRequest(
            CheckpointReader.MAX_PENDING_CHUNK_COUNT,
            CheckpointReader.MAX_CHUNK_BYTES,
            maxBytes ->
                client.sendBulkRequest(
                    peerName, RpcMethod.READ_CHUNK, request.setMaxBytes(maxBytes).build()));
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
        ReadChunkRequest.Builder request =
            ReadChunkRequest.newBuilder()
                .setCheckpointId(checkpointId)
                .setChunkIndex(importedChunkCount + pendingChunks.size());
        pendingChunks.add(requestChunk(peerName, request));
      }
      ReadChunkResponse chunk;
      try {
        chunk = client.awaitResponse(pendingChunks.removeFirst());
      } catch (CatchUpException e) {
        if (++failureCount == MAX_CHUNK_ATTEMPT_COUNT) {
          throw e;
        }
        // A repeated chunk keeps its size, for which the link may have become too slow.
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
      store.importValues(
          decodeRecords(
              Keyspace.valueOf(chunk.getKeyspace()), chunk.getKeysList(), chunk.getValuesList()));
      sizeBytes += chunk.getSerializedSize();
    }
  }
}
