package dev.baton.core.state;

import com.google.common.collect.Iterators;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.MissingRecordsException;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the mutations of the entries that have been applied since the last write. */
public final class StateTransaction {
  private final StateStore store;

  /**
   * Those of keys that apply never scans, which are most. A tree would cost each lookup ten cache
   * misses.
   */
  private Map<Key, Mutation> unsortedIndexMutations = new HashMap<>();

  private final NavigableMap<byte[], Mutation> indexMutations =
      new TreeMap<>(Arrays::compareUnsigned);
  private List<Mutation> otherMutations = new ArrayList<>();
  private long valueBytes;

  StateTransaction(StateStore store) {
    this.store = store;
  }

  /** Reads {@link Keyspace#INDEX}, including this transaction's mutations. */
  public byte @Nullable [] getIndexValue(byte[] key) {
    Mutation mutation = findIndexMutation(key);
    if (mutation != null) {
      return mutation.value();
    }
    while (true) {
      try {
        return store.get(Keyspace.INDEX, key);
      } catch (MissingRecordsException e) {
        store.awaitRecords(e.getRecords());
      }
    }
  }

  /** Like {@link #getIndexValue}, with the read of the store left to any thread. */
  public Supplier<byte @Nullable []> prepareIndexRead(byte[] key) {
    Mutation mutation = findIndexMutation(key);
    return () -> mutation == null ? store.get(Keyspace.INDEX, key) : mutation.value();
  }

  public void putValue(Keyspace keyspace, byte[] key, byte[] value) {
    valueBytes += value.length;
    addMutation(new Mutation(keyspace, key, value));
  }

  public void deleteValue(Keyspace keyspace, byte[] key) {
    addMutation(new Mutation(keyspace, key, null));
  }

  public void deleteHistory(Task task) {
    addMutation(
        Mutation.createHistoryDeletion(task.getInstance(), task.getProgress().getEventCount()));
  }

  /**
   * Scans {@link Keyspace#INDEX}, including this transaction's mutations, which {@code visitor}
   * must not change. The range must have no key for which {@link StateKeys#isUnscannedKey} is true.
   */
  public void scanIndex(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    var scan = new MergingScan(indexMutations.subMap(fromKey, toKey).values().iterator(), visitor);
    byte[] nextKey = fromKey;
    while (true) {
      try {
        store.scan(Keyspace.INDEX, nextKey, toKey, scan::visitStoredValue);
        scan.visitMutationsBefore(toKey);
        return;
      } catch (MissingRecordsException e) {
        store.awaitRecords(e.getRecords());
        nextKey = e.getRecords().key().toByteArray();
      }
    }
  }

  int getMutationCount() {
    return indexMutations.size() + unsortedIndexMutations.size() + otherMutations.size();
  }

  /** Includes the values that later mutations have replaced. */
  long getValueBytes() {
    return valueBytes;
  }

  void commitMutations(long appliedIndex, List<Mutation> taskMutations) {
    List<Mutation> mutations = new ArrayList<>(otherMutations);
    mutations.addAll(taskMutations);
    mutations.addAll(indexMutations.values());
    mutations.addAll(unsortedIndexMutations.values());
    store.write(appliedIndex, mutations);
    otherMutations = new ArrayList<>();
    indexMutations.clear();
    unsortedIndexMutations = new HashMap<>();
    valueBytes = 0;
  }

  private @Nullable Mutation findIndexMutation(byte[] key) {
    return StateKeys.isUnscannedKey(key)
        ? unsortedIndexMutations.get(new Key(key))
        : indexMutations.get(key);
  }

  private void addMutation(Mutation mutation) {
    if (mutation.keyspace() != Keyspace.INDEX) {
      otherMutations.add(mutation);
    } else if (StateKeys.isUnscannedKey(mutation.key())) {
      unsortedIndexMutations.put(new Key(mutation.key()), mutation);
    } else {
      indexMutations.put(mutation.key(), mutation);
    }
  }

  /** It is comparable, so that keys with one hash code do not make the map slow. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Key(byte[] bytes) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }
  }

  private static final class MergingScan {
    private final Iterator<Mutation> mutations;
    private final BiPredicate<byte[], byte[]> visitor;
    private @Nullable Mutation nextMutation;
    private boolean isStopped;

    MergingScan(Iterator<Mutation> mutations, BiPredicate<byte[], byte[]> visitor) {
      this.mutations = mutations;
      nextMutation = Iterators.getNext(mutations, null);
      this.visitor = visitor;
    }

    boolean visitStoredValue(byte[] key, byte[] value) {
      visitMutationsBefore(key);
      if (nextMutation == null || !Arrays.equals(nextMutation.key(), key)) {
        visitValue(key, value);
      }
      return !isStopped;
    }

    void visitMutationsBefore(byte[] key) {
      while (!isStopped
          && nextMutation != null
          && Arrays.compareUnsigned(nextMutation.key(), key) < 0) {
        visitValue(nextMutation.key(), nextMutation.value());
        nextMutation = Iterators.getNext(mutations, null);
      }
    }

    private void visitValue(byte[] key, byte @Nullable [] value) {
      isStopped = isStopped || (value != null && !visitor.test(key, value));
    }
  }
}
