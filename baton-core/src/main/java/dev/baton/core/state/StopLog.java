package dev.baton.core.state;

import dev.baton.protocol.GetStops;
import dev.baton.protocol.StopPage;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The latest tasks that have finished, were suspended, or have started or failed to compensate, and
 * the latest answers to updates. It is not saved. Its positions are log indexes, so a reader can
 * continue at another replica.
 */
public final class StopLog {
  static final int MAX_STOP_COUNT = 4_096;

  private record Stop(long index, int taskSlot) {}

  private final Deque<Stop> stops = new ArrayDeque<>();

  /** Every stop in an entry after this one is in {@link #stops}. */
  private long firstCompleteIndex;

  /** 0 until an entry has been applied to the loaded state. */
  private long appliedIndex;

  StopLog() {}

  /** Must be called while the entry that stops the task is applied. */
  public void recordStop(int taskSlot) {
    if (stops.size() == MAX_STOP_COUNT) {
      firstCompleteIndex = stops.removeFirst().index();
    }
    stops.addLast(new Stop(appliedIndex, taskSlot));
  }

  public void startEntry(long index) {
    if (appliedIndex == 0) {
      firstCompleteIndex = index - 1;
    }
    appliedIndex = index;
  }

  /** Returns whether the page for {@code query} would have neither a stop nor a gap. */
  public boolean isUnchanged(GetStops query) {
    return query.hasAfterIndex()
        && query.getAfterIndex() >= firstCompleteIndex
        && (stops.isEmpty() || stops.getLast().index() <= query.getAfterIndex());
  }

  /**
   * A replica that {@code mayLag} can be behind the reader. Any other one can be only if a data
   * loss has shortened the log, or its index is not yet known.
   */
  public StopPage readPage(GetStops query, boolean mayLag) {
    long afterIndex = query.hasAfterIndex() ? query.getAfterIndex() : appliedIndex;
    StopPage.Builder page =
        StopPage.newBuilder()
            .setLastIndex(mayLag ? Math.max(appliedIndex, afterIndex) : appliedIndex)
            .setHasGap(afterIndex < firstCompleteIndex || (!mayLag && afterIndex > appliedIndex));
    for (Stop stop : stops.reversed()) {
      if (stop.index() <= afterIndex) {
        break;
      }
      page.addTaskSlots(stop.taskSlot());
    }
    return page.build();
  }
}
