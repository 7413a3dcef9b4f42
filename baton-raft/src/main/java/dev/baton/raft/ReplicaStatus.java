package dev.baton.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view of one replica, for routing, policies and metrics.
 *
 * @param hasState false for a witness
 * @param isAwaitingLossAcceptance a majority has lost records. See {@link Replica#acceptLoss}.
 * @param conflictingNames the peers whose committed entries conflict with this replica's, or have a
 *     branch that it cannot obtain. Without a majority on one side, that lasts until an operator
 *     erases the disks of the other.
 * @param committed the last committed entry
 * @param followers empty unless the replica leads
 */
public record ReplicaStatus(
    boolean hasJoined,
    boolean hasState,
    boolean isAwaitingLossAcceptance,
    List<String> conflictingNames,
    long term,
    @Nullable String leaderName,
    LineagePosition committed,
    LogPosition lastPosition,
    Configuration configuration,
    long cachedBytes,
    List<FollowerStatus> followers) {
  public long commitIndex() {
    return committed.position().index();
  }

  /** A leader's view of a follower or learner. */
  public record FollowerStatus(String name, long matchIndex, boolean isActive, boolean hasState) {}
}
