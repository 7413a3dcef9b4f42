package dev.baton.benchmarks.datapath;

import dev.baton.core.port.EventRun;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateStore;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Separates the store's share from the cost of apply. */
record MeteredStore(StateStore store, CostMeter meter) implements StateStore {
  @Override
  public byte @Nullable [] get(Keyspace keyspace, byte[] key) {
    return isApplying()
        ? meter.computeValue(CostMeter.Part.APPLY_STORE_READS, () -> store.get(keyspace, key))
        : store.get(keyspace, key);
  }

  @Override
  public void scan(
      Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    if (isApplying()) {
      meter.runAction(
          CostMeter.Part.APPLY_STORE_READS, () -> store.scan(keyspace, fromKey, toKey, visitor));
    } else {
      store.scan(keyspace, fromKey, toKey, visitor);
    }
  }

  @Override
  public void scanOutlines(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    store.scanOutlines(fromKey, toKey, visitor);
  }

  @Override
  public void appendEvents(List<EventRun> runs) {
    meter.runAction(CostMeter.Part.STORE_WRITES, () -> store.appendEvents(runs));
  }

  @Override
  public void prefetchExpiries(byte[] expiredKey) {
    store.prefetchExpiries(expiredKey);
  }

  @Override
  public void write(long appliedIndex, List<Mutation> mutations) {
    meter.runAction(CostMeter.Part.STORE_WRITES, () -> store.write(appliedIndex, mutations));
  }

  private boolean isApplying() {
    return meter.getCurrentPart() == CostMeter.Part.APPLY;
  }
}
