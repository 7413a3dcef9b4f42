package dev.baton.storage.store;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.MissingRecords;
import dev.baton.core.port.MissingRecordsException;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateReader;
import dev.baton.storage.format.SnapshotDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets a store take the entries after a checkpoint while it lacks that checkpoint's {@linkplain
 * ArchiveKeys archive}. A read of what is missing throws {@link MissingRecordsException}. Methods
 * are thread-safe. See journal/partial-archive.md.
 *
 * <p>Invariant: a key that no entry has written since the checkpoint has the same value at every
 * log index from the checkpoint's to {@link #getAppliedIndex}, so a peer's view at any of them can
 * supply it. Every other missing key has a local value or a tombstone, which takes precedence.
 *
 * <p>The store counts as empty until {@link #finishImport}, so a crash needs no recovery here.
 */
public final class PartialArchive implements StateReader {
  /** Precedes a missing key that an entry has deleted. All other tags are ASCII. */
  private static final byte[] TOMBSTONE_PREFIX = {(byte) 0xfe};

  private static final byte[] EMPTY_VALUE = {};

  /** Must exceed the number of keys that one entry reads. */
  private static final int MAX_FETCHED_KEY_COUNT = 1 << 16;

  private static final Duration FETCHED_VALUE_LIFETIME = Duration.ofSeconds(30);

  private record Key(ByteString bytes) implements Comparable<Key> {
    Key(byte[] bytes) {
      this(ByteString.copyFrom(bytes));
    }

    @Override
    public int compareTo(Key other) {
      return ByteString.unsignedLexicographicalComparator().compare(bytes, other.bytes);
    }
  }

  private final RocksStateStore store;
  private final ArchiveKeys keys;

  /** Has its own lock, so that a read does not wait for a write. */
  private final RangeSet<Key> missingKeys = TreeRangeSet.create();

  /** Single keys stay out of the store, because each would split a range of missing keys. */
  private final Cache<ByteString, Optional<ByteString>> fetchedValues =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MAX_FETCHED_KEY_COUNT)
          .expireAfterAccess(FETCHED_VALUE_LIFETIME)
          .build();

  private volatile SnapshotDescriptor lastWrite;
  private volatile long appliedIndex;
  private volatile boolean isComplete;

  /** {@code store} has imported the chunks of {@code checkpoint}. */
  public PartialArchive(RocksStateStore store, SnapshotDescriptor checkpoint) {
    this.store = store;
    keys = new ArchiveKeys(store);
    lastWrite = checkpoint;
    appliedIndex = checkpoint.getIndex();
    ArchiveKeys.listRanges().forEach(range -> missingKeys.add(convertRange(range)));
  }

  /** Describes the last entry that was written, or the checkpoint. */
  public SnapshotDescriptor getLastWrite() {
    return lastWrite;
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** The writes of the entries up to {@code index} may follow, if they hide the store meanwhile. */
  public void setAppliedIndex(long index) {
    appliedIndex = index;
  }

  public boolean isComplete() {
    return isComplete;
  }

  /** Returns the lowest missing ranges. */
  public List<KeyRange> listMissingRanges(int maxCount) {
    synchronized (missingKeys) {
      return missingKeys.asRanges().stream()
          .limit(maxCount)
          .map(PartialArchive::convertRange)
          .toList();
    }
  }

  /** Returns the missing range that starts at {@code key}, or null if that key is not missing. */
  public @Nullable KeyRange findMissingRange(ByteString key) {
    synchronized (missingKeys) {
      Range<Key> range = missingKeys.rangeContaining(new Key(key));
      return range == null
          ? null
          : new KeyRange(Keyspace.INDEX, key, range.upperEndpoint().bytes());
    }
  }

  @Override
  public byte @Nullable [] get(Keyspace keyspace, byte[] key) {
    boolean isMissing = keyspace == Keyspace.INDEX && isMissing(key);
    byte[] localValue = store.get(keyspace, key);
    if (!isMissing || localValue != null) {
      return localValue;
    }
    Optional<ByteString> value = fetchedValues.getIfPresent(UnsafeByteOperations.unsafeWrap(key));
    if (value == null) {
      // An attachment can be large, and its neighbours are read next.
      throw new MissingRecordsException(
          new MissingRecords(ByteString.copyFrom(key), ArchiveKeys.isAttachment(key)));
    }
    if (value.isEmpty() || store.get(Keyspace.INDEX, encodeTombstone(key)) != null) {
      return null;
    }
    // A key that has been imported meanwhile is deleted without a tombstone.
    return isMissing(key) ? value.get().toByteArray() : store.get(keyspace, key);
  }

  @Override
  public void scan(
      Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    ByteString missingKey = keyspace == Keyspace.INDEX ? findFirstMissingKey(fromKey, toKey) : null;
    if (missingKey == null) {
      store.scan(keyspace, fromKey, toKey, visitor);
      return;
    }
    boolean[] continues = {true};
    store.scan(
        keyspace,
        fromKey,
        missingKey.toByteArray(),
        (key, value) -> continues[0] = visitor.test(key, value));
    if (continues[0]) {
      throw new MissingRecordsException(new MissingRecords(missingKey, /* isRange= */ true));
    }
  }

  /** Replaces {@link RocksStateStore#write(SnapshotDescriptor, List)}, also after the import. */
  public synchronized void write(SnapshotDescriptor descriptor, List<Mutation> mutations) {
    if (isComplete) {
      store.write(descriptor, mutations);
    } else {
      var allMutations = new ArrayList<>(mutations);
      for (Mutation mutation : mutations) {
        if (mutation.keyspace() == Keyspace.INDEX
            && mutation.value() == null
            && isMissing(mutation.key())) {
          allMutations.add(
              new Mutation(Keyspace.INDEX, encodeTombstone(mutation.key()), EMPTY_VALUE));
        }
      }
      store.writeWithoutArchive(descriptor, allMutations);
    }
    lastWrite = descriptor;
  }

  /** {@code value} is that of a view that satisfies the invariant, or null if it has none. */
  public void addFetchedValue(ByteString key, @Nullable ByteString value) {
    fetchedValues.put(key, Optional.ofNullable(value));
  }

  /** {@code records} are all those in {@code range} of a view that satisfies the invariant. */
  public synchronized void importRange(KeyRange range, List<Mutation> records) {
    if (!records.isEmpty()) {
      Set<ByteString> writtenKeys = listWrittenKeys(range);
      boolean isRangeMissing = isEntirelyMissing(range);
      store.importValues(
          records.stream()
              .filter(
                  record ->
                      isRangeMissing
                          ? !keys.isLiveAttachment(record.key())
                          : isMissing(record.key()))
              .filter(
                  record -> !writtenKeys.contains(UnsafeByteOperations.unsafeWrap(record.key())))
              .toList());
    }
    synchronized (missingKeys) {
      missingKeys.remove(convertRange(range));
    }
  }

  /** Makes the store an ordinary one, from its next flush on. */
  public synchronized void finishImport() {
    checkState(listMissingRanges(1).isEmpty(), "The archive has a missing range");
    store.deleteIndexRange(KeyRange.forIndexPrefix(TOMBSTONE_PREFIX));
    store.write(lastWrite, List.of());
    isComplete = true;
    fetchedValues.invalidateAll();
  }

  private boolean isMissing(byte[] key) {
    if (isComplete || keys.isLiveAttachment(key)) {
      return false;
    }
    synchronized (missingKeys) {
      return missingKeys.contains(new Key(UnsafeByteOperations.unsafeWrap(key)));
    }
  }

  private boolean isEntirelyMissing(KeyRange range) {
    synchronized (missingKeys) {
      return missingKeys.encloses(convertRange(range));
    }
  }

  private @Nullable ByteString findFirstMissingKey(byte[] fromKey, byte[] toKey) {
    var from = new Key(fromKey);
    var to = new Key(toKey);
    if (isComplete || from.compareTo(to) >= 0 || keys.isLiveAttachmentRange(fromKey, toKey)) {
      return null;
    }
    synchronized (missingKeys) {
      Range<Key> range =
          Iterables.getFirst(missingKeys.subRangeSet(Range.closedOpen(from, to)).asRanges(), null);
      return range == null ? null : range.lowerEndpoint().bytes();
    }
  }

  /** Returns the keys in {@code range} that have a local value or a tombstone. */
  private Set<ByteString> listWrittenKeys(KeyRange range) {
    var writtenKeys = new HashSet<ByteString>();
    for (byte[] prefix : List.of(EMPTY_VALUE, TOMBSTONE_PREFIX)) {
      store.scan(
          Keyspace.INDEX,
          Bytes.concat(prefix, range.fromKey().toByteArray()),
          Bytes.concat(prefix, range.toKey().toByteArray()),
          (key, _) -> {
            writtenKeys.add(ByteString.copyFrom(key, prefix.length, key.length - prefix.length));
            return true;
          });
    }
    return writtenKeys;
  }

  private static byte[] encodeTombstone(byte[] key) {
    return Bytes.concat(TOMBSTONE_PREFIX, key);
  }

  private static Range<Key> convertRange(KeyRange range) {
    return Range.closedOpen(new Key(range.fromKey()), new Key(range.toKey()));
  }

  private static KeyRange convertRange(Range<Key> range) {
    return new KeyRange(
        Keyspace.INDEX, range.lowerEndpoint().bytes(), range.upperEndpoint().bytes());
  }
}
