package dev.baton.raft;

import org.jspecify.annotations.Nullable;

/**
 * A replica's durable state apart from its entries and snapshot.
 *
 * @param votedFor the recipient of the vote in {@code term}
 * @param commitIndex a committed index. It is saved only when it passes a change of voters, so that
 *     a rejoining replica does not wait for a removed one.
 * @param hasLostRecords the caller found the log empty, damaged or rolled back, and the replica has
 *     not joined since
 * @param acceptedLossTerm an operator has accepted the loss of the entries that followed a log that
 *     ends in this term. 0 means never.
 */
public record HardState(
    long term,
    @Nullable String votedFor,
    long commitIndex,
    boolean hasLostRecords,
    long acceptedLossTerm) {
  /** The state of an empty disk. */
  public static final HardState EMPTY = new HardState(0, null, 0, true, 0);

  HardState withVote(long newTerm, @Nullable String candidateName) {
    return new HardState(newTerm, candidateName, commitIndex, hasLostRecords, acceptedLossTerm);
  }

  HardState withCommitIndex(long index) {
    return new HardState(term, votedFor, index, hasLostRecords, acceptedLossTerm);
  }

  HardState withAcceptedLoss(long lossTerm) {
    return new HardState(term, votedFor, commitIndex, hasLostRecords, lossTerm);
  }

  public HardState withLostRecords(boolean isLost) {
    return new HardState(term, votedFor, commitIndex, isLost, acceptedLossTerm);
  }
}
