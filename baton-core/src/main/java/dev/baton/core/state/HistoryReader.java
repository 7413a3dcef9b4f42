package dev.baton.core.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.protocol.HistoryEvent;
import java.util.ArrayList;
import java.util.List;

/** Reads history events on any thread. Events never change, so a cached prefix is never stale. */
public final class HistoryReader {
  // With weak values the cache retains no memory and adds nothing for a collection to copy, and a
  // frequently polled task is read from the store once between two collections.
  private final Cache<Long, List<HistoryEvent>> prefixesByInstance =
      CacheBuilder.newBuilder().weakValues().build();
  private final StateReader store;

  HistoryReader(StateReader store) {
    this.store = store;
  }

  /**
   * Returns the events in [{@code firstSequence}, {@code endSequence}).
   *
   * @throws IllegalStateException if the task has expired, or this replica is still copying its
   *     history. A retry or another replica gives the right answer.
   */
  public List<HistoryEvent> readEvents(long instance, int firstSequence, int endSequence) {
    if (firstSequence > 0) {
      return scanEvents(instance, firstSequence, endSequence);
    }
    List<HistoryEvent> prefix = prefixesByInstance.asMap().getOrDefault(instance, List.of());
    if (prefix.size() < endSequence) {
      prefix =
          ImmutableList.<HistoryEvent>builderWithExpectedSize(endSequence)
              .addAll(prefix)
              .addAll(scanEvents(instance, prefix.size(), endSequence))
              .build();
      prefixesByInstance.put(instance, prefix);
    }
    return prefix.subList(0, endSequence);
  }

  private List<HistoryEvent> scanEvents(long instance, int firstSequence, int endSequence) {
    int expectedCount = endSequence - firstSequence;
    List<HistoryEvent> events = new ArrayList<>(expectedCount);
    store.scan(
        Keyspace.HISTORY,
        StateKeys.encodeEventKey(instance, firstSequence),
        StateKeys.encodeEventKey(instance, endSequence),
        (key, value) -> {
          events.add(StoredValues.parseValue(HistoryEvent.parser(), value));
          return events.size() < expectedCount;
        });
    checkState(
        events.size() == expectedCount, "This replica lacks events of instance=%s", instance);
    return events;
  }
}
