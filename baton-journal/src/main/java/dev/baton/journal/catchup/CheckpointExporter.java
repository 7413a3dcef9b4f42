package dev.baton.journal.catchup;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.Empty;
import dev.baton.journal.format.CheckpointManifest;
import dev.baton.journal.format.CloseCheckpointRequest;
import dev.baton.journal.format.OpenCheckpointRequest;
import dev.baton.journal.format.ReadChunkRequest;
import dev.baton.journal.format.ReadChunkResponse;
import dev.baton.journal.format.SnapshotDescriptor;
import dev.baton.journal.log.ShardLog;
import dev.baton.journal.store.RocksStateStore;
import dev.baton.journal.store.StoreDirectory;
import dev.baton.journal.store.StoreView;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Holds the checkpoints that peers are reading from one shard's store. */
public final class CheckpointExporter {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final ShardLog log;
  private final StoreDirectory storeDirectory;
  private final Runnable snapshotRefresher;
  private final Map<Long, CheckpointReader> readersById = new ConcurrentHashMap<>();
  private final LogReservation reservation = new LogReservation();

  /**
   * Creates an exporter without checkpoints.
   *
   * @param snapshotRefresher tries to save a new snapshot, so that the receiver need not also copy
   *     the entries since the last one
   */
  public CheckpointExporter(
      ShardLog log, StoreDirectory storeDirectory, Runnable snapshotRefresher) {
    this.log = log;
    this.storeDirectory = storeDirectory;
    this.snapshotRefresher = snapshotRefresher;
  }

  public boolean hasOpenCheckpoint() {
    return !readersById.isEmpty();
  }

  /** Returns the growth of the log that receivers may still need, or 0. */
  public long getReservedLogBytes() {
    return reservation.getReservedBytes(System.nanoTime());
  }

  /** Closes the checkpoints whose receivers have stopped reading. */
  public void closeIdleCheckpoints() {
    readersById.forEach(
        (checkpointId, reader) -> {
          if (reader.getIdleDuration().compareTo(IDLE_TIMEOUT) > 0) {
            closeReader(checkpointId);
          }
        });
  }

  CheckpointManifest openCheckpoint(OpenCheckpointRequest request) {
    snapshotRefresher.run();
    // Read before the view is opened, so that the view is at or after the snapshot.
    SnapshotDescriptor snapshot = log.getSnapshot();
    RocksStateStore store = storeDirectory.getStore();
    StoreView view = store.openView();
    try {
      long appliedIndex = view.getAppliedIndex();
      long minAppliedIndex =
          Math.max(request.getMinStoreAppliedIndex(), snapshot.getStoreAppliedIndex());
      checkState(
          appliedIndex >= minAppliedIndex,
          "The store has appliedIndex=%s, expected at least %s",
          appliedIndex,
          minAppliedIndex);
      long checkpointId = ThreadLocalRandom.current().nextLong();
      readersById.put(checkpointId, new CheckpointReader(view));
      return CheckpointManifest.newBuilder()
          .setCheckpointId(checkpointId)
          .setTerm(log.getTerm())
          .setSnapshot(snapshot)
          .setStoreAppliedIndex(appliedIndex)
          .build();
    } catch (RuntimeException e) {
      view.close();
      throw e;
    }
  }

  ReadChunkResponse readChunk(ReadChunkRequest request) throws IOException {
    CheckpointReader reader = readersById.get(request.getCheckpointId());
    if (reader == null) {
      throw new IOException("checkpointId=%d is not open".formatted(request.getCheckpointId()));
    }
    ReadChunkResponse chunk = reader.readChunk(request.getChunkIndex());
    reservation.recordChunk(
        chunk.getSerializedSize(), reader.getOpenedAtNanos(), System.nanoTime());
    return chunk;
  }

  Empty closeCheckpoint(CloseCheckpointRequest request) {
    closeReader(request.getCheckpointId());
    return Empty.getDefaultInstance();
  }

  private void closeReader(long checkpointId) {
    CheckpointReader reader = readersById.remove(checkpointId);
    if (reader != null) {
      reader.close();
    }
  }
}
