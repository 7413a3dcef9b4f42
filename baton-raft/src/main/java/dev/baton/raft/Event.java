package dev.baton.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A notification for the caller. It must handle the events of one shard in order. */
public sealed interface Event {
  int shard();

  /**
   * The entries from {@code firstIndex} to {@code lastIndex} are committed and synced locally. A
   * witness, or a caller with a backlog, can drop them and read them from its log later.
   *
   * @param cachedEntries the suffix of that range that was still in memory
   */
  record EntriesCommitted(int shard, long firstIndex, long lastIndex, List<Entry> cachedEntries)
      implements Event {}

  /**
   * A peer's snapshot has replaced the log. The replica is a witness until the caller has copied a
   * state at or after it, and has called {@link Replica#setHasState}.
   */
  record SnapshotInstalled(int shard, Snapshot snapshot) implements Event {}

  /** The term or the known leader has changed. */
  record LeaderChanged(int shard, long term, @Nullable String leaderName) implements Event {}

  /**
   * This replica has won an election, and leads until the next {@link LeaderChanged} that names
   * another term or leader. If its log has an uncommitted branch, this event waits for that commit.
   *
   * @param firstIndex the first entry of {@code term}. Its commit also commits all earlier ones.
   * @param lastForeignEntryMillis no entry of an earlier term in this log was proposed later. See
   *     {@link Replica#proposeEntry}.
   * @param lossTerms the entries up to these terms may be followed by lost ones
   */
  record Elected(
      int shard, long term, long firstIndex, long lastForeignEntryMillis, LossTerms lossTerms)
      implements Event {}

  /** The reads up to {@code lastReadId} may be served once {@code readIndex} is applied. */
  record ReadsConfirmed(int shard, long lastReadId, long readIndex) implements Event {}

  /**
   * Asks the caller to read synced entries from {@code firstIndex} on, until it reaches {@code
   * lastIndex} or {@code maxBytes}, and to pass them to {@link Replica#supplyEntries}. It may delay
   * that to limit a peer's catch-up rate. An unanswered request is repeated.
   */
  record EntriesRequested(
      int shard, String peerName, long firstIndex, long lastIndex, long maxBytes)
      implements Event {}

  /**
   * The change that {@link Replica#changeVoters} requested is committed, and a majority has saved
   * that fact. Once {@code assignment} is saved, the removed replicas may be deleted.
   */
  record VotersChanged(int shard, Assignment assignment) implements Event {}

  /**
   * The replica holds committed entries that the shard has given up, and has stopped. The caller
   * must remove it, set its store aside, discard its log, and add it again.
   */
  record ReplicaDiverged(int shard, LineagePosition committed) implements Event {}

  /** The replica has violated an invariant, and has stopped. The caller may remove and add it. */
  record ReplicaFailed(int shard, RuntimeException cause) implements Event {}
}
