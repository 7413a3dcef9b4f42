package dev.baton.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import dev.baton.core.port.EventRun;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.EventPayload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;

/**
 * Moves the payloads of data directory formats 4 and 5 out of {@link Family#HISTORY} and {@link
 * Family#INDEX} while the replica runs. Each move is one atomic batch, so a crash loses none.
 */
final class StoreMigration {
  private static final byte[] PENDING_KEY = "migration_pending".getBytes(UTF_8);
  private static final int BATCH_BYTES = 2 << 20;

  /** Bounds the events that are on the disk twice. */
  private static final int BATCHES_PER_COMPACTION = 128;

  private final Database database;
  private final HistoryStore history;
  private final IndexPayloads indexPayloads;
  private final boolean wasPending;
  private volatile boolean isPending;
  private byte[] nextEventKey = {};
  private int batchCount;
  private boolean hasMovedIndexPayloads;

  /** Must precede the first write of {@code history}. */
  StoreMigration(
      Database database, HistoryStore history, IndexPayloads indexPayloads, boolean hasState)
      throws RocksDBException, IOException {
    this.database = database;
    this.history = history;
    this.indexPayloads = indexPayloads;
    if (hasState && HistoryStore.isUnused(database)) {
      database.writeBatch(batch -> batch.put(PENDING_KEY, new byte[0]));
    }
    wasPending = database.getValue(null, Family.DEFAULT, PENDING_KEY) != null;
    isPending = wasPending;
  }

  boolean isPending() {
    return isPending;
  }

  /** Deletes the old copies of the events that {@code mutations} replace or delete. */
  void deleteOldEvents(WriteBatch batch, List<Mutation> mutations) throws RocksDBException {
    for (Mutation mutation : isPending ? mutations : List.<Mutation>of()) {
      ColumnFamilyHandle handle = database.getHandle(Family.HISTORY);
      if (!mutation.isHistoryDeletion()) {
        batch.delete(handle, mutation.key());
      }
      for (int sequence = 0; sequence < mutation.deletedEventCount(); sequence++) {
        batch.delete(
            handle, StateKeys.encodeEventKey(Longs.fromByteArray(mutation.key()), sequence));
      }
    }
  }

  /**
   * An old store can hold events that are ahead of its state. They must not take precedence over
   * {@code runs}, which differ from them if their entries were lost.
   */
  void deleteReplacedEvents(WriteBatch batch, List<EventRun> runs) throws RocksDBException {
    for (EventRun run : isPending ? runs : List.<EventRun>of()) {
      for (int index = 0; index < run.events().size(); index++) {
        batch.delete(
            database.getHandle(Family.HISTORY),
            StateKeys.encodeEventKey(run.instance(), run.firstSequence() + index));
      }
    }
  }

  /** Merges the events that have not been moved with those of the history files. */
  void scanEvents(
      @Nullable Snapshot snapshot,
      byte[] fromKey,
      byte[] toKey,
      EventPart part,
      Database.Visitor visitor)
      throws RocksDBException, IOException {
    byte[][] nextKey = {fromKey};
    // The iterator precedes the reads of the files, so an event that moves meanwhile is not missed.
    Database.Visitor oldEventVisitor =
        (key, event) -> {
          byte[] gapStartKey = nextKey[0];
          nextKey[0] = StateKeys.computeSuccessor(key);
          return history.scanEvents(snapshot, gapStartKey, key, part, visitor)
              && visitor.visitValue(
                  key, part == EventPart.OUTLINE ? EventPayload.buildOutline(event) : event);
        };
    boolean mayHaveOldEvents = snapshot == null ? isPending : wasPending;
    if (!mayHaveOldEvents
        || database.scanValues(snapshot, Family.HISTORY, fromKey, toKey, oldEventVisitor)) {
      history.scanEvents(snapshot, nextKey[0], toKey, part, visitor);
    }
  }

  /** Moves the next batch, and returns false if none is left. One thread calls this. */
  boolean moveBatch() throws RocksDBException, IOException {
    // Fills the page cache, so that the shard's writes do not wait for these reads.
    readNextEvents();
    var events = new ArrayList<Mutation>();
    database.writeBatch(
        batch -> {
          events.addAll(readNextEvents());
          history.writeMutations(batch, events, /* freesReplacedEvents= */ false);
          deleteOldEvents(batch, events);
        });
    if (events.isEmpty()) {
      moveIndexPayloads();
      return false;
    }
    nextEventKey = StateKeys.computeSuccessor(events.getLast().key());
    if (++batchCount % BATCHES_PER_COMPACTION == 0) {
      database.compactRange(Family.HISTORY, null, nextEventKey);
    }
    return true;
  }

  /** Removes the old files. Every move must be flushed, and no earlier view may be open. */
  void finishMigration() throws RocksDBException, IOException {
    database.compactRange(Family.HISTORY, null, null);
    byte[] prefix = StateKeys.encodeAttachmentTag();
    database.compactRange(Family.INDEX, prefix, StateKeys.computePrefixEnd(prefix));
    database.writeBatch(batch -> batch.delete(PENDING_KEY));
    isPending = false;
  }

  private List<Mutation> readNextEvents() throws RocksDBException, IOException {
    var events = new ArrayList<Mutation>();
    int[] sizeBytes = {0};
    database.scanValues(
        null,
        Family.HISTORY,
        nextEventKey,
        Database.END_KEY,
        (key, event) -> {
          events.add(new Mutation(Keyspace.HISTORY, key, event));
          sizeBytes[0] += key.length + event.length;
          return sizeBytes[0] < BATCH_BYTES;
        });
    return events;
  }

  private void moveIndexPayloads() throws RocksDBException, IOException {
    if (hasMovedIndexPayloads) {
      return;
    }
    byte[] prefix = StateKeys.encodeAttachmentTag();
    database.scanValues(
        null,
        Family.INDEX,
        prefix,
        StateKeys.computePrefixEnd(prefix),
        (key, _) -> {
          if (StateKeys.isPayloadKey(key)) {
            database.writeBatch(
                batch -> {
                  // Apply may have deleted the record since the scan began.
                  byte[] value = database.getValue(null, Family.INDEX, key);
                  if (value != null && value.length > 0) {
                    indexPayloads.writeValue(batch, key, value);
                  }
                });
          }
          return true;
        });
    hasMovedIndexPayloads = true;
  }
}
