package dev.baton.journal.catchup;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.protobuf.Empty;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.journal.file.FileOperations;
import dev.baton.journal.format.CheckpointFile;
import dev.baton.journal.format.CheckpointManifest;
import dev.baton.journal.format.CloseCheckpointRequest;
import dev.baton.journal.format.OpenCheckpointRequest;
import dev.baton.journal.format.ReadChunkRequest;
import dev.baton.journal.format.ReadChunkResponse;
import dev.baton.journal.format.SnapshotDescriptor;
import dev.baton.journal.log.ShardLog;
import dev.baton.journal.store.RocksStateStore;
import dev.baton.journal.store.StoreDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Creates checkpoints of one shard's store for peers, and serves their files. */
public final class CheckpointExporter {
  static final int CHUNK_BYTES = 512 << 10;

  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  private record Export(Path directory, CheckpointManifest manifest, AtomicLong lastUseNanos) {}

  private final Path checkpointsDirectory;
  private final ShardLog log;
  private final StoreDirectory storeDirectory;
  private final Runnable snapshotRefresher;
  private final Map<Long, Export> exports = new ConcurrentHashMap<>();

  /**
   * Creates an exporter without checkpoints.
   *
   * @param checkpointsDirectory on the store's file system, which hard links require
   * @param snapshotRefresher tries to save a new snapshot, so that the receiver need not also copy
   *     the entries since the last one
   */
  public CheckpointExporter(
      Path checkpointsDirectory,
      ShardLog log,
      StoreDirectory storeDirectory,
      Runnable snapshotRefresher) {
    this.checkpointsDirectory = checkpointsDirectory;
    this.log = log;
    this.storeDirectory = storeDirectory;
    this.snapshotRefresher = snapshotRefresher;
  }

  public boolean hasOpenCheckpoint() {
    return !exports.isEmpty();
  }

  /** Deletes the checkpoints whose receivers have stopped reading. */
  public void deleteIdleCheckpoints() throws IOException {
    for (Export export : exports.values()) {
      if (System.nanoTime() - export.lastUseNanos().get() > IDLE_TIMEOUT_NANOS) {
        deleteCheckpoint(export.manifest().getCheckpointId());
      }
    }
  }

  CheckpointManifest openCheckpoint(OpenCheckpointRequest request) throws IOException {
    snapshotRefresher.run();
    // Read before the checkpoint is made, so that the checkpoint is at or after the snapshot.
    SnapshotDescriptor snapshot = log.getSnapshot();
    RocksStateStore store = storeDirectory.getStore();
    long appliedIndex = store.getAppliedIndex();
    long minAppliedIndex =
        Math.max(request.getMinStoreAppliedIndex(), snapshot.getStoreAppliedIndex());
    checkState(
        appliedIndex >= minAppliedIndex,
        "The store has appliedIndex=%s, expected at least %s",
        appliedIndex,
        minAppliedIndex);
    long checkpointId = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    Path directory =
        Files.createDirectories(checkpointsDirectory).resolve(Long.toString(checkpointId));
    store.createCheckpoint(directory);
    var builder =
        CheckpointManifest.newBuilder()
            .setCheckpointId(checkpointId)
            .setTerm(log.getTerm())
            .setSnapshot(snapshot);
    for (Path file : MoreFiles.listFiles(directory)) {
      builder.addFiles(
          CheckpointFile.newBuilder()
              .setName(file.getFileName().toString())
              .setSizeBytes(Files.size(file)));
    }
    CheckpointManifest manifest = builder.build();
    exports.put(checkpointId, new Export(directory, manifest, new AtomicLong(System.nanoTime())));
    return manifest;
  }

  ReadChunkResponse readChunk(ReadChunkRequest request) throws IOException {
    Export export = exports.get(request.getCheckpointId());
    if (export == null) {
      throw new IOException("checkpointId=%d is not open".formatted(request.getCheckpointId()));
    }
    export.lastUseNanos().set(System.nanoTime());
    CheckpointFile file = export.manifest().getFiles(request.getFileIndex());
    ByteBuffer chunk =
        ByteBuffer.allocate(
            Math.clamp(file.getSizeBytes() - request.getOffsetBytes(), 0, CHUNK_BYTES));
    try (FileChannel channel = FileChannel.open(export.directory().resolve(file.getName()))) {
      FileOperations.readFully(channel, request.getOffsetBytes(), chunk);
    }
    return ReadChunkResponse.newBuilder()
        .setData(UnsafeByteOperations.unsafeWrap(chunk.array()))
        .build();
  }

  Empty closeCheckpoint(CloseCheckpointRequest request) throws IOException {
    deleteCheckpoint(request.getCheckpointId());
    if (request.getCorrupt()) {
      // A mismatch stops this replica, which then repairs its store from a peer.
      storeDirectory.getStore().verifyChecksums();
    }
    return Empty.getDefaultInstance();
  }

  private void deleteCheckpoint(long checkpointId) throws IOException {
    Export export = exports.remove(checkpointId);
    if (export != null) {
      FileOperations.deleteDirectory(export.directory());
    }
  }
}
