package dev.baton.storage.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.baton.core.port.EventRun;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.StateKeys;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link Keyspace#HISTORY}: events are appended to files, and the database has one list of {@link
 * Chunk}s for each task. See journal/history-files.md.
 */
final class HistoryStore implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(HistoryStore.class);
  private static final byte[] END_POSITION_KEY = "history_end".getBytes(UTF_8);
  private static final int EVENT_KEY_BYTES = Long.BYTES + Integer.BYTES;

  /** A read loads a whole chunk, which exceeds this size only if it has a single event. */
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** Further damage is recorded by a later read. */
  private static final int MAX_DAMAGED_CHUNK_COUNT = 4096;

  private final Map<Chunk, DamagedChunk> damagedChunks = new ConcurrentHashMap<>();
  private final Set<Integer> suspectFileNumbers = ConcurrentHashMap.newKeySet();
  private final Path directory;
  private final Database database;
  private final HistoryFiles files;
  private final ChunkLists lists;
  private final HistoryAppender appender;
  private final GarbageCollector collector;

  HistoryStore(Database database, Path directory, Disk disk) throws RocksDBException, IOException {
    this.database = database;
    this.directory = directory;
    files = new HistoryFiles(directory, disk);
    lists = new ChunkLists(database);
    collector = new GarbageCollector(database, files);
    byte[] end = database.getValue(null, Family.DEFAULT, END_POSITION_KEY);
    appender =
        new HistoryAppender(
            files,
            directory,
            disk,
            end == null
                ? HistoryAppender.Position.START
                : HistoryAppender.Position.decodePosition(end));
  }

  /** Returns whether this class has never written to {@code database}. */
  static boolean isUnused(Database database) throws RocksDBException {
    return database.getValue(null, Family.DEFAULT, END_POSITION_KEY) == null;
  }

  HistoryAppender getAppender() {
    return appender;
  }

  HistoryFiles getFiles() {
    return files;
  }

  GarbageCollector getCollector() {
    return collector;
  }

  /** Returns the damaged files that {@link DamageSearch} has yet to finish, and then removes. */
  Set<Integer> getSuspectFileNumbers() {
    return suspectFileNumbers;
  }

  /** Counts repaired chunks too, until {@link #forgetReplacedChunks}. */
  boolean hasManyDamagedChunks() {
    return damagedChunks.size() >= MAX_DAMAGED_CHUNK_COUNT / 2;
  }

  /**
   * Appends events to the files. The database lists them from its next batch on. Each run is of
   * another task.
   */
  void appendRuns(List<EventRun> runs) throws IOException {
    var chunksByRun = new ArrayList<List<Chunk>>(runs.size());
    for (EventRun run : runs) {
      chunksByRun.add(appendChunks(run.instance(), run.firstSequence(), run.events()));
    }
    appender.drainBuffer();
    lists.appendChunks(runs, chunksByRun);
  }

  /** See {@link ChunkLists#evictAll}. */
  void evictLists() {
    lists.evictAll();
  }

  /**
   * Appends the events of {@code mutations} to the files, and adds their lists to {@code batch}.
   *
   * @param freesReplacedEvents costs a read for each task. Without it, a replaced event stays in
   *     its file until the task is deleted.
   */
  void writeMutations(WriteBatch batch, List<Mutation> mutations, boolean freesReplacedEvents)
      throws RocksDBException, IOException {
    saveAppendedChunks();
    List<Mutation> sorted = new ArrayList<>(mutations);
    sorted.sort(Comparator.comparing(Mutation::key, Arrays::compareUnsigned));
    var garbage = new ArrayList<Chunk>();
    for (int endIndex = 0; endIndex < sorted.size(); ) {
      long instance = Longs.fromByteArray(sorted.get(endIndex).key());
      int startIndex = endIndex;
      while (endIndex < sorted.size()
          && Longs.fromByteArray(sorted.get(endIndex).key()) == instance) {
        endIndex++;
      }
      // Its key is a prefix of the others.
      if (sorted.get(startIndex).isHistoryDeletion()) {
        garbage.addAll(lists.takeList(instance));
        lists.putList(batch, instance, List.of());
        continue;
      }
      NavigableMap<Integer, Mutation> edits = indexBySequence(sorted.subList(startIndex, endIndex));
      if (freesReplacedEvents || Iterables.any(edits.values(), edit -> edit.value() == null)) {
        replaceChunks(batch, instance, edits, garbage);
      } else {
        lists.mergeList(batch, instance, appendEvents(instance, edits));
      }
    }
    collector.addGarbage(batch, garbage);
    saveEndPosition(batch);
  }

  /** Deletes every history. {@link #evictLists} must precede it in the same batch. */
  void deleteHistories(WriteBatch batch) throws RocksDBException, IOException {
    sealFile(batch);
    lists.deleteLists(batch);
    collector.addGarbageFiles(batch, files.listFileNumbers());
  }

  /** Ends the newest file, and returns the number of the next one. */
  int sealFile(WriteBatch batch) throws RocksDBException, IOException {
    saveAppendedChunks();
    appender.sealFile();
    return saveEndPosition(batch).fileNumber();
  }

  /** Returns false if {@code visitor} has ended the scan. */
  boolean scanEvents(
      @Nullable Snapshot snapshot,
      byte[] fromKey,
      byte[] toKey,
      EventPart part,
      Database.Visitor visitor)
      throws RocksDBException, IOException {
    Database.Visitor listVisitor =
        (listKey, list) ->
            scanChunks(
                ByteBuffer.wrap(listKey).getLong(1),
                Chunk.decodeList(list),
                fromKey,
                toKey,
                part,
                visitor);
    long firstInstance = Longs.fromByteArray(Arrays.copyOf(fromKey, Long.BYTES));

    if (Arrays.compareUnsigned(toKey, StateKeys.encodeEventKey(firstInstance + 1, 0)) <= 0) {
      return scanChunks(
          firstInstance, lists.readChunks(snapshot, firstInstance), fromKey, toKey, part, visitor);
    }
    return database.scanValues(
        snapshot,
        Family.CHUNKS,
        ChunkLists.encodeKey(firstInstance),
        Bytes.concat(new byte[] {ChunkLists.KEY_TAG}, toKey),
        listVisitor);
  }

  /** Reads the chunks in a record of {@link Family#CHUNKS} that {@code filter} accepts. */
  void verifyChunks(byte[] key, byte[] value, Predicate<Chunk> filter) throws RocksDBException {
    for (Chunk chunk : key[0] == ChunkLists.KEY_TAG ? Chunk.decodeList(value) : List.<Chunk>of()) {
      try {
        if (filter.test(chunk)) {
          readChunk(ByteBuffer.wrap(key).getLong(1), chunk, EventPart.ALL);
        }
      } catch (UnreadableHistoryException _) {
        // The chunk has been recorded as damaged.
      }
    }
  }

  /** Returns the chunks that a read has failed on, and that are neither repaired nor deleted. */
  List<DamagedChunk> listDamagedChunks() throws RocksDBException {
    forgetReplacedChunks();
    return List.copyOf(damagedChunks.values());
  }

  void forgetReplacedChunks() throws RocksDBException {
    for (DamagedChunk damaged : List.copyOf(damagedChunks.values())) {
      if (!isListed(damaged.getInstance(), damaged.chunk)) {
        damagedChunks.remove(damaged.chunk);
      }
    }
  }

  static Mutation buildPut(long instance, int sequence, byte[] event) {
    return new Mutation(Keyspace.HISTORY, StateKeys.encodeEventKey(instance, sequence), event);
  }

  @Override
  public void close() throws IOException {
    try (files) {
      appender.close();
    }
  }

  private boolean scanChunks(
      long instance,
      List<Chunk> chunks,
      byte[] fromKey,
      byte[] toKey,
      EventPart part,
      Database.Visitor visitor)
      throws RocksDBException, IOException {
    @Nullable Chunk[] chunksBySequence = Chunk.indexBySequence(chunks);
    Chunk loadedChunk = null;
    byte[][] events = {};
    for (int sequence = 0; sequence < chunksBySequence.length; sequence++) {
      Chunk chunk = chunksBySequence[sequence];
      byte[] key = StateKeys.encodeEventKey(instance, sequence);
      if (Arrays.compareUnsigned(key, toKey) >= 0) {
        break;
      }
      if (chunk != null && Arrays.compareUnsigned(key, fromKey) >= 0) {
        if (!chunk.equals(loadedChunk)) {
          events = readChunk(instance, chunk, part);
          loadedChunk = chunk;
        }
        if (!visitor.visitValue(key, events[sequence - chunk.firstSequence()])) {
          return false;
        }
      }
    }
    return true;
  }

  /** Any failure, also one that the disk reports, costs this chunk and not the store. */
  private byte[][] readChunk(long instance, Chunk chunk, EventPart part) throws RocksDBException {
    if (part == EventPart.NONE) {
      return new byte[chunk.eventCount()][0];
    }
    try {
      return ChunkFormat.readChunk(files, instance, chunk, part == EventPart.ALL);
    } catch (IOException e) {
      if (damagedChunks.size() < MAX_DAMAGED_CHUNK_COUNT
          && isListed(instance, chunk)
          && damagedChunks.putIfAbsent(chunk, new DamagedChunk(instance, chunk)) == null
          && suspectFileNumbers.add(chunk.fileNumber())) {
        logger.error(
            "The history of instance={} is corrupt in {}, and will be copied from a peer, as will others in that file. {}",
            instance,
            HistoryFiles.getPath(directory, chunk.fileNumber()),
            e.getMessage());
      }
      throw new UnreadableHistoryException(instance, e);
    }
  }

  boolean isListed(long instance, Chunk chunk) throws RocksDBException {
    return lists.readChunks(null, instance).contains(chunk);
  }

  /**
   * Discards each chunk that has an edited event, and appends its other events again. If those are
   * unreadable, the chunk stays until it is repaired, and the appended events take precedence.
   */
  private void replaceChunks(
      WriteBatch batch, long instance, NavigableMap<Integer, Mutation> edits, List<Chunk> garbage)
      throws RocksDBException, IOException {
    List<Chunk> chunks = lists.takeList(instance);
    @Nullable Chunk[] chunksBySequence = Chunk.indexBySequence(chunks);
    var retainedChunks = new ArrayList<Chunk>();
    var appendedEvents = new TreeMap<>(edits);
    for (Chunk chunk : chunks) {
      Integer editedSequence = edits.ceilingKey(chunk.firstSequence());
      if (editedSequence == null || editedSequence >= chunk.getEndSequence()) {
        retainedChunks.add(chunk);
        continue;
      }
      try {
        byte[][] events = null;
        for (int sequence = chunk.firstSequence(); sequence < chunk.getEndSequence(); sequence++) {
          if (!edits.containsKey(sequence) && chunk.equals(chunksBySequence[sequence])) {
            events = events == null ? readChunk(instance, chunk, EventPart.ALL) : events;
            appendedEvents.put(
                sequence, buildPut(instance, sequence, events[sequence - chunk.firstSequence()]));
          }
        }
        garbage.add(chunk);
      } catch (UnreadableHistoryException _) {
        retainedChunks.add(chunk);
      }
    }
    retainedChunks.addAll(appendEvents(instance, appendedEvents));
    lists.putList(batch, instance, retainedChunks);
  }

  private static NavigableMap<Integer, Mutation> indexBySequence(List<Mutation> mutations) {
    var edits = new TreeMap<Integer, Mutation>();
    for (Mutation mutation : mutations) {
      checkArgument(
          mutation.key().length == EVENT_KEY_BYTES,
          "An event key has length=%s",
          mutation.key().length);
      edits.put(ByteBuffer.wrap(mutation.key()).getInt(Long.BYTES), mutation);
    }
    return edits;
  }

  private List<Chunk> appendEvents(long instance, NavigableMap<Integer, Mutation> edits)
      throws IOException {
    var chunks = new ArrayList<Chunk>(1);
    var events = new ArrayList<ByteBuffer>();
    int firstSequence = 0;
    for (Map.Entry<Integer, Mutation> edit : edits.entrySet()) {
      byte[] event = edit.getValue().value();
      if (event == null) {
        continue;
      }
      if (edit.getKey() != firstSequence + events.size()) {
        chunks.addAll(appendChunks(instance, firstSequence, events));
        events.clear();
        firstSequence = edit.getKey();
      }
      events.add(ByteBuffer.wrap(event));
    }
    chunks.addAll(appendChunks(instance, firstSequence, events));
    return chunks;
  }

  private List<Chunk> appendChunks(long instance, int firstSequence, List<ByteBuffer> events)
      throws IOException {
    var chunks = new ArrayList<Chunk>(1);
    for (int endIndex = 0; endIndex < events.size(); ) {
      int startIndex = endIndex;
      int sizeBytes = events.get(endIndex++).remaining();
      while (endIndex < events.size()
          && sizeBytes + events.get(endIndex).remaining() <= MAX_CHUNK_BYTES) {
        sizeBytes += events.get(endIndex++).remaining();
      }
      chunks.add(
          ChunkFormat.appendChunk(
              appender,
              instance,
              firstSequence + startIndex,
              events.subList(startIndex, endIndex)));
    }
    return chunks;
  }

  /**
   * Invariant: each chunk before the saved end is in a list, so a crash leaves none that is never
   * erased.
   */
  private void saveAppendedChunks() throws RocksDBException, IOException {
    if (lists.hasUnsavedChunks()) {
      database.writeBatch(
          batch -> {
            lists.addUnsavedChunks(batch);
            saveEndPosition(batch);
          });
      lists.markSaved();
    }
  }

  private HistoryAppender.Position saveEndPosition(WriteBatch batch)
      throws RocksDBException, IOException {
    HistoryAppender.Position end = appender.drainBuffer();
    batch.put(END_POSITION_KEY, end.encodePosition());
    return end;
  }
}
