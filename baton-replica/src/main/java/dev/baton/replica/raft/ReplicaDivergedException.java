package dev.baton.replica.raft;

import dev.baton.raft.LogPosition;

/** The replica holds committed entries that a majority of the voters has given up. */
public final class ReplicaDivergedException extends Exception {
  private static final long serialVersionUID = 1L;

  ReplicaDivergedException(LogPosition committedPosition) {
    super("The other voters have given up the committed entry at " + committedPosition);
  }
}
