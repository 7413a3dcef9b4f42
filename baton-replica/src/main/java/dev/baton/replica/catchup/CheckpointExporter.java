package dev.baton.replica.catchup;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.Empty;
import dev.baton.raft.Entry;
import dev.baton.raft.Snapshot;
import dev.baton.replica.format.CheckpointManifest;
import dev.baton.replica.format.CloseCheckpointRequest;
import dev.baton.replica.format.OpenCheckpointRequest;
import dev.baton.replica.format.ReadArchiveRequest;
import dev.baton.replica.format.ReadArchiveResponse;
import dev.baton.replica.format.ReadChunkRequest;
import dev.baton.replica.format.ReadChunkResponse;
import dev.baton.replica.raft.StoreDescriptors;
import dev.baton.storage.log.EntryPayload;
import dev.baton.storage.log.LogRecords;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreDirectory;
import dev.baton.storage.store.StoreView;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/** Holds the checkpoints and archives that peers are reading from one shard's store. */
public final class CheckpointExporter {
  public static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final ShardLog log;
  private final StoreDirectory storeDirectory;
  private final BooleanSupplier hasState;
  private final Runnable stateSaver;
  private final Map<Long, Export> exportsById = new ConcurrentHashMap<>();

  public CheckpointExporter(
      ShardLog log, StoreDirectory storeDirectory, BooleanSupplier hasState, Runnable stateSaver) {
    this.log = log;
    this.storeDirectory = storeDirectory;
    this.hasState = hasState;
    this.stateSaver = stateSaver;
  }

  /** Closes the checkpoints whose receivers have stopped reading. */
  public void closeIdleCheckpoints() {
    exportsById.forEach(
        (checkpointId, export) -> {
          if (export.getIdleDuration().compareTo(IDLE_TIMEOUT) > 0) {
            closeExport(checkpointId);
          }
        });
  }

  CheckpointManifest openCheckpoint(OpenCheckpointRequest request) throws IOException {
    checkState(hasState.getAsBoolean(), "The replica of shard=%s has no state", log.getShard());
    stateSaver.run();
    long firstEntryTimeMillis = readFirstEntryTimeMillis();
    // Read before the view is opened, so that the view is at or after the snapshot.
    Snapshot snapshot = log.getSnapshot();
    RocksStateStore store = storeDirectory.getStore();
    StoreView view = store.openView();
    try {
      // Configuration entries do not advance the store's applied index.
      Snapshot lastEntry =
          view.getAppliedIndex() > snapshot.position().index()
              ? StoreDescriptors.decodeDescriptor(view.findDescriptor())
              : snapshot;
      long index = lastEntry.position().index();
      checkState(
          view.getAppliedIndex() >= snapshot.storeIndex() && index >= request.getMinIndex(),
          "The store has appliedIndex=%s, expected at least %s",
          view.getAppliedIndex(),
          Math.max(request.getMinIndex(), snapshot.storeIndex()));
      long checkpointId = ThreadLocalRandom.current().nextLong();
      exportsById.put(checkpointId, new Export(store, view));
      return CheckpointManifest.newBuilder()
          .setCheckpointId(checkpointId)
          .setLastEntry(
              LogRecords.encodeSnapshot(lastEntry).toBuilder().setStoreAppliedIndex(index))
          .setFirstEntryTimeMillis(firstEntryTimeMillis)
          .setViewIndex(view.getAppliedIndex())
          .build();
    } catch (RuntimeException e) {
      view.close();
      throw e;
    }
  }

  ReadChunkResponse readChunk(ReadChunkRequest request) throws IOException {
    Export export = exportsById.get(request.getCheckpointId());
    if (export == null) {
      throw new IOException("checkpointId=%d is not open".formatted(request.getCheckpointId()));
    }
    return export.getCheckpoint().readChunk(request.getChunkIndex(), request.getMaxBytes());
  }

  ReadArchiveResponse readArchive(ReadArchiveRequest request) {
    RocksStateStore store = storeDirectory.getStore();
    Export export = exportsById.computeIfAbsent(request.getCheckpointId(), _ -> new Export(store));
    if (!export.getStore().equals(store)) {
      closeExport(request.getCheckpointId());
      throw new IllegalStateException("The store has been opened again");
    }
    StoreView view =
        export.selectView(
            request.getMaxIndex(), () -> openArchiveView(store, request.getMinIndex()));
    checkState(
        !StoreDescriptors.decodeDescriptor(view.findDescriptor())
            .getLineagePosition()
            .conflictsWith(LogRecords.decodePosition(request.getCommitted())),
        "The store of shard=%s has another lineage",
        log.getShard());
    return ArchiveReader.readRecords(view, request);
  }

  private StoreView openArchiveView(RocksStateStore store, long minIndex) {
    long index = store.getAppliedIndex();
    checkState(
        hasState.getAsBoolean() && index >= 0,
        "The replica of shard=%s has no archive",
        log.getShard());
    if (index < minIndex) {
      stateSaver.run();
      checkState(
          store.getAppliedIndex() >= minIndex, "The store has not reached minIndex=%s", minIndex);
    }
    return store.openIndexView();
  }

  Empty closeCheckpoint(CloseCheckpointRequest request) {
    closeExport(request.getCheckpointId());
    return Empty.getDefaultInstance();
  }

  private long readFirstEntryTimeMillis() throws IOException {
    for (long index = log.getFirstIndex(); index <= log.getLastIndex(); index++) {
      for (Entry entry : log.readEntries(index, index, Long.MAX_VALUE)) {
        if (entry.payload() instanceof EntryPayload payload) {
          return payload.parseEntry().getTimeMillis();
        }
      }
    }
    return Long.MAX_VALUE;
  }

  private void closeExport(long checkpointId) {
    Export export = exportsById.remove(checkpointId);
    if (export != null) {
      export.close();
    }
  }
}
