package dev.baton.core.state;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.protocol.HistoryEvent;
import java.util.ArrayList;
import java.util.List;

/** Reads history events on any thread. */
public final class HistoryReader {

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
