package dev.baton.core.rejoin;

/** The term and index of a log entry, ordered as Raft orders logs in an election. */
public record LogPosition(long term, long index) {
  public static final LogPosition EMPTY = new LogPosition(0, 0);

  static LogPosition selectLater(LogPosition first, LogPosition second) {
    return first.isBefore(second) ? second : first;
  }

  public boolean isBefore(LogPosition other) {
    return term != other.term ? term < other.term : index < other.index;
  }
}
