package dev.baton.raft;

import org.jspecify.annotations.Nullable;

/** The behaviour of a replica. An instance that has joined never outlives its term. */
sealed interface Role permits Rejoiner, Follower, Candidate, Leader, Stopped {
  /** Sends what is due, and returns whether it must be polled again after the next tick. */
  boolean poll();

  default @Nullable String getLeaderName() {
    return null;
  }
}
