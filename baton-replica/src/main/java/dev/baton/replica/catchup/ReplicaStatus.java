package dev.baton.replica.catchup;

import dev.baton.core.rejoin.LogPosition;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What a replica reports to its peers beyond its log and store. Methods are thread-safe. */
public interface ReplicaStatus {
  /** Returns the last index of the running Raft node, unsynced entries included, or 0. */
  long getLastAppendedIndex();

  /** Returns the node that leads the shard, or null if none is known. */
  @Nullable String getLeaderName();

  /** See {@link dev.baton.core.rejoin.VoterAssignment}. */
  LogPosition getLastMovePosition();

  /**
   * Returns the index up to which the store's files make the peers' log entries dispensable. It is
   * empty until the state and the recent histories have been copied.
   */
  OptionalLong findStateIndex();

  /**
   * See {@link dev.baton.core.rejoin.RejoinProtocol#recordStorePosition}. Null unless the replica
   * is rejoining.
   */
  @Nullable LogPosition findStorePosition();

  /** Returns whether the disk holds writes that were given up, which no peer may copy. */
  boolean isDiskRefused();

  /**
   * Brings the store up to the applied entries, so that a peer copies a recent state. Blocks, and
   * returns early if the shard's executor is too busy.
   */
  void saveState();
}
