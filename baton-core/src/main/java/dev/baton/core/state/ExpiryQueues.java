package dev.baton.core.state;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BiPredicate;

/** Reads {@link StateKeys#ID_EXPIRY} and {@link StateKeys#HISTORY_EXPIRY}. */
public final class ExpiryQueues {
  /** Visits a range of the index until {@code visitor} returns false. */
  @FunctionalInterface
  public interface IndexScanner {
    void scanIndex(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor);
  }

  private ExpiryQueues() {}

  /** Returns the first records after {@code cursor} that were queued before {@code endMillis}. */
  public static SequencedMap<ByteString, byte[]> readDueRecords(
      IndexScanner scanner, byte queue, ByteString cursor, long endMillis, int maxRecordCount) {
    SequencedMap<ByteString, byte[]> records = new LinkedHashMap<>();
    byte[] fromKey = StateKeys.computeResumeKey(new byte[] {queue}, cursor);
    byte[] toKey = StateKeys.encodeExpiryKey(queue, Math.max(0, endMillis), 0);
    if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
      scanner.scanIndex(
          fromKey,
          toKey,
          (key, value) -> {
            records.put(ByteString.copyFrom(key), value);
            return records.size() < maxRecordCount;
          });
    }
    return records;
  }
}
