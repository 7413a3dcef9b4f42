package dev.baton.core.state;

import dev.baton.core.port.EventBatch;
import dev.baton.core.port.StateStore;
import dev.baton.protocol.EventPayload;
import dev.baton.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The serialized events that the store does not hold yet. Only {@link Tail#copyEvent} may run on
 * another thread.
 */
final class EventBuffer {
  private EventBatch batch = new EventBatch(0);

  /** Numbers are never reused, so {@link #moveEvents} need not visit a task to reset its number. */
  private long firstRunNumber = 1;

  /** The last events of a history, which were in the buffer when this was created. */
  final class Tail {
    private final long runNumber;
    private final List<ByteBuffer> events;

    private Tail(long runNumber, List<ByteBuffer> events) {
      this.runNumber = runNumber;
      this.events = events;
    }

    int getEventCount() {
      return events.size();
    }

    int getEventBytes(int index) {
      return events.get(index).remaining();
    }

    /** Returns the event or its outline, or null if the events have since moved to the store. */
    byte @Nullable [] copyEvent(int index, boolean includePayload) {
      synchronized (EventBuffer.this) {
        if (runNumber < firstRunNumber) {
          return null;
        }
        ByteBuffer event = events.get(index);
        if (!includePayload) {
          return EventPayload.buildOutline(event);
        }
        byte[] copy = new byte[event.remaining()];
        event.get(event.position(), copy);
        return copy;
      }
    }
  }

  int getSizeBytes() {
    return batch.getSizeBytes();
  }

  /** The caller writes the fields of one event, and then calls {@link #finishEvent}. */
  WireWriter startEvent() {
    return batch.startEvent();
  }

  /** Returns the size of the event. */
  int finishEvent(Task task, int sequence) {
    int run = findRun(task);
    if (run < 0) {
      run = batch.addRun(task.getInstance(), sequence, !task.isArchived());
      task.putLong(TaskRecord.EVENT_RUN_NUMBER, firstRunNumber + run);
    }
    return batch.finishEvent(run);
  }

  void markArchived(Task task) {
    int run = findRun(task);
    if (run >= 0) {
      batch.markTaskArchived(run);
    }
  }

  @Nullable Tail findTail(Task task) {
    int run = findRun(task);
    return run < 0 ? null : new Tail(firstRunNumber + run, batch.listEvents(run));
  }

  /** Empties the buffer into {@code store}. If that throws, the events remain here. */
  synchronized void moveEvents(StateStore store) {
    int runCount = batch.getRunCount();
    if (runCount > 0) {
      batch = store.exchangeEvents(batch);
      firstRunNumber += runCount;
    }
  }

  /** Returns a negative number if the task has no buffered event. */
  private int findRun(Task task) {
    return (int) Math.max(-1, task.getLong(TaskRecord.EVENT_RUN_NUMBER) - firstRunNumber);
  }
}
