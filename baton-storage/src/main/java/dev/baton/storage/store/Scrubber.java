package dev.baton.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rocksdb.RocksDBException;

/**
 * Reads every retained record in batches, so that damage is found while other copies exist. Keys
 * descend, because a scan that began with the oldest histories would be overtaken by their expiry.
 */
final class Scrubber {
  /** The value is an index into {@link #FAMILIES}, and the last key that was read. */
  private static final byte[] CURSOR_KEY = "scrub_cursor".getBytes(UTF_8);

  private static final List<Family> FAMILIES =
      List.of(Family.CHUNKS, Family.INDEX, Family.INDEX_PAYLOADS, Family.LIVE);

  private final Database database;
  private final HistoryStore history;

  /** For each file that this cycle has met, whether it is compressed and intact. */
  private final Map<Integer, Boolean> verifiedByFile = new HashMap<>();

  /** Negative while the batches pay for an earlier read. */
  private long remainingBytes;

  Scrubber(Database database, HistoryStore history) {
    this.database = database;
    this.history = history;
  }

  /** Reads {@code batchBytes} on average, and returns false if that has completed a cycle. */
  boolean scrubBatch(long batchBytes) throws RocksDBException, IOException {
    remainingBytes = Math.min(remainingBytes, 0) + batchBytes;
    if (remainingBytes <= 0) {
      return true;
    }
    byte[] cursor = database.getValue(null, Family.DEFAULT, CURSOR_KEY);
    byte[][] lastKey = {
      cursor == null ? Database.END_KEY : Arrays.copyOfRange(cursor, 1, cursor.length)
    };
    for (int index = cursor == null ? 0 : cursor[0]; index < FAMILIES.size(); index++) {
      Family family = FAMILIES.get(index);
      Database.Visitor visitor =
          (key, value) -> {
            lastKey[0] = key;
            remainingBytes -= key.length + value.length;
            if (family == Family.CHUNKS) {
              history.verifyChunks(key, value, this::chargeChunk);
            }
            return remainingBytes > 0;
          };
      if (!database.scanValuesBackward(family, lastKey[0], visitor)) {
        byte[] nextCursor = Bytes.concat(new byte[] {(byte) index}, lastKey[0]);
        database.writeBatch(batch -> batch.put(CURSOR_KEY, nextCursor));
        return true;
      }
      lastKey[0] = Database.END_KEY;
    }
    if (cursor != null) {
      database.writeBatch(batch -> batch.delete(CURSOR_KEY));
    }
    verifiedByFile.clear();
    return false;
  }

  /**
   * Returns whether {@code chunk} must be read. One pass over a compressed file covers all its
   * chunks, each of which would otherwise decompress a whole block.
   */
  private boolean chargeChunk(Chunk chunk) {
    boolean isVerified =
        verifiedByFile.computeIfAbsent(
            chunk.fileNumber(),
            fileNumber -> {
              long sizeBytes = history.getFiles().verifyCompressedFile(fileNumber);
              remainingBytes -= sizeBytes;
              return sizeBytes > 0;
            });
    remainingBytes -= isVerified ? 0 : chunk.getSizeBytes();
    return !isVerified;
  }
}
