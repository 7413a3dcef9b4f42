package dev.baton.core.state;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the mutations of the entries that have been applied since the last write. */
public final class StateTransaction {
  private final StateStore store;
  private final NavigableMap<byte[], Mutation> indexMutations =
      new TreeMap<>(Arrays::compareUnsigned);
  private List<Mutation> otherMutations = new ArrayList<>();

  StateTransaction(StateStore store) {
    this.store = store;
  }

  /** Reads {@link Keyspace#INDEX}, including this transaction's mutations. */
  public byte @Nullable [] getIndexValue(byte[] key) {
    return prepareIndexRead(key).get();
  }

  /** Like {@link #getIndexValue}, with the read of the store left to any thread. */
  public Supplier<byte @Nullable []> prepareIndexRead(byte[] key) {
    Mutation mutation = indexMutations.get(key);
    return () -> mutation == null ? store.get(Keyspace.INDEX, key) : mutation.value();
  }

  public void putValue(Keyspace keyspace, byte[] key, byte[] value) {
    addMutation(new Mutation(keyspace, key, value));
  }

  public void deleteValue(Keyspace keyspace, byte[] key) {
    addMutation(new Mutation(keyspace, key, null));
  }

  /** Writes {@code taskMutations} first, so that an expiry also deletes unsaved events. */
  void commitMutations(long appliedIndex, List<Mutation> taskMutations) {
    List<Mutation> mutations = new ArrayList<>(taskMutations);
    mutations.addAll(otherMutations);
    mutations.addAll(indexMutations.values());
    store.write(appliedIndex, mutations);
    otherMutations = new ArrayList<>();
    indexMutations.clear();
  }

  private void addMutation(Mutation mutation) {
    if (mutation.keyspace() == Keyspace.INDEX) {
      indexMutations.put(mutation.key(), mutation);
    } else {
      otherMutations.add(mutation);
    }
  }
}
