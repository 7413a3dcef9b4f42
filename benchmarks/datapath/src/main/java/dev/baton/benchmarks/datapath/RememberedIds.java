package dev.baton.benchmarks.datapath;

import com.google.common.hash.Hashing;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.StateKeys;
import dev.baton.storage.store.RocksStateStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Imports the records that apply leaves of expired tasks, in key order. Apply itself would need
 * about an hour on 32 cores for a week's IDs.
 */
final class RememberedIds {
  private static final byte[] KEY_TEMPLATE = StateKeys.encodeRememberedIdKey("");
  private static final int DIGEST_BYTES = 6;
  private static final int QUEUE_RECORD_ID_COUNT = 42;
  private static final int BATCH_ID_COUNT = 16_000;

  /** A prime above every count, so that its multiples permute the IDs. */
  private static final long PERMUTATION_FACTOR = 2_654_435_761L;

  private final RocksStateStore store;
  private final long idCount;
  private final List<Mutation> batch = new ArrayList<>();

  RememberedIds(RocksStateStore store, long idCount) {
    this.store = store;
    this.idCount = idCount;
  }

  /**
   * The tasks have finished at a constant rate during {@code period}, from {@code startMillis} on.
   */
  void importIds(long startMillis, Duration period) {
    for (long index = 0; index < idCount; index++) {
      byte[] digest = Arrays.copyOf(hashNumber(~index), DIGEST_BYTES);
      addRecord(new Mutation(Keyspace.INDEX, encodeKey(index), digest), /* recordIdCount= */ 1);
    }
    for (long first = 0; first < idCount; first += QUEUE_RECORD_ID_COUNT) {
      List<byte[]> keys =
          LongStream.range(first, Math.min(idCount, first + QUEUE_RECORD_ID_COUNT))
              .mapToObj(index -> encodeKey(index * PERMUTATION_FACTOR % idCount))
              .toList();
      long timeMillis = startMillis + (long) ((double) first / idCount * period.toMillis());
      addRecord(StateKeys.encodeIdExpiry(timeMillis, keys), QUEUE_RECORD_ID_COUNT);
    }
    store.importValues(batch);
  }

  private void addRecord(Mutation record, int recordIdCount) {
    batch.add(record);
    if (batch.size() * recordIdCount >= BATCH_ID_COUNT) {
      store.importValues(batch);
      batch.clear();
    }
  }

  /** Returns a random key in the {@code index}th of {@link #idCount} equal ranges. */
  private byte[] encodeKey(long index) {
    ByteBuffer random = ByteBuffer.wrap(hashNumber(index));
    long rangeSize = Long.divideUnsigned(-1, idCount);
    byte[] key = KEY_TEMPLATE.clone();
    ByteBuffer.wrap(key, 1, key.length - 1)
        .putLong(index * rangeSize + Long.remainderUnsigned(random.getLong(), rangeSize))
        .putInt(random.getInt());
    return key;
  }

  private static byte[] hashNumber(long number) {
    return Hashing.murmur3_128().hashLong(number).asBytes();
  }
}
