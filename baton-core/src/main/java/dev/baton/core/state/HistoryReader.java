package dev.baton.core.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.protocol.EventPayload;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.InputBodies;
import dev.baton.protocol.Messages;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepScheduled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads, on any thread, the events that a task had when this reader was created. Events never
 * change, so that is a consistent snapshot.
 *
 * <p>A read throws {@link IllegalStateException} if the task has expired, or this replica is still
 * copying its history. A retry or another replica gives the right answer.
 */
public final class HistoryReader {
  private static final int MAX_SHORT_READ_BYTES = 16 << 10;

  private final StateReader store;
  private final long instance;
  private final int savedEventCount;
  private final int eventCount;
  private final EventBuffer.@Nullable Tail tail;
  private final boolean includePayloads;
  private @Nullable ByteString input;

  private static final class Scan {
    private final Predicate<ByteString> visitor;
    int sequence;
    boolean isStopped;

    Scan(int firstSequence, Predicate<ByteString> visitor) {
      sequence = firstSequence;
      this.visitor = visitor;
    }

    /** Returns whether the scan continues. */
    boolean visitValue(byte[] value) {
      sequence++;
      isStopped = !visitor.test(UnsafeByteOperations.unsafeWrap(value));
      return !isStopped;
    }
  }

  /** Must be called on the shard's thread. */
  public HistoryReader(ShardState state, Task task) {
    this(
        state.getStore(),
        task.getInstance(),
        task.getProgress().getEventCount(),
        state.getEvents().findTail(task),
        /* includePayloads= */ true);
  }

  /** For a task that is not on the heap, and whose events are therefore all in {@code store}. */
  public HistoryReader(StateReader store, Task archivedTask) {
    this(
        store,
        archivedTask.getInstance(),
        archivedTask.getProgress().getEventCount(),
        /* tail= */ null,
        /* includePayloads= */ true);
  }

  private HistoryReader(
      StateReader store,
      long instance,
      int eventCount,
      EventBuffer.@Nullable Tail tail,
      boolean includePayloads) {
    this.store = store;
    this.instance = instance;
    this.eventCount = eventCount;
    this.tail = tail;
    this.includePayloads = includePayloads;
    savedEventCount = eventCount - (tail == null ? 0 : tail.getEventCount());
  }

  /** Returns a reader of the outlines of the same events. See {@link EventPayload}. */
  public HistoryReader omitPayloads() {
    return new HistoryReader(store, instance, eventCount, tail, /* includePayloads= */ false);
  }

  public int getEventCount() {
    return eventCount;
  }

  /**
   * Returns whether the events from {@code firstSequence} on are small, and all on the heap. Must
   * be called before the next entry is applied.
   */
  public boolean isShortHeapRead(int firstSequence) {
    if (firstSequence < savedEventCount) {
      return false;
    }
    long sizeBytes = 0;
    for (int sequence = firstSequence; sequence < eventCount; sequence++) {
      sizeBytes += requireNonNull(tail).getEventBytes(sequence - savedEventCount);
    }
    return sizeBytes <= MAX_SHORT_READ_BYTES;
  }

  public HistoryEvent readEvent(int sequence) {
    return readEvents(sequence, sequence + 1).getFirst();
  }

  /** Returns the events in [{@code firstSequence}, {@code endSequence}), as they are journaled. */
  public List<HistoryEvent> readEvents(int firstSequence, int endSequence) {
    return readPage(firstSequence, endSequence, Long.MAX_VALUE, /* countsInputBodies= */ false);
  }

  /**
   * As {@link #readEvents}, but ends with the event that reaches {@code pageBytes}.
   *
   * @param countsInputBodies whether the size includes what {@link #restoreBody} would add
   */
  public List<HistoryEvent> readPage(
      int firstSequence, int endSequence, long pageBytes, boolean countsInputBodies) {
    List<HistoryEvent> events = new ArrayList<>();
    long[] sizeBytes = {0};
    scanValues(
        firstSequence,
        endSequence,
        value -> {
          HistoryEvent event = parseEvent(value);
          events.add(event);
          ProviderRequest request = event.getStepScheduled().getDefinition().getRequest();
          sizeBytes[0] +=
              value.size() + (countsInputBodies ? InputBodies.getRemovedBytes(request) : 0);
          return sizeBytes[0] < pageBytes;
        });
    return events;
  }

  /** As {@link #readEvents}, but without parsing. */
  public List<ByteString> readSerializedEvents(int firstSequence, int endSequence) {
    List<ByteString> events = new ArrayList<>(endSequence - firstSequence);
    scanValues(firstSequence, endSequence, events::add);
    return events;
  }

  private void scanValues(int firstSequence, int endSequence, Predicate<ByteString> visitor) {
    var scan = new Scan(firstSequence, visitor);
    scanStore(scan, Math.min(endSequence, savedEventCount));
    while (!scan.isStopped && scan.sequence < endSequence) {
      byte[] event =
          requireNonNull(tail).copyEvent(scan.sequence - savedEventCount, includePayloads);
      if (event == null) {
        scanStore(scan, endSequence);
      } else {
        scan.visitValue(event);
      }
    }
  }

  private void scanStore(Scan scan, int endSequence) {
    if (scan.sequence < endSequence) {
      byte[] fromKey = StateKeys.encodeEventKey(instance, scan.sequence);
      byte[] toKey = StateKeys.encodeEventKey(instance, endSequence);
      BiPredicate<byte[], byte[]> storeVisitor =
          (key, value) ->
              Arrays.equals(key, StateKeys.encodeEventKey(instance, scan.sequence))
                  && scan.visitValue(value)
                  && scan.sequence < endSequence;
      if (includePayloads) {
        store.scan(Keyspace.HISTORY, fromKey, toKey, storeVisitor);
      } else {
        store.scanOutlines(fromKey, toKey, storeVisitor);
      }
      checkState(
          scan.isStopped || scan.sequence == endSequence,
          "This replica lacks the event with sequence=%s of instance=%s",
          scan.sequence,
          instance);
    }
  }

  /** See {@link InputBodies}. */
  public HistoryEvent restoreBody(HistoryEvent event) {
    StepScheduled step = event.getStepScheduled();
    if (!step.getDefinition().getRequest().hasBodyInInput()) {
      return event;
    }
    return event.toBuilder()
        .setStepScheduled(
            step.toBuilder()
                .setDefinition(
                    InputBodies.restoreBodyAsCopy(step.getDefinition(), this::readInput)))
        .build();
  }

  /** Returns the step as it is journaled, possibly with a range in place of its request's body. */
  public StepDefinition readDefinition(OpenStep step) {
    return readEvent(step.getRecord().getScheduledSequence()).getStepScheduled().getDefinition();
  }

  public ByteString readInput() {
    return input != null ? input : readEvent(0).getStarted().getInput();
  }

  private HistoryEvent parseEvent(ByteString value) {
    HistoryEvent event = Messages.parseWithoutCopy(HistoryEvent.parser(), value);
    if (event.hasStarted()) {
      input = event.getStarted().getInput();
    }
    return event;
  }
}
