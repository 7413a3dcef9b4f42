package dev.baton.replica.raft;

import dev.baton.core.port.EventRun;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateStore;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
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
  public void scanEventKeys(byte[] fromKey, byte[] toKey, Predicate<byte[]> visitor) {
    store.scanEventKeys(fromKey, toKey, visitor);
  }

  @Override
  public void scanOutlines(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    store.scanOutlines(fromKey, toKey, visitor);
  }

  @Override
  public void prefetchExpiries(byte[] expiredKey) {
    store.prefetchExpiries(expiredKey);
  }

  @Override
  public void appendEvents(List<EventRun> runs) {
    writeGuard.run();
    store.appendEvents(runs);
  }

  @Override
  public void write(long appliedIndex, List<Mutation> mutations) {
    writeGuard.run();
    store.write(appliedIndex, mutations);
  }
}
