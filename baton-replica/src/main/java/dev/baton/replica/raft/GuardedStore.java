package dev.baton.replica.raft;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateStore;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The store as one Raft node's listener sees it. The store outlives the node, so a listener must
 * not write its unsaved changes after the stop, when a checkpoint may be replacing the contents.
 *
 * @param writeGuard throws once the node has stopped
 */
record GuardedStore(StateStore store, Runnable writeGuard) implements StateStore {
  @Override
  public byte @Nullable [] get(Keyspace keyspace, byte[] key) {
    return store.get(keyspace, key);
  }

  @Override
  public void scan(
      Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    store.scan(keyspace, fromKey, toKey, visitor);
  }

  @Override
  public void write(long appliedIndex, List<Mutation> mutations) {
    writeGuard.run();
    store.write(appliedIndex, mutations);
  }
}
