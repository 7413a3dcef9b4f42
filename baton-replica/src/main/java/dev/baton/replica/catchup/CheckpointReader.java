package dev.baton.replica.catchup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.replica.format.ReadChunkResponse;
import dev.baton.storage.store.KeyRange;
import dev.baton.storage.store.StoreView;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/**
 * Reads a checkpoint in chunks: a view of the store without the histories of finished tasks, unless
 * they have had a conflict.
 */
final class CheckpointReader implements AutoCloseable {
  static final int MAX_PENDING_CHUNK_COUNT = 16;
  private static final int CHUNK_BYTES = 512 << 10;

  private final StoreView view;
  private final Deque<KeyRange> remainingRanges = new ArrayDeque<>(KeyRange.listStateRanges());

  private final Map<Long, ReadChunkResponse> recentChunks = new HashMap<>();
  private boolean isReadIncomplete;
  private long nextChunkIndex;
  private volatile long lastUseNanos = System.nanoTime();

  CheckpointReader(StoreView view) {
    this.view = view;
    LongStream.of(HistoryCatalog.listLiveInstances(view)).forEach(this::includeHistory);
  }

  Duration getIdleDuration() {
    return Duration.ofNanos(System.nanoTime() - lastUseNanos);
  }

  /** A lost connection makes the receiver repeat and skip indexes within its window. */
  synchronized ReadChunkResponse readChunk(long chunkIndex) {
    checkState(
        chunkIndex >= nextChunkIndex - recentChunks.size()
            && chunkIndex < nextChunkIndex + MAX_PENDING_CHUNK_COUNT,
        "chunkIndex=%s is outside the window around %s",
        chunkIndex,
        nextChunkIndex);
    lastUseNanos = System.nanoTime();
    for (; nextChunkIndex <= chunkIndex; nextChunkIndex++) {
      // A failed read has consumed a range, so a later one would skip keys.
      checkState(!isReadIncomplete, "An earlier read of this checkpoint has failed");
      isReadIncomplete = true;
      recentChunks.put(nextChunkIndex, readNextChunk());
      isReadIncomplete = false;
      recentChunks.remove(nextChunkIndex - MAX_PENDING_CHUNK_COUNT);
    }
    return requireNonNull(recentChunks.get(chunkIndex));
  }

  private ReadChunkResponse readNextChunk() {
    if (remainingRanges.isEmpty()) {
      return ReadChunkResponse.getDefaultInstance();
    }
    Keyspace keyspace = remainingRanges.getFirst().keyspace();
    var chunk = ReadChunkResponse.newBuilder().setKeyspace(keyspace.name());
    var sizeBytes = new AtomicInteger();
    while (!remainingRanges.isEmpty() && remainingRanges.getFirst().keyspace() == keyspace) {
      KeyRange range = remainingRanges.removeFirst();
      view.scan(
          keyspace,
          range.fromKey().toByteArray(),
          range.toKey().toByteArray(),
          (key, value) -> {
            if (keyspace == Keyspace.INDEX) {
              HistoryCatalog.findConflictedInstance(key, value).ifPresent(this::includeHistory);
            }
            chunk
                .addKeys(UnsafeByteOperations.unsafeWrap(key))
                .addValues(UnsafeByteOperations.unsafeWrap(value));
            return sizeBytes.addAndGet(key.length + value.length) < CHUNK_BYTES;
          });
      if (sizeBytes.get() >= CHUNK_BYTES) {
        remainingRanges.addFirst(range.resumeAfter(chunk.getKeys(chunk.getKeysCount() - 1)));
        break;
      }
    }
    return chunk.build();
  }

  @Override
  public void close() {
    view.close();
  }

  private void includeHistory(long instance) {
    KeyRange range = KeyRange.forHistory(instance);
    if (!range.equals(remainingRanges.peekLast())) {
      remainingRanges.add(range);
    }
  }
}
