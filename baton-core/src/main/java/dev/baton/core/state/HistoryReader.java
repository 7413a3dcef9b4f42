package dev.baton.core.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.InputBodies;
import dev.baton.protocol.Messages;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.StepScheduled;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads, on any thread, the events that a task had when this reader was created. Events never
 * change, so that is a consistent snapshot.
 *
 * <p>A read throws {@link IllegalStateException} if the task has expired, or this replica is still
 * copying its history. A retry or another replica gives the right answer.
 */
public final class HistoryReader {
  private final StateReader store;
  private final long instance;
  private final int savedEventCount;
  private final List<byte[]> unsavedEvents;
  private @Nullable ByteString input;

  /** For a task on the heap, this must be called on the shard's thread. */
  public HistoryReader(StateReader store, Task task) {
    this.store = store;
    instance = task.getInstance();
    unsavedEvents = List.copyOf(task.unsavedEvents);
    savedEventCount = task.getProgress().getEventCount() - unsavedEvents.size();
  }

  /** Reuses the input that {@code previous} has read, if that is of the same task. */
  public HistoryReader(StateReader store, Task task, @Nullable HistoryReader previous) {
    this(store, task);
    if (previous != null && previous.instance == instance) {
      input = previous.input;
    }
  }

  public int getEventCount() {
    return savedEventCount + unsavedEvents.size();
  }

  /** Returns the events in [{@code firstSequence}, {@code endSequence}), as they are journaled. */
  public List<HistoryEvent> readEvents(int firstSequence, int endSequence) {
    return readSerializedEvents(firstSequence, endSequence).stream().map(this::parseEvent).toList();
  }

  /** As {@link #readEvents}, but without parsing. */
  public List<ByteString> readSerializedEvents(int firstSequence, int endSequence) {
    List<ByteString> events = new ArrayList<>(endSequence - firstSequence);
    int expectedCount = Math.min(endSequence, savedEventCount) - firstSequence;
    if (expectedCount > 0) {
      store.scan(
          Keyspace.HISTORY,
          StateKeys.encodeEventKey(instance, firstSequence),
          StateKeys.encodeEventKey(instance, firstSequence + expectedCount),
          (key, value) ->
              events.add(UnsafeByteOperations.unsafeWrap(value)) && events.size() < expectedCount);
      checkState(
          events.size() == expectedCount, "This replica lacks events of instance=%s", instance);
    }
    for (int sequence = firstSequence + events.size(); sequence < endSequence; sequence++) {
      events.add(UnsafeByteOperations.unsafeWrap(unsavedEvents.get(sequence - savedEventCount)));
    }
    return events;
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
                .setDefinition(InputBodies.restoreBody(step.getDefinition(), this::readInput)))
        .build();
  }

  /** The body is a copy, so that a call that waits in the gateway does not retain the input. */
  public ProviderRequest readRequest(OpenStep step) {
    int sequence = step.getRecord().getScheduledSequence();
    ProviderRequest request =
        restoreBody(readEvents(sequence, sequence + 1).getFirst())
            .getStepScheduled()
            .getDefinition()
            .getRequest();
    return request.toBuilder()
        .setBody(ByteString.copyFrom(request.getBody().asReadOnlyByteBuffer()))
        .build();
  }

  private ByteString readInput() {
    return input != null ? input : readEvents(0, 1).getFirst().getStarted().getInput();
  }

  private HistoryEvent parseEvent(ByteString value) {
    HistoryEvent event = Messages.parseWithoutCopy(HistoryEvent.parser(), value);
    if (event.hasStarted()) {
      input = event.getStarted().getInput();
    }
    return event;
  }
}
