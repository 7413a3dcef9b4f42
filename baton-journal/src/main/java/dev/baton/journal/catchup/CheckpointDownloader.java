package dev.baton.journal.catchup;

import com.google.common.base.Stopwatch;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.journal.format.CheckpointManifest;
import dev.baton.journal.format.CloseCheckpointRequest;
import dev.baton.journal.format.OpenCheckpointRequest;
import dev.baton.journal.format.ReadChunkRequest;
import dev.baton.journal.format.ReadChunkResponse;
import dev.baton.journal.log.ShardLog;
import dev.baton.journal.rpc.RpcMethod;
import dev.baton.journal.store.RocksStateStore;
import dev.baton.journal.store.StoreDirectory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces the shard's state with a peer's checkpoint. {@link HistoryBackfill} copies the rest. */
record CheckpointDownloader(
    ShardLog log, StoreDirectory storeDirectory, CatchUpClient client, Semaphore downloadPermits) {
  private static final Logger logger = LoggerFactory.getLogger(CheckpointDownloader.class);
  private static final int PENDING_CHUNK_COUNT = 16;

  /** Installs the state of {@code peerName}, and its snapshot descriptor if that is newer. */
  void installCheckpoint(String peerName) throws IOException {
    downloadPermits.acquireUninterruptibly();
    try {
      OpenCheckpointRequest request =
          OpenCheckpointRequest.newBuilder()
              .setMinStoreAppliedIndex(log.getSnapshot().getStoreAppliedIndex())
              .build();
      CheckpointManifest manifest =
          client.awaitResponse(
              client.sendBulkRequest(peerName, RpcMethod.OPEN_CHECKPOINT, request));
      replaceState(peerName, manifest);
      // Invariant: the term is at least the one in which the snapshot's entries were committed, so
      // every leader that this replica accepts holds them.
      log.raiseTerm(manifest.getTerm());
      if (manifest.getSnapshot().getIndex() > log.getSnapshot().getIndex()) {
        log.saveSnapshot(manifest.getSnapshot());
      }
    } finally {
      downloadPermits.release();
    }
  }

  private void replaceState(String peerName, CheckpointManifest manifest) throws IOException {
    logger.info("Downloading a checkpoint of shard={} from node={}", log.getShard(), peerName);
    var stopwatch = Stopwatch.createStarted();
    try {
      RocksStateStore store = reopenStore();
      store.startImport(computeBackfillCursor(store));
      long sizeBytes = importChunks(peerName, manifest.getCheckpointId(), store);
      store.write(manifest.getStoreAppliedIndex(), List.of());
      store.flush();
      logger.info(
          "Installed a checkpoint of shard={}: {} bytes in {}",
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
