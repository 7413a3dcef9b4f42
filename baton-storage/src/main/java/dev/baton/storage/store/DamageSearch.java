package dev.baton.storage.store;

import java.io.IOException;
import java.util.Set;
import org.rocksdb.RocksDBException;

/**
 * Reads the other chunks of each file in which a read has found damage. A lost file would otherwise
 * be repaired only one read at a time. No record lists a file's chunks, so this scans all lists.
 */
final class DamageSearch {
  private static final long BATCH_BYTES = 16 << 20;

  private final Database database;
  private final HistoryStore history;
  private Set<Integer> fileNumbers = Set.of();
  private byte[] lastKey = Database.END_KEY;
  private long remainingBytes;

  DamageSearch(Database database, HistoryStore history) {
    this.database = database;
    this.history = history;
  }

  /** Continues with the newest tasks. Pauses while many damaged chunks await their repair. */
  void searchBatch() throws RocksDBException, IOException {
    if (fileNumbers.isEmpty()) {
      fileNumbers = Set.copyOf(history.getSuspectFileNumbers());
      lastKey = Database.END_KEY;
    }
    if (fileNumbers.isEmpty()) {
      return;
    }
    history.forgetReplacedChunks();
    remainingBytes = BATCH_BYTES;
    if (database.scanValuesBackward(Family.CHUNKS, lastKey, this::visitList)) {
      history.getSuspectFileNumbers().removeAll(fileNumbers);
      fileNumbers = Set.of();
    }
  }

  private boolean visitList(byte[] key, byte[] value) throws RocksDBException {
    if (remainingBytes <= 0 || history.hasManyDamagedChunks()) {
      return false;
    }
    lastKey = key;
    remainingBytes -= key.length + value.length;
    history.verifyChunks(key, value, this::chargeChunk);
    return true;
  }

  /** Returns whether {@code chunk} must be read. */
  private boolean chargeChunk(Chunk chunk) {
    boolean isSuspect = fileNumbers.contains(chunk.fileNumber());
    remainingBytes -= isSuspect ? chunk.getSizeBytes() : 0;
    return isSuspect;
  }
}
