package dev.baton.core.port;

import dev.baton.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Serialized events of many tasks, in the order of their appends. A <em>run</em> is the events of
 * one task. All is in reused arrays, so the garbage collector never copies an event.
 */
public final class EventBatch {
  private static final int NO_EVENT = -1;

  private final WireWriter bytes;

  // By event.
  private int[] endOffsets = {};
  private int[] previousEventsOfRun = {};
  private int eventCount;

  // By run.
  private long[] instances = {};
  private int[] firstSequences = {};
  private int[] lastEvents = {};
  private boolean[] areTasksLive = {};
  private int runCount;

  public EventBatch(int capacityBytes) {
    bytes = new WireWriter(capacityBytes);
  }

  public int getSizeBytes() {
    return bytes.getSizeBytes();
  }

  public int getCapacityBytes() {
    return bytes.getSlice().getArray().length;
  }

  public int getRunCount() {
    return runCount;
  }

  /** The caller writes the fields of one event, and then calls {@link #finishEvent}. */
  public WireWriter startEvent() {
    return bytes;
  }

  /** Adds the event that has been written to {@code run}, and returns its size. */
  public int finishEvent(int run) {
    if (eventCount == endOffsets.length) {
      endOffsets = Arrays.copyOf(endOffsets, 2 * eventCount + 4);
      previousEventsOfRun = Arrays.copyOf(previousEventsOfRun, endOffsets.length);
    }
    int event = eventCount++;
    endOffsets[event] = bytes.getSizeBytes();
    previousEventsOfRun[event] = lastEvents[run];
    lastEvents[run] = event;
    return endOffsets[event] - getStartOffset(event);
  }

  /** Returns the index of a new run. See {@link EventRun}. */
  public int addRun(long instance, int firstSequence, boolean isTaskLive) {
    if (runCount == instances.length) {
      instances = Arrays.copyOf(instances, 2 * runCount + 4);
      firstSequences = Arrays.copyOf(firstSequences, instances.length);
      lastEvents = Arrays.copyOf(lastEvents, instances.length);
      areTasksLive = Arrays.copyOf(areTasksLive, instances.length);
    }
    instances[runCount] = instance;
    firstSequences[runCount] = firstSequence;
    lastEvents[runCount] = NO_EVENT;
    areTasksLive[runCount] = isTaskLive;
    return runCount++;
  }

  public void markTaskArchived(int run) {
    areTasksLive[run] = false;
  }

  /** Returns ranges that are valid until {@link #clear}. */
  public List<ByteBuffer> listEvents(int run) {
    byte[] array = bytes.getSlice().getArray();
    List<ByteBuffer> events = new ArrayList<>(4);
    for (int event = lastEvents[run]; event != NO_EVENT; event = previousEventsOfRun[event]) {
      int offset = getStartOffset(event);
      events.add(ByteBuffer.wrap(array, offset, endOffsets[event] - offset));
    }
    Collections.reverse(events);
    return events;
  }

  public List<EventRun> listRuns() {
    List<EventRun> runs = new ArrayList<>(runCount);
    for (int run = 0; run < runCount; run++) {
      runs.add(
          new EventRun(instances[run], firstSequences[run], listEvents(run), areTasksLive[run]));
    }
    return runs;
  }

  public EventBatch clear() {
    bytes.clear();
    eventCount = 0;
    runCount = 0;
    return this;
  }

  private int getStartOffset(int event) {
    return event == 0 ? 0 : endOffsets[event - 1];
  }
}
