package dev.baton.storage.store;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Bytes;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;

/**
 * The list of {@link Chunk}s of each task. The database holds the lists, except for the chunks that
 * were appended since {@link #addUnsavedChunks}. The heap holds those, and also the whole list of
 * most live tasks.
 *
 * <p>Changes must be made from a batch editor. Any thread may read.
 */
final class ChunkLists {
  static final byte KEY_TAG = 'C';

  /** The read of a longer history costs far more than that of its list. */
  private static final int MAX_CACHED_BYTES = 64 * Chunk.ENCODED_BYTES;

  /** Each replaced array is garbage in the old generation. */
  private static final int SPARE_BYTES = 4 * Chunk.ENCODED_BYTES;

  private final Long2ObjectOpenHashMap<CachedList> listsByInstance = new Long2ObjectOpenHashMap<>();
  private final LongArrayList unsavedInstances = new LongArrayList();
  private final Database database;

  private static final class CachedList {
    /** Whether the list starts with the task's first event. */
    final boolean isComplete;

    byte[] encodedChunks = {};
    int sizeBytes;
    int savedBytes;
    boolean isTaskLive;

    CachedList(boolean isComplete) {
      this.isComplete = isComplete;
    }
  }

  ChunkLists(Database database) {
    this.database = database;
  }

  static byte[] encodeKey(long instance) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(KEY_TAG).putLong(instance).array();
  }

  synchronized void appendChunks(long instance, List<Chunk> chunks, boolean isTaskLive) {
    CachedList list = listsByInstance.get(instance);
    if (list == null) {
      list = new CachedList(/* isComplete= */ chunks.getFirst().firstSequence() == 0);
      listsByInstance.put(instance, list);
    }
    if (list.savedBytes == list.sizeBytes) {
      unsavedInstances.add(instance);
    }
    byte[] addition = Chunk.encodeList(chunks);
    if (list.sizeBytes + addition.length > list.encodedChunks.length) {
      list.encodedChunks =
          Arrays.copyOf(list.encodedChunks, list.sizeBytes + addition.length + SPARE_BYTES);
    }
    System.arraycopy(addition, 0, list.encodedChunks, list.sizeBytes, addition.length);
    list.sizeBytes += addition.length;
    list.isTaskLive = isTaskLive;
  }

  /**
   * Returns the chunks that hold the task's events. Superseded chunks may be missing, and others
   * repeated.
   */
  List<Chunk> readChunks(@Nullable Snapshot snapshot, long instance) throws RocksDBException {
    byte[] cachedChunks = {};
    boolean isComplete = false;
    synchronized (this) {
      CachedList list = snapshot == null ? listsByInstance.get(instance) : null;
      if (list != null) {
        cachedChunks = Arrays.copyOf(list.encodedChunks, list.sizeBytes);
        isComplete = list.isComplete;
      }
    }
    // The database is read last, because a chunk leaves the heap only once it is there.
    byte[] storedChunks =
        isComplete ? null : database.getValue(snapshot, Family.CHUNKS, encodeKey(instance));
    return Chunk.decodeList(
        storedChunks == null ? cachedChunks : Bytes.concat(storedChunks, cachedChunks));
  }

  /** Returns every chunk of a task whose list is about to be replaced. None may be unsaved. */
  List<Chunk> takeList(long instance) throws RocksDBException {
    evictList(instance);
    return Chunk.decodeList(database.getValue(null, Family.CHUNKS, encodeKey(instance)));
  }

  void putList(WriteBatch batch, long instance, List<Chunk> chunks) throws RocksDBException {
    if (chunks.isEmpty()) {
      batch.delete(database.getHandle(Family.CHUNKS), encodeKey(instance));
    } else {
      batch.put(database.getHandle(Family.CHUNKS), encodeKey(instance), Chunk.encodeList(chunks));
    }
  }

  void deleteLists(WriteBatch batch) throws RocksDBException {
    batch.deleteRange(
        database.getHandle(Family.CHUNKS), new byte[] {KEY_TAG}, new byte[] {KEY_TAG + 1});
  }

  /** Extends the list of a task that has no unsaved chunk. */
  void mergeList(WriteBatch batch, long instance, List<Chunk> chunks) throws RocksDBException {
    evictList(instance);
    batch.merge(database.getHandle(Family.CHUNKS), encodeKey(instance), Chunk.encodeList(chunks));
  }

  boolean hasUnsavedChunks() {
    return !unsavedInstances.isEmpty();
  }

  /** Adds them in key order, in which the database inserts them fastest. */
  void addUnsavedChunks(WriteBatch batch) throws RocksDBException {
    unsavedInstances.sort(null);
    for (long instance : unsavedInstances.toLongArray()) {
      CachedList list = listsByInstance.get(instance);
      batch.merge(
          database.getHandle(Family.CHUNKS),
          encodeKey(instance),
          Arrays.copyOfRange(list.encodedChunks, list.savedBytes, list.sizeBytes));
    }
  }

  /** Must follow the write of the batch that {@link #addUnsavedChunks} has edited. */
  synchronized void markSaved() {
    for (long instance : unsavedInstances.toLongArray()) {
      CachedList list = listsByInstance.get(instance);
      list.savedBytes = list.sizeBytes;
      if (!list.isComplete || !list.isTaskLive || list.savedBytes > MAX_CACHED_BYTES) {
        listsByInstance.remove(instance);
      }
    }
    unsavedInstances.clear();
  }

  /** Forgets the live tasks, which a checkpoint is about to replace. No chunk may be unsaved. */
  synchronized void evictAll() {
    checkState(!hasUnsavedChunks());
    listsByInstance.clear();
  }

  private synchronized void evictList(long instance) {
    checkState(!hasUnsavedChunks());
    listsByInstance.remove(instance);
  }
}
