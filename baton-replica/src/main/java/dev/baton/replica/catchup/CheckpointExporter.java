package dev.baton.replica.catchup;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.protobuf.Empty;
import dev.baton.core.state.IndexReadPlanner;
import dev.baton.raft.Entry;
import dev.baton.raft.Snapshot;
import dev.baton.replica.format.CheckpointManifest;
import dev.baton.replica.format.CloseCheckpointRequest;
import dev.baton.replica.format.OpenCheckpointRequest;
import dev.baton.replica.format.ReadChunkRequest;
import dev.baton.replica.format.ReadChunkResponse;
import dev.baton.replica.format.ReadRangesRequest;
import dev.baton.replica.format.ReadRangesResponse;
import dev.baton.storage.log.EntryPayload;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.store.KeyRange;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreDirectory;
import dev.baton.storage.store.StoreView;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/** Holds the checkpoints that peers are reading from one shard's store. */
public final class CheckpointExporter {
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** A larger index is copied while the receiver runs. This much takes under a second. */
  private static final long MAX_INCLUDED_INDEX_BYTES = 4 << 20;

  private final ShardLog log;
  private final StoreDirectory storeDirectory;
  private final BooleanSupplier stateSaver;
  private final Map<Long, CheckpointReader> readersById = new ConcurrentHashMap<>();

  /**
   * {@code stateSaver} writes the applied entries to the store, or returns false if there is no
   * state.
   */
  public CheckpointExporter(
      ShardLog log, StoreDirectory storeDirectory, BooleanSupplier stateSaver) {
    this.log = log;
    this.storeDirectory = storeDirectory;
    this.stateSaver = stateSaver;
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

  CheckpointManifest openCheckpoint(OpenCheckpointRequest request) throws IOException {
    checkState(stateSaver.getAsBoolean(), "The replica of shard=%s has no state", log.getShard());
    long firstEntryTimeMillis = readFirstEntryTimeMillis();
    // Read before the view is opened, so that the view is at or after the snapshot.
    Snapshot snapshot = log.getSnapshot();
    RocksStateStore store = storeDirectory.getStore();
    StoreView view = request.getIndexOnly() ? store.openIndexView() : store.openView();
    try {
      // Configuration entries do not advance the store's applied index.
      long index = Math.max(view.getAppliedIndex(), snapshot.position().index());
      checkState(
          view.getAppliedIndex() >= snapshot.storeIndex() && index >= request.getMinIndex(),
          "The store has appliedIndex=%s, expected at least %s",
          view.getAppliedIndex(),
          Math.max(request.getMinIndex(), snapshot.storeIndex()));
      long term = log.getEntryTerm(index);
      checkState(term != ShardLog.UNKNOWN_TERM, "The log has released index=%s", index);
      long checkpointId = ThreadLocalRandom.current().nextLong();
      var reader = new CheckpointReader(view);
      var indexRanges = new ArrayList<KeyRange>();
      if (!request.getIndexOnly()) {
        if (store.readIndexBytes() > MAX_INCLUDED_INDEX_BYTES) {
          new IndexReadPlanner(view)
              .visitLiveRanges(
                  (fromKey, toKey) -> indexRanges.add(KeyRange.forIndex(fromKey, toKey)));
        }
        reader.includeState(indexRanges.isEmpty() ? List.of(KeyRange.INDEX) : indexRanges);
      }
      readersById.put(checkpointId, reader);
      return CheckpointManifest.newBuilder()
          .setCheckpointId(checkpointId)
          .setIndex(index)
          .setTerm(term)
          .addAllIndexRanges(Lists.transform(indexRanges, IndexRanges::encodeRange))
          .setFirstEntryTimeMillis(firstEntryTimeMillis)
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
    return reader.readChunk(request.getChunkIndex());
  }

  ReadRangesResponse readRanges(ReadRangesRequest request) {
    CheckpointReader reader = readersById.get(request.getCheckpointId());
    return reader == null || !reader.isOpen()
        ? ReadRangesResponse.newBuilder().setClosed(true).build()
        : reader.readRanges(request);
  }

  Empty closeCheckpoint(CloseCheckpointRequest request) {
    closeReader(request.getCheckpointId());
    return Empty.getDefaultInstance();
  }

  private long readFirstEntryTimeMillis() throws IOException {
    for (long index = log.getFirstIndex(); index <= log.getLastIndex(); index++) {
      for (Entry entry : log.readEntries(index, index, Long.MAX_VALUE)) {
        if (entry.payload() instanceof EntryPayload payload) {
          return payload.takeEntry().getTimeMillis();
        }
      }
    }
    return Long.MAX_VALUE;
  }

  private void closeReader(long checkpointId) {
    CheckpointReader reader = readersById.remove(checkpointId);
    if (reader != null) {
      reader.close();
    }
  }
}
