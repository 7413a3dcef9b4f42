package dev.baton.replica;

import dev.baton.core.port.ReplicatedLog;
import dev.baton.raft.LineagePosition;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** This server's member of one shard's Raft group. Methods are thread-safe and do not block. */
public interface Replica extends ReplicatedLog {
  /** Returns whether the replica has satisfied the rejoin rules, so that it votes. */
  boolean hasJoined();

  /**
   * Returns whether the replica has joined and applies entries. Until then it is at most a witness,
   * which stores and acknowledges entries but neither proposes nor serves reads.
   */
  boolean hasState();

  /**
   * Returns the peers whose committed entries conflict with this replica's, while no leader shows
   * which side holds the writes that were given up.
   */
  List<String> listConflictingNames();

  /** Returns whether the replica is so far behind its leader that a read would time out. */
  boolean hasBacklog();

  /** Returns the name of the node that this replica believes to be the leader. */
  @Nullable String getLeaderName();

  /**
   * Completes, on the shard's executor, once the listener has received every entry that was
   * committed before this call. Concurrent calls share a ReadIndex round. Fails within 1.5 seconds
   * if there is no quorum or the replica lags.
   */
  CompletableFuture<Void> awaitReadIndex();

  /**
   * Returns whether this replica leads, and {@code nodeName} is responsive, nearly current and no
   * witness.
   */
  boolean isFollowerCurrent(String nodeName);

  /**
   * Names the servers that need their links for something else. While this replica leads, it sends
   * no entries to one of them that lags, as long as the other followers are current.
   */
  void setCongestedPeers(Set<String> nodeNames);

  /** Ends this replica's leadership, and asks {@code nodeName} to campaign at once. */
  void transferLeadership(String nodeName);

  /**
   * Returns every node that may be a voter according to this replica's log: during a change and
   * shortly after it, both the old and the new one. The list of a lagging replica is stale.
   */
  List<String> getVoterNames();

  /**
   * Replaces one voter by joint consensus, and completes with a committed position at or after the
   * change. It is idempotent, and fails if this replica does not lead, {@code oldName} is the
   * leader, another change is running, the replica of {@code newName} has not joined, no follower
   * is current, or too few voters have confirmed the state and the histories. A change that has
   * failed may still take effect.
   */
  CompletableFuture<LineagePosition> replaceVoter(String oldName, String newName);

  /**
   * Returns the last entry that this replica knew as committed 50 ms ago, or a later one. Its
   * lineage covers every entry that the listener has received.
   */
  LineagePosition getCommittedPosition();

  /**
   * Returns whether this replica leads, and its log has other voters than {@code assignment} or
   * lacks its move. Unless {@code assignment} is out of date, one of the two has lost writes.
   */
  boolean differsFromAssignment(VoterAssignment assignment);

  /**
   * Makes {@code voterNames} the voters, whatever copies they hold, and completes like {@link
   * #replaceVoter}.
   */
  CompletableFuture<LineagePosition> restoreVoters(List<String> voterNames);
}
