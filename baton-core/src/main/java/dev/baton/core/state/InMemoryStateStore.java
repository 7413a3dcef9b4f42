package dev.baton.core.state;

import com.google.common.primitives.Longs;
import dev.baton.core.port.EventRun;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A state store on the heap, for tests and simulations. */
public final class InMemoryStateStore implements StateStore {
  private final Map<Keyspace, NavigableMap<byte[], byte[]>> keyspaces =
      new EnumMap<>(Keyspace.class);
  private long appliedIndex;

  @Override
  public synchronized byte @Nullable [] get(Keyspace keyspace, byte[] key) {
    return getValues(keyspace).get(key);
  }

  @Override
  public synchronized void scan(
      Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    for (Map.Entry<byte[], byte[]> entry : getValues(keyspace).tailMap(fromKey).entrySet()) {
      if (Arrays.compareUnsigned(entry.getKey(), toKey) >= 0
          || !visitor.test(entry.getKey(), entry.getValue())) {
        return;
      }
    }
  }

  @Override
  public synchronized void write(long appliedIndex, List<Mutation> mutations) {
    this.appliedIndex = appliedIndex;
    for (Mutation mutation : mutations) {
      NavigableMap<byte[], byte[]> values = getValues(mutation.keyspace());
      if (mutation.isHistoryDeletion()) {
        values
            .subMap(
                mutation.key(),
                StateKeys.encodeEventKey(Longs.fromByteArray(mutation.key()) + 1, 0))
            .clear();
      } else {
        values.compute(mutation.key(), (key, previous) -> mutation.value());
      }
    }
  }

  @Override
  public synchronized void appendEvents(List<EventRun> runs) {
    for (EventRun run : runs) {
      int sequence = run.firstSequence();
      for (ByteBuffer event : run.events()) {
        byte[] value = new byte[event.remaining()];
        event.get(event.position(), value);
        getValues(Keyspace.HISTORY)
            .put(StateKeys.encodeEventKey(run.instance(), sequence++), value);
      }
    }
  }

  public synchronized long getAppliedIndex() {
    return appliedIndex;
  }

  public synchronized InMemoryStateStore createCopy() {
    InMemoryStateStore copy = new InMemoryStateStore();
    copy.appliedIndex = appliedIndex;
    keyspaces.forEach((keyspace, values) -> copy.keyspaces.put(keyspace, new TreeMap<>(values)));
    return copy;
  }

  private NavigableMap<byte[], byte[]> getValues(Keyspace keyspace) {
    return keyspaces.computeIfAbsent(
        keyspace, absentKeyspace -> new TreeMap<>(Arrays::compareUnsigned));
  }
}
