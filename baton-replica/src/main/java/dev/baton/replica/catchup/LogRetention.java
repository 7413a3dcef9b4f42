package dev.baton.replica.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Ordering;
import dev.baton.replica.format.PositionResponse;
import dev.baton.replica.raft.RaftNode;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.log.SnapshotPolicy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Releases the log entries that the snapshot covers, unless a peer still needs them. Followers
 * retain them too, because they may become the leader.
 *
 * <p>Invariant: an entry is released only once the stores of two replicas hold its result. A
 * witness acknowledges entries without applying them, so a commit alone does not imply that.
 */
public final class LogRetention {
  private static final int REQUIRED_STORE_COUNT = 2;
  private static final int QUERIES_PER_SNAPSHOT_INTERVAL = 8;
  private static final long MAX_QUERY_INTERVAL_NANOS = SECONDS.toNanos(5);

  private static final int RETAINED_PASS_COUNT = 3;

  private final ReplicaContext context;
  private final ShardLog log;
  private final Map<String, PositionResponse> answersByPeer = new ConcurrentHashMap<>();
  private final Set<String> queriedPeerNames = ConcurrentHashMap.newKeySet();

  /**
   * The last index of the log at the latest calls of {@link #expireEntries}, oldest first. A
   * position would not show an entry's age, because an entry can be relocated.
   */
  private final Deque<Long> passIndexes;

  private volatile long expiredIndex;
  private volatile boolean suspended;
  private long lastQueryPosition;
  private long lastQueryNanos = System.nanoTime();

  public LogRetention(ReplicaContext context) {
    this.context = context;
    this.log = context.log();
    // The age of the recovered entries is unknown.
    passIndexes = new ArrayDeque<>(Collections.nCopies(RETAINED_PASS_COUNT, log.getLastIndex()));
  }

  /**
   * Stops retaining for a lagging peer the entries that the log held three calls ago, because their
   * payloads may have been deleted.
   */
  public synchronized void expireEntries() {
    expiredIndex = passIndexes.removeFirst();
    passIndexes.addLast(log.getLastIndex());
  }

  /**
   * While {@code suspended} is true, a witness retains every entry, because it will replay them.
   */
  public void setSuspended(boolean suspended) {
    this.suspended = suspended;
  }

  /** Acts on the peers' earlier answers, and queries them again if that is due. Does not block. */
  public void releaseEntries(RaftNode node, long localStateIndex, SnapshotPolicy policy) {
    if (suspended) {
      return;
    }
    long endIndex = findFirstRetainedIndex(node, localStateIndex, policy);
    if (endIndex > log.getFirstIndex()) {
      // The log follows the node one call later, so that the node's reads in progress succeed.
      log.releaseEntries(endIndex);
      node.releaseEntries(endIndex);
    }
    if (isQueryDue(policy)) {
      lastQueryPosition = policy.uncompressedPosition();
      lastQueryNanos = System.nanoTime();
      context.getPeerNames().forEach(this::queryPeer);
    }
  }

  private long findFirstRetainedIndex(RaftNode node, long localStateIndex, SnapshotPolicy policy) {
    long index = log.getSnapshot().getIndex();
    var stateIndexes = new ArrayList<Long>();
    stateIndexes.add(localStateIndex);
    for (String peerName : context.getPeerNames()) {
      // A peer that has never answered may need every entry that the log holds now.
      PositionResponse answer =
          answersByPeer.computeIfAbsent(
              peerName,
              _ -> PositionResponse.newBuilder().setLastLogIndex(log.getFirstIndex()).build());
      stateIndexes.add(answer.getStateIndex());
      if (canCatchUpFromLog(answer.getLastLogIndex(), policy)) {
        index = Math.min(index, getMatchIndex(answer));
      }
      // A peer that has copied later entries would otherwise be restarted to install a snapshot.
      long replicatorIndex = node.findReplicatorIndex(peerName).orElse(index);
      if (canCatchUpFromLog(replicatorIndex, policy)) {
        index = Math.min(index, replicatorIndex);
      }
    }
    return Math.min(
        index, Ordering.<Long>natural().greatestOf(stateIndexes, REQUIRED_STORE_COUNT).getLast());
  }

  private boolean canCatchUpFromLog(long lastPeerIndex, SnapshotPolicy policy) {
    return lastPeerIndex + 1 >= log.getFirstIndex()
        && lastPeerIndex >= expiredIndex
        && !policy.exceedsRetentionLimit(log, lastPeerIndex + 1);
  }

  /** Returns an index up to which the peer's log equals the local one. */
  private long getMatchIndex(PositionResponse answer) {
    return log.getEntryTerm(answer.getLastLogIndex()) == answer.getLastLogTerm()
        ? answer.getLastLogIndex()
        : answer.getCommittedIndex();
  }

  private boolean isQueryDue(SnapshotPolicy policy) {
    return policy.uncompressedPosition() - lastQueryPosition
            >= policy.intervalBytes() / QUERIES_PER_SNAPSHOT_INTERVAL
        || (log.getFirstIndex() < log.getSnapshot().getIndex()
            && System.nanoTime() - lastQueryNanos >= MAX_QUERY_INTERVAL_NANOS);
  }

  private void queryPeer(String peerName) {
    if (queriedPeerNames.add(peerName)) {
      var _ =
          context
              .queryPosition(peerName, /* nonce= */ 0)
              .whenComplete(
                  (answer, failure) -> {
                    if (failure == null) {
                      answersByPeer.put(peerName, answer);
                    }
                    queriedPeerNames.remove(peerName);
                  });
    }
  }
}
