package dev.baton.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view of one replica, for routing, policies and metrics.
 *
 * @param hasState false for a witness
 * @param isAwaitingLossAcceptance a majority has lost records. See {@link Replica#acceptLoss}.
 * @param followers empty unless the replica leads
 */
public record ReplicaStatus(
    boolean hasJoined,
    boolean hasState,
    boolean isAwaitingLossAcceptance,
    long term,
    @Nullable String leaderName,
    long commitIndex,
    LogPosition lastPosition,
    Configuration configuration,
    long cachedBytes,
    List<FollowerStatus> followers) {
  /** A leader's view of a follower or learner. */
  public record FollowerStatus(String name, long matchIndex, boolean isActive, boolean hasState) {}
}
