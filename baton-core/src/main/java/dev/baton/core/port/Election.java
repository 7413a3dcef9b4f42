package dev.baton.core.port;

import dev.baton.core.rejoin.LossTerms;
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
<<<<<<< HEAD
 * @param lossTerms the terms after which the log may lack acknowledged writes
||||||| 866e7f8
=======
 * @param acceptedLossTerm an operator has accepted the loss of the entries that followed a log that
 *     ends in this term. 0 means never.
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
 */
public record Election(
    long term,
    long lastForeignEntryNanos,
    boolean areAllVotersAlive,
    LongPredicate hasLiveLeader,
<<<<<<< HEAD
    LossTerms lossTerms) {
  /** Describes an election in a shard whose disks are known to be current. */
  public Election(
      long term,
      long lastForeignEntryNanos,
      boolean areAllVotersAlive,
      LongPredicate hasLiveLeader) {
    this(term, lastForeignEntryNanos, areAllVotersAlive, hasLiveLeader, LossTerms.NONE);
  }
}
||||||| 866e7f8
    LongPredicate hasLiveLeader) {}
=======
    long acceptedLossTerm) {}
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
