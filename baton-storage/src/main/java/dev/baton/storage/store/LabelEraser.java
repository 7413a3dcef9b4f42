package dev.baton.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.SearchIndex;
import dev.baton.core.state.StateKeys;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Removes the labels of deleted tasks from the database's files. They are in the live headers, the
 * archived tasks and the search index, which are a small part of a store that remembers many IDs.
 */
final class LabelEraser {

  /** Present while no file holds a deleted label, so that a restart needs no compaction. */
  private static final byte[] ERASED_KEY = "labels_erased".getBytes(UTF_8);

  private final Database database;

  /** Written only while a batch is edited. */
  private volatile boolean hasNewDeletion;

  LabelEraser(Database database) {
    this.database = database;
  }

  /** Each label of a finished task has an entry in the search index, which expires with it. */
  void observeWrite(WriteBatch batch, List<Mutation> mutations) throws RocksDBException {
    for (Mutation mutation : mutations) {
      if (mutation.keyspace() == Keyspace.INDEX
          && mutation.value() == null
          && SearchIndex.isLabelKey(mutation.key())) {
        recordDeletion(batch);
        return;
      }
    }
  }

  void recordDeletion(WriteBatch batch) throws RocksDBException {
    hasNewDeletion = true;
    batch.delete(ERASED_KEY);
  }

  /** One thread at a time calls this. A view keeps deleted records until the next call. */
  void eraseLabels(BooleanSupplier hasOpenView) throws RocksDBException, IOException {
    if (database.getValue(null, Family.DEFAULT, ERASED_KEY) != null) {
      return;
    }
    database.writeBatch(_ -> hasNewDeletion = hasOpenView.getAsBoolean());
    database.flush();
    database.compactRange(Family.LIVE, null, null);
    for (byte[] prefix : List.of(StateKeys.encodeArchivePrefix(), StateKeys.encodeSearchTag())) {
      database.compactRange(Family.INDEX, prefix, StateKeys.computePrefixEnd(prefix));
    }
    database.writeBatch(
        batch -> {
          if (!hasNewDeletion) {
            batch.put(ERASED_KEY, new byte[0]);
          }
        });
  }
}
