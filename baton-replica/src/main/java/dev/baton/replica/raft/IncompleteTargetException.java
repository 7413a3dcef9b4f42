package dev.baton.replica.raft;

import dev.baton.raft.LineagePosition;

/**
 * A voter has been replaced and a majority holds complete copies, but the new voter does not. Only
 * a caller that will replace the new voter too may end the move.
 */
public final class IncompleteTargetException extends IllegalStateException {
  private static final long serialVersionUID = 1L;

  private final transient LineagePosition position;

  IncompleteTargetException(String message, LineagePosition position) {
    super(message);
    this.position = position;
  }

  /** Returns a committed position at or after the change. */
  public LineagePosition getPosition() {
    return position;
  }
}
