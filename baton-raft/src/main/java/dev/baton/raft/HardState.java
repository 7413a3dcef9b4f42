package dev.baton.raft;

import org.jspecify.annotations.Nullable;

/**
 * A replica's durable state apart from its entries and snapshot.
 *
 * @param votedFor the recipient of the vote in {@code term}
 * @param commitIndex a committed index. It is saved only when it passes a change of the
 *     configuration, so that a rejoining replica does not wait for a removed one.
 * @param hasLostRecords the caller found the log empty, damaged or rolled back, and the replica has
 *     not joined since
 * @param lossTerms the losses that this replica knows of. Its votes pass them to the next leader.
 */
public record HardState(
    long term,
    @Nullable String votedFor,
    long commitIndex,
    boolean hasLostRecords,
    LossTerms lossTerms) {
  /** The state of an empty disk, which may have replaced another. */
  public static final HardState EMPTY = new HardState(0, null, 0, true, LossTerms.NONE);

  /**
   * The state that a server saves once, when it takes part in creating the cluster. Without it on a
   * majority, empty logs are a loss and not a new shard.
   */
  public static final HardState NEW_SHARD = EMPTY.withLostRecords(false);

  HardState withVote(long newTerm, @Nullable String candidateName) {
    return new HardState(newTerm, candidateName, commitIndex, hasLostRecords, lossTerms);
  }

  HardState withCommitIndex(long index) {
    return new HardState(term, votedFor, index, hasLostRecords, lossTerms);
  }

  HardState withLoss(LossTerms minTerms) {
    return new HardState(
        term, votedFor, commitIndex, hasLostRecords, lossTerms.mergeWith(minTerms));
  }

  public HardState withLostRecords(boolean isLost) {
    return new HardState(term, votedFor, commitIndex, isLost, lossTerms);
  }
}
