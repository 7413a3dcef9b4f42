package dev.baton.core.state;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects the mutations of the log entry that is being applied. */
public final class StateTransaction {
  private final StateStore store;
  private final NavigableMap<byte[], Mutation> indexMutations =
      new TreeMap<>(Arrays::compareUnsigned);
  private List<Mutation> mutations = new ArrayList<>();

  StateTransaction(StateStore store) {
    this.store = store;
  }

  /** Reads {@link Keyspace#INDEX}, including this transaction's mutations. */
  public byte @Nullable [] getIndexValue(byte[] key) {
    Mutation mutation = indexMutations.get(key);
    return mutation == null ? store.get(Keyspace.INDEX, key) : mutation.value();
  }

  public void putValue(Keyspace keyspace, byte[] key, byte[] value) {
    addMutation(new Mutation(keyspace, key, value));
  }

  public void deleteValue(Keyspace keyspace, byte[] key) {
    addMutation(new Mutation(keyspace, key, null));
  }

  void commitMutations(long appliedIndex) {
    store.write(appliedIndex, mutations);
    mutations = new ArrayList<>();
    indexMutations.clear();
  }

  private void addMutation(Mutation mutation) {
    mutations.add(mutation);
    if (mutation.keyspace() == Keyspace.INDEX) {
      indexMutations.put(mutation.key(), mutation);
    }
  }
}
