package dev.baton.storage.store;

import static com.google.common.base.Preconditions.checkState;
import static dev.baton.core.memory.RecordPool.NONE;

import com.google.common.primitives.Bytes;
import dev.baton.core.memory.BlobPool;
import dev.baton.core.port.EventRun;
import dev.baton.protocol.wire.Slice;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;

/**
 * The list of {@link Chunk}s of each task. The database holds the lists, except for the chunks that
 * were appended since {@link #addUnsavedChunks}. The memory holds those, and also the whole list of
 * most live tasks.
 *
 * <p>Changes must be made from a batch editor. Any thread may read.
 */
final class ChunkLists {
  static final byte KEY_TAG = 'C';

  /** The read of a longer history costs far more than that of its list. */
  private static final int MAX_CACHED_BYTES = 64 * Chunk.ENCODED_BYTES;

  // The offsets in a list's blob.
  private static final int SAVED_BYTES = 0;
  private static final int FLAGS = 4;
  private static final int CHUNKS = 8;

  /** The flag of a list that starts with its task's first event. */
  private static final int COMPLETE = 1;

  private static final int TASK_LIVE = 2;

  /** An absent instance has the address {@code NONE}. */
  private final Long2IntOpenHashMap addressesByInstance = new Long2IntOpenHashMap();

  private final LongArrayList unsavedInstances = new LongArrayList();
  private final BlobPool lists = new BlobPool();
  private final Database database;

  ChunkLists(Database database) {
    this.database = database;
  }

  static byte[] encodeKey(long instance) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(KEY_TAG).putLong(instance).array();
  }

  /** Adds to the list of each run's task the chunks at the same index. */
  synchronized void appendChunks(List<EventRun> runs, List<List<Chunk>> chunksByRun) {
    // The cache misses of one such loop overlap.
    int[] addresses = new int[runs.size()];
    for (int index = 0; index < addresses.length; index++) {
      addresses[index] = addressesByInstance.get(runs.get(index).instance());
    }
    int[] lengths = new int[runs.size()];
    for (int index = 0; index < addresses.length; index++) {
      lengths[index] = lists.getLength(addresses[index]);
    }
    for (int index = 0; index < addresses.length; index++) {
      appendChunks(runs.get(index), chunksByRun.get(index), addresses[index], lengths[index]);
    }
  }

  private void appendChunks(EventRun run, List<Chunk> chunks, int address, int length) {
    int savedBytes = address == NONE ? 0 : lists.getInt(address, SAVED_BYTES);
    int flags =
        address != NONE
            ? lists.getInt(address, FLAGS) & COMPLETE
            : run.firstSequence() == 0 ? COMPLETE : 0;
    int endOffset = Math.max(CHUNKS, length);
    if (CHUNKS + savedBytes == endOffset) {
      unsavedInstances.add(run.instance());
    }
    int newAddress = lists.putSuffix(address, endOffset, Slice.wrapArray(Chunk.encodeList(chunks)));
    lists.putInt(newAddress, SAVED_BYTES, savedBytes);
    lists.putInt(newAddress, FLAGS, run.isTaskLive() ? flags | TASK_LIVE : flags);
    if (newAddress != address) {
      addressesByInstance.put(run.instance(), newAddress);
    }
  }

  /**
   * Returns the chunks that hold the task's events. Superseded chunks may be missing, and others
   * repeated.
   */
  List<Chunk> readChunks(@Nullable Snapshot snapshot, long instance) throws RocksDBException {
    byte[] cachedChunks = {};
    boolean isComplete = false;
    synchronized (this) {
      int address = snapshot == null ? addressesByInstance.get(instance) : NONE;
      if (address != NONE) {
        cachedChunks = lists.getSlice(address, CHUNKS).copyBytes();
        isComplete = (lists.getInt(address, FLAGS) & COMPLETE) != 0;
      }
    }
    // The database is read last, because a chunk leaves the memory only once it is there.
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
      int address = addressesByInstance.get(instance);
      batch.merge(
          database.getHandle(Family.CHUNKS),
          encodeKey(instance),
          lists.getSlice(address, CHUNKS + lists.getInt(address, SAVED_BYTES)).copyBytes());
    }
  }

  /** Must follow the write of the batch that {@link #addUnsavedChunks} has edited. */
  synchronized void markSaved() {
    for (long instance : unsavedInstances.toLongArray()) {
      int address = addressesByInstance.get(instance);
      int savedBytes = lists.getLength(address) - CHUNKS;
      lists.putInt(address, SAVED_BYTES, savedBytes);
      if (lists.getInt(address, FLAGS) != (COMPLETE | TASK_LIVE) || savedBytes > MAX_CACHED_BYTES) {
        lists.releaseBlob(addressesByInstance.remove(instance));
      }
    }
    unsavedInstances.clear();
  }

  /** Forgets the live tasks, which a checkpoint is about to replace. No chunk may be unsaved. */
  synchronized void evictAll() {
    checkState(!hasUnsavedChunks());
    addressesByInstance.values().forEach(lists::releaseBlob);
    addressesByInstance.clear();
  }

  private synchronized void evictList(long instance) {
    checkState(!hasUnsavedChunks());
    lists.releaseBlob(addressesByInstance.remove(instance));
  }
}
