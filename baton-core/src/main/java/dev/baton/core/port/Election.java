package dev.baton.core.port;

import java.util.function.LongPredicate;

/**
 * What a replica knows about the election that it has won.
 *
 * @param lastForeignEntryNanos the latest of the replica's start and its last receipt of another
 *     leader's entry or snapshot, on the {@link MonotonicClock}
 * @param areAllVotersAlive true if the former leader's server answers, as after a short pause. Its
 *     open calls then stay pending while it confirms them, instead of being listed as unresolved.
 * @param hasLiveLeader returns, at the time of the call, whether the server that led an earlier
 *     term has answered ever since
 * @param hasAnsweringLeader returns whether that server answers now, possibly after a restart
 * @param lossTerms the terms after which the log may lack acknowledged writes
 */
public record Election(
    long term,
    long lastForeignEntryNanos,
    boolean areAllVotersAlive,
    LongPredicate hasLiveLeader,
    LongPredicate hasAnsweringLeader,
    LossTerms lossTerms) {
  /** Describes an election in a shard whose disks are known to be current. */
  public Election(
      long term,
      long lastForeignEntryNanos,
      boolean areAllVotersAlive,
      LongPredicate hasLiveLeader) {
    this(
        term,
        lastForeignEntryNanos,
        areAllVotersAlive,
        hasLiveLeader,
        hasLiveLeader,
        LossTerms.NONE);
  }
}
