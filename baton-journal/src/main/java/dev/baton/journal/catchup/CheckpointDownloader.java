package dev.baton.journal.catchup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import dev.baton.journal.file.FileOperations;
import dev.baton.journal.format.CheckpointFile;
import dev.baton.journal.format.CheckpointManifest;
import dev.baton.journal.format.CloseCheckpointRequest;
import dev.baton.journal.format.OpenCheckpointRequest;
import dev.baton.journal.format.ReadChunkRequest;
import dev.baton.journal.format.ReadChunkResponse;
import dev.baton.journal.log.ShardLog;
import dev.baton.journal.rpc.RpcMethod;
import dev.baton.journal.store.StoreDirectory;
import dev.baton.journal.store.StoreException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces the shard's store with a checkpoint of a peer's store. */
final class CheckpointDownloader {
  private static final Logger logger = LoggerFactory.getLogger(CheckpointDownloader.class);
  private static final int MAX_PENDING_CHUNK_COUNT = 16;

  private record PendingChunk(
      CheckpointFile file, long offsetBytes, CompletableFuture<ReadChunkResponse> response) {}

  private final ShardLog log;
  private final StoreDirectory storeDirectory;
  private final CatchUpClient client;
  private final Semaphore downloadPermits;

  CheckpointDownloader(
      ShardLog log,
      StoreDirectory storeDirectory,
      CatchUpClient client,
      Semaphore downloadPermits) {
    this.log = log;
    this.storeDirectory = storeDirectory;
    this.client = client;
    this.downloadPermits = downloadPermits;
  }

  /** Installs the store of {@code peerName}, and its snapshot descriptor if that is newer. */
  void installCheckpoint(String peerName) throws IOException {
    downloadPermits.acquireUninterruptibly();
    try {
      var stopwatch = Stopwatch.createStarted();
      OpenCheckpointRequest request =
          OpenCheckpointRequest.newBuilder()
              .setMinStoreAppliedIndex(log.getSnapshot().getStoreAppliedIndex())
              .build();
      CheckpointManifest manifest =
          client.awaitResponse(
              client.sendBulkRequest(peerName, RpcMethod.OPEN_CHECKPOINT, request));
      logger.info(
          "Downloading a checkpoint of shard={} from node={}: sizeBytes={}",
          log.getShard(),
          peerName,
          manifest.getFilesList().stream().mapToLong(CheckpointFile::getSizeBytes).sum());
      replaceStore(peerName, manifest);
      // Invariant: the term is at least the one in which the snapshot's entries were committed, so
      // every leader that this replica accepts holds them.
      log.raiseTerm(manifest.getTerm());
      if (manifest.getSnapshot().getIndex() > log.getSnapshot().getIndex()) {
        log.saveSnapshot(manifest.getSnapshot());
      }
      logger.info("Installed a checkpoint of shard={} in {}", log.getShard(), stopwatch);
    } finally {
      downloadPermits.release();
    }
  }

  private void replaceStore(String peerName, CheckpointManifest manifest) throws IOException {
    var closeRequest =
        CloseCheckpointRequest.newBuilder().setCheckpointId(manifest.getCheckpointId());
    try {
      downloadFiles(peerName, manifest, storeDirectory.createDownloadDirectory());
      storeDirectory.installDownload(
          Math.max(
              log.getSnapshot().getStoreAppliedIndex(),
              manifest.getSnapshot().getStoreAppliedIndex()));
    } catch (StoreException e) {
      closeRequest.setCorrupt(e.isCorruption());
      throw new CatchUpException(
          "Cannot open the checkpoint of node=%s: %s".formatted(peerName, e.getMessage()), e);
    } finally {
      // If this request is lost, the peer deletes the checkpoint after its idle timeout.
      var _ = client.sendBulkRequest(peerName, RpcMethod.CLOSE_CHECKPOINT, closeRequest.build());
    }
  }

  // The window spans files, so that small files do not cost a round trip each.
  private void downloadFiles(String peerName, CheckpointManifest manifest, Path directory)
      throws IOException {
    var pendingChunks = new ArrayDeque<PendingChunk>();
    for (int fileIndex = 0; fileIndex < manifest.getFilesCount(); fileIndex++) {
      CheckpointFile file = manifest.getFiles(fileIndex);
      checkArgument(
          file.getName().matches("\\w[\\w.-]*"),
          "The checkpoint of node=%s has an invalid fileName=%s",
          peerName,
          file.getName());
      for (long offset = 0;
          offset == 0 || offset < file.getSizeBytes();
          offset += CheckpointExporter.CHUNK_BYTES) {
        if (pendingChunks.size() == MAX_PENDING_CHUNK_COUNT) {
          writeChunk(directory, pendingChunks.removeFirst());
        }
        ReadChunkRequest request =
            ReadChunkRequest.newBuilder()
                .setCheckpointId(manifest.getCheckpointId())
                .setFileIndex(fileIndex)
                .setOffsetBytes(offset)
                .build();
        pendingChunks.add(
            new PendingChunk(
                file, offset, client.sendBulkRequest(peerName, RpcMethod.READ_CHUNK, request)));
      }
    }
    for (PendingChunk chunk : pendingChunks) {
      writeChunk(directory, chunk);
    }
  }

  private void writeChunk(Path directory, PendingChunk chunk) throws IOException {
    ByteString data = client.awaitResponse(chunk.response()).getData();
    try (FileChannel channel =
        FileChannel.open(
            directory.resolve(chunk.file().getName()),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      FileOperations.writeFully(channel, chunk.offsetBytes(), data.asReadOnlyByteBuffer());
      if (chunk.offsetBytes() + data.size() == chunk.file().getSizeBytes()) {
        channel.force(false);
      }
    }
  }
}
