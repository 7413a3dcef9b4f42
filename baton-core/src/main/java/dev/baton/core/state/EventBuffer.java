package dev.baton.core.state;

import dev.baton.core.port.EventRun;
import dev.baton.core.port.StateStore;
import dev.baton.protocol.EventPayload;
import dev.baton.protocol.HistoryEvent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The serialized events that the store does not hold yet. They share one reused array, so the
 * garbage collector never copies them. Only {@link Tail#copyEvent} may run on another thread.
 */
final class EventBuffer {
  /** Before each event: the offset of its task's previous event, and its own length. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final List<Run> runs = new ArrayList<>();
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private int sizeBytes;

  /** Numbers are never reused, so {@link #moveEvents} need not visit a task to reset its number. */
  private long firstRunNumber;

  /** The buffered events of one task. */
  private static final class Run {
    final long instance;
    final int firstSequence;
    int eventCount;
    int lastOffset;
    boolean isTaskLive;

    Run(Task task, int firstSequence) {
      instance = task.getInstance();
      this.firstSequence = firstSequence;
      isTaskLive = !task.isArchived;
    }
  }

  /** The last events of a history, which were in the buffer when this was created. */
  final class Tail {
    private final long runNumber;
    private final int[] offsets;

    private Tail(long runNumber, int[] offsets) {
      this.runNumber = runNumber;
      this.offsets = offsets;
    }

    int getEventCount() {
      return offsets.length;
    }

    /** Must be called before the buffer changes. */
    int getEventBytes(int index) {
      return getEvent(offsets[index]).remaining();
    }

    /** Returns the event or its outline, or null if the events have since moved to the store. */
    byte @Nullable [] copyEvent(int index, boolean includePayload) {
      synchronized (EventBuffer.this) {
        if (runNumber < firstRunNumber) {
          return null;
        }
        ByteBuffer event = getEvent(offsets[index]);
        if (!includePayload) {
          return EventPayload.buildOutline(event);
        }
        byte[] copy = new byte[event.remaining()];
        event.get(copy);
        return copy;
      }
    }
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  void addEvent(Task task, HistoryEvent event) {
    int eventBytes = event.getSerializedSize();
    int endOffset = sizeBytes + HEADER_BYTES + eventBytes;
    if (endOffset > buffer.capacity()) {
      setCapacity(endOffset + endOffset / 4);
    }
    Run run = findRun(task);
    if (run == null) {
      run = new Run(task, event.getSequence());
      task.eventRunNumber = firstRunNumber + runs.size();
      runs.add(run);
    }
    buffer.putInt(sizeBytes, run.lastOffset).putInt(sizeBytes + Integer.BYTES, eventBytes);
    buffer.put(sizeBytes + HEADER_BYTES, event.toByteArray());
    run.lastOffset = sizeBytes;
    run.eventCount++;
    sizeBytes = endOffset;
  }

  void markArchived(Task task) {
    Run run = findRun(task);
    if (run != null) {
      run.isTaskLive = false;
    }
  }

  @Nullable Tail findTail(Task task) {
    Run run = findRun(task);
    return run == null ? null : new Tail(task.eventRunNumber, listOffsets(run));
  }

  /** Empties the buffer into {@code store}. After a failure the events remain here. */
  void moveEvents(StateStore store) {
    if (!runs.isEmpty()) {
      store.appendEvents(runs.stream().map(this::buildEventRun).toList());
    }
    synchronized (this) {
      firstRunNumber += runs.size();
    }
    runs.clear();
    if (sizeBytes < buffer.capacity() / 64) {
      setCapacity(buffer.capacity() / 2);
    }
    sizeBytes = 0;
  }

  private synchronized void setCapacity(int capacityBytes) {
    buffer = ByteBuffer.wrap(Arrays.copyOf(buffer.array(), capacityBytes));
  }

  private @Nullable Run findRun(Task task) {
    return task.eventRunNumber < firstRunNumber
        ? null
        : runs.get((int) (task.eventRunNumber - firstRunNumber));
  }

  private EventRun buildEventRun(Run run) {
    List<ByteBuffer> events = new ArrayList<>(run.eventCount);
    for (int offset : listOffsets(run)) {
      events.add(getEvent(offset));
    }
    return new EventRun(run.instance, run.firstSequence, events, run.isTaskLive);
  }

  private int[] listOffsets(Run run) {
    int[] offsets = new int[run.eventCount];
    offsets[offsets.length - 1] = run.lastOffset;
    for (int index = offsets.length - 1; index > 0; index--) {
      offsets[index - 1] = buffer.getInt(offsets[index]);
    }
    return offsets;
  }

  private ByteBuffer getEvent(int offset) {
    return ByteBuffer.wrap(
        buffer.array(), offset + HEADER_BYTES, buffer.getInt(offset + Integer.BYTES));
  }
}
