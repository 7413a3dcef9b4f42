package dev.baton.raft;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;

/** The term of every retained entry, in memory that is proportional to the number of terms. */
final class TermIndex {
  /** The first known position of each term. The first element is the base, which has no entry. */
  private final List<LogPosition> termStarts = new ArrayList<>();

  private long lastIndex;

  TermIndex(LogPosition basePosition, List<LogPosition> laterStarts, long lastIndex) {
    termStarts.add(basePosition);
    laterStarts.forEach(this::appendPosition);
    this.lastIndex = lastIndex;
  }

  long getBaseIndex() {
    return termStarts.getFirst().index();
  }

  LogPosition getLastPosition() {
    return new LogPosition(termStarts.getLast().term(), lastIndex);
  }

  long getLastIndex() {
    return lastIndex;
  }

  LogPosition getPosition(long index) {
    checkState(
        index >= getBaseIndex() && index <= lastIndex,
        "index=%s is outside the log from baseIndex=%s to lastIndex=%s",
        index,
        getBaseIndex(),
        lastIndex);
    int i = termStarts.size() - 1;
    while (termStarts.get(i).index() > index) {
      i--;
    }
    return new LogPosition(termStarts.get(i).term(), index);
  }

  /** Returns the first position of each term among the entries from {@code firstIndex} on. */
  List<LogPosition> listTermStarts(long firstIndex) {
    var starts = new ArrayList<LogPosition>();
    if (firstIndex <= lastIndex) {
      starts.add(getPosition(firstIndex));
      termStarts.stream().filter(start -> start.index() > firstIndex).forEach(starts::add);
    }
    return starts;
  }

  boolean containsPosition(LogPosition position) {
    return position.index() >= getBaseIndex()
        && position.index() <= lastIndex
        && getPosition(position.index()).term() == position.term();
  }

  /**
   * Returns the highest index at which this log may equal one that holds {@code position}, at or
   * before it. The result is below the base if no retained entry qualifies.
   */
  long findPossibleMatch(LogPosition position) {
    long index = Math.min(position.index(), lastIndex);
    for (int i = termStarts.size() - 1; i >= 0 && termStarts.get(i).term() > position.term(); i--) {
      index = Math.min(index, termStarts.get(i).index() - 1);
    }
    return index;
  }

  void appendPosition(LogPosition position) {
    long lastTerm = termStarts.getLast().term();
    checkState(position.term() >= lastTerm, "%s cannot follow term=%s", position, lastTerm);
    if (position.term() > lastTerm) {
      termStarts.add(position);
    }
    lastIndex = position.index();
  }

  void truncateSuffix(long lastRetainedIndex) {
    termStarts.removeIf(start -> start.index() > lastRetainedIndex);
    lastIndex = lastRetainedIndex;
  }

  void truncatePrefix(long newBaseIndex) {
    LogPosition basePosition = getPosition(newBaseIndex);
    termStarts.removeIf(start -> start.index() <= newBaseIndex);
    termStarts.addFirst(basePosition);
  }
}
