package dev.baton.storage.store;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateReader;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.core.state.StateKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets a store take the entries after a checkpoint while most of that checkpoint's index is
 * missing. Methods are thread-safe. See journal/partial-index.md.
 *
 * <p>Invariant: a key that no entry has written since the checkpoint has the same value at every
 * log index from the checkpoint's to {@link #getAppliedIndex}. So a peer's view at any of them can
 * supply it. Every other key has a marker, and no import changes it.
 *
 * <p>The store's own applied index stays negative until {@link #finishImport}, so a restart
 * discards the state.
 */
public final class PartialIndex {

  /** Blocks until the start of a range has been imported, or throws. */
  @FunctionalInterface
  public interface Fetcher {
    void fetchRange(KeyRange range);
  }

  /** Precedes a key whose local value, or absence, is current. All other tags are ASCII. */
  static final byte MARKER_TAG = (byte) 0xfe;

  private static final byte[] MARKER_PREFIX = {MARKER_TAG};

  private static final byte[] EMPTY_VALUE = {};

  private record Key(ByteString bytes) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      return ByteString.unsignedLexicographicalComparator().compare(bytes, other.bytes);
    }
  }

  private final RocksStateStore store;

  /** Has its own lock, so that a read does not wait for a write. */
  private final RangeSet<Key> missingKeys =
      TreeRangeSet.create(List.of(convertRange(KeyRange.INDEX)));

  private volatile long appliedIndex;
  private long appliedTerm;
  private volatile boolean isComplete;
  private boolean hasImportedConflict;

  /** {@code store} has imported the live state and {@code importedRanges} of the checkpoint. */
  public PartialIndex(
      RocksStateStore store,
      long checkpointIndex,
      long checkpointTerm,
      List<KeyRange> importedRanges) {
    this.store = store;
    appliedIndex = checkpointIndex;
    appliedTerm = checkpointTerm;
    importedRanges.forEach(range -> missingKeys.remove(convertRange(range)));
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  public boolean isComplete() {
    return isComplete;
  }

  /** Returns the first part of {@code range} that must be imported before it is read. */
  public @Nullable KeyRange findMissingRange(KeyRange range) {
    KeyRange gap = findGap(range);
    return gap != null
            && range.isSingleKey()
            && store.get(Keyspace.INDEX, encodeMarker(range.fromKey().toByteArray())) != null
        ? null
        : gap;
  }

  /** Returns a reader that calls {@code fetcher} for what is missing. */
  public StateReader createReader(Fetcher fetcher) {
    return new StateReader() {
      @Override
      public byte @Nullable [] get(Keyspace keyspace, byte[] key) {
        KeyRange gap;
        while (keyspace == Keyspace.INDEX
            && !isComplete
            && (gap = findMissingRange(KeyRange.forIndex(key, StateKeys.computeSuccessor(key))))
                != null) {
          fetcher.fetchRange(gap);
        }
        return store.get(keyspace, key);
      }

      @Override
      public void scan(
          Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
        if (keyspace == Keyspace.INDEX && !isComplete) {
          scanIndex(fromKey, toKey, visitor, fetcher);
        } else {
          store.scan(keyspace, fromKey, toKey, visitor);
        }
      }
    };
  }

  /**
   * Replaces {@link RocksStateStore#write(long, long, List)}, also after the import has finished.
   */
  public synchronized void write(long index, long term, List<Mutation> mutations) {
    if (isComplete) {
      store.write(index, term, mutations);
    } else {
      var markedMutations = new ArrayList<>(mutations);
      mutations.stream()
          .filter(mutation -> mutation.keyspace() == Keyspace.INDEX)
          .forEach(mutation -> markedMutations.add(buildMarker(mutation.key())));
      store.write(RocksStateStore.INCOMPLETE_INDEX, markedMutations);
    }
    appliedTerm = term;
    appliedIndex = index;
  }

  /** {@code records} are all those in {@code range} of a view that satisfies the invariant. */
  public synchronized void importRange(KeyRange range, List<Mutation> records) {
    if (isComplete) {
      return;
    }
    Set<ByteString> markedKeys = records.isEmpty() ? Set.of() : listMarkedKeys(range);
    var mutations = new ArrayList<Mutation>();
    for (Mutation record : records) {
      observeConflict(record);
      if (!markedKeys.contains(UnsafeByteOperations.unsafeWrap(record.key()))) {
        mutations.add(record);
      }
    }
    if (range.isSingleKey()) {
      // Each start looks up two keys, which would fragment the ranges on the heap.
      mutations.add(buildMarker(range.fromKey().toByteArray()));
    }
    store.importValues(mutations);
    synchronized (missingKeys) {
      if (!range.isSingleKey() || !missingKeys.contains(new Key(range.toKey()))) {
        missingKeys.remove(convertRange(range));
      }
    }
  }

  /** Makes the store an ordinary one. */
  public synchronized void finishImport() {
    checkState(findGap(KeyRange.INDEX) == null, "The index has a missing range");
    isComplete = true;
    store.deleteIndexRange(MARKER_PREFIX, StateKeys.computePrefixEnd(MARKER_PREFIX));
    store.write(appliedIndex, appliedTerm, List.of());
  }

  private void scanIndex(
      byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor, Fetcher fetcher) {
    var hasEnded = new AtomicBoolean();
    byte[] nextKey = fromKey;
    while (!hasEnded.getPlain() && Arrays.compareUnsigned(nextKey, toKey) < 0) {
      // A gap is fetched beyond toKey, because the next scan of a queue continues there.
      KeyRange gap = findGap(KeyRange.forIndex(nextKey, KeyRange.INDEX.toKey().toByteArray()));
      byte[] gapKey = gap == null ? toKey : gap.fromKey().toByteArray();
      byte[] endKey = Arrays.compareUnsigned(gapKey, toKey) < 0 ? gapKey : toKey;
      if (gap != null && Arrays.equals(nextKey, endKey)) {
        fetcher.fetchRange(gap);
      } else {
        store.scan(
            Keyspace.INDEX,
            nextKey,
            endKey,
            (key, value) -> {
              hasEnded.setPlain(!visitor.test(key, value));
              return !hasEnded.getPlain();
            });
        nextKey = endKey;
      }
    }
  }

  private @Nullable KeyRange findGap(KeyRange range) {
    synchronized (missingKeys) {
      Range<Key> gap =
          Iterables.getFirst(missingKeys.subRangeSet(convertRange(range)).asRanges(), null);
      return gap == null
          ? null
          : new KeyRange(Keyspace.INDEX, gap.lowerEndpoint().bytes(), gap.upperEndpoint().bytes());
    }
  }

  /** A conflict extends a history that may be older than the backfill's cursor. */
  private void observeConflict(Mutation record) {
    if (!hasImportedConflict
        && HistoryCatalog.findConflictedInstance(record.key(), requireNonNull(record.value()))
            .isPresent()) {
      hasImportedConflict = true;
      store.setBackfillCursor(HistoryCatalog.getCursorAt(0));
    }
  }

  private Set<ByteString> listMarkedKeys(KeyRange range) {
    var keys = new HashSet<ByteString>();
    store.scan(
        Keyspace.INDEX,
        encodeMarker(range.fromKey().toByteArray()),
        encodeMarker(range.toKey().toByteArray()),
        (marker, _) -> keys.add(ByteString.copyFrom(marker).substring(MARKER_PREFIX.length)));
    return keys;
  }

  private static Mutation buildMarker(byte[] key) {
    return new Mutation(Keyspace.INDEX, encodeMarker(key), EMPTY_VALUE);
  }

  private static byte[] encodeMarker(byte[] key) {
    return Bytes.concat(MARKER_PREFIX, key);
  }

  private static Range<Key> convertRange(KeyRange range) {
    return Range.closedOpen(new Key(range.fromKey()), new Key(range.toKey()));
  }
}
