package dev.baton.replica.catchup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.Keyspace;
import dev.baton.replica.format.ReadChunkResponse;
import dev.baton.storage.store.ArchiveKeys;
import dev.baton.storage.store.KeyRange;
import dev.baton.storage.store.StoreView;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Reads a checkpoint in chunks: a view without the archive and the histories of finished tasks. */
final class CheckpointReader {
  static final int MAX_PENDING_CHUNK_COUNT = 16;
  static final int MAX_CHUNK_BYTES = 512 << 10;

  private final StoreView view;
  private final Iterator<KeyRange> laterRanges;
  private final Map<Long, ReadChunkResponse> recentChunks = new HashMap<>();
  private boolean isReadIncomplete;
  private long nextChunkIndex;
  private @Nullable KeyRange nextRange;

  CheckpointReader(StoreView view) {
    this.view = view;
    laterRanges = new ArchiveKeys(view).iterateCheckpointRanges();
    nextRange = laterRanges.next();
  }

  /** A lost connection makes the receiver repeat and skip indexes within its window. */
  synchronized ReadChunkResponse readChunk(long chunkIndex, int maxBytes) {
    checkState(
        chunkIndex >= nextChunkIndex - recentChunks.size()
            && chunkIndex < nextChunkIndex + MAX_PENDING_CHUNK_COUNT,
        "chunkIndex=%s is outside the window around %s",
        chunkIndex,
        nextChunkIndex);
    for (; nextChunkIndex <= chunkIndex; nextChunkIndex++) {
      // A failed read has consumed a range, so a later one would skip keys.
      checkState(!isReadIncomplete, "An earlier read of this checkpoint has failed");
      isReadIncomplete = true;
      recentChunks.put(nextChunkIndex, readNextChunk(maxBytes));
      isReadIncomplete = false;
      recentChunks.remove(nextChunkIndex - MAX_PENDING_CHUNK_COUNT);
    }
    return requireNonNull(recentChunks.get(chunkIndex));
  }

  private ReadChunkResponse readNextChunk(int maxBytes) {
    if (nextRange == null) {
      return ReadChunkResponse.getDefaultInstance();
    }
    Keyspace keyspace = nextRange.keyspace();
    var chunk = ReadChunkResponse.newBuilder().setKeyspace(keyspace.name());
    var sizeBytes = new AtomicInteger();
    while (nextRange != null && nextRange.keyspace() == keyspace) {
      KeyRange range = nextRange;
      view.scan(
          keyspace,
          range.fromKey().toByteArray(),
          range.toKey().toByteArray(),
          (key, value) -> {
            chunk
                .addKeys(UnsafeByteOperations.unsafeWrap(key))
                .addValues(UnsafeByteOperations.unsafeWrap(value));
            return sizeBytes.addAndGet(key.length + value.length) < maxBytes;
          });
      if (sizeBytes.get() >= maxBytes) {
        nextRange = range.resumeAfter(chunk.getKeys(chunk.getKeysCount() - 1));
        break;
      }
      nextRange = Iterators.getNext(laterRanges, null);
    }
    return chunk.build();
  }
}
