package dev.baton.replica.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Ordering;
import dev.baton.replica.format.PositionResponse;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.storage.log.LogRecords;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.log.SnapshotPolicy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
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

  /** {@code logPosition} is the local log's uncompressed position at the time of the query. */
  private record Answer(PositionResponse response, long logPosition) {}

  private final ReplicaContext context;
  private final ShardLog log;
  private final Map<String, Answer> answersByPeer = new ConcurrentHashMap<>();
  private final Set<String> queriedPeerNames = ConcurrentHashMap.newKeySet();

  /**
   * The last index of the log at the latest calls of {@link #expireEntries}, oldest first. A
   * position would not show an entry's age, because an entry can be relocated.
   */
  private final Deque<Long> passIndexes;

  private long expiredIndex;
  private boolean suspended;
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
  public synchronized void setSuspended(boolean suspended) {
    this.suspended = suspended;
  }

  /**
   * Acts on the peers' earlier answers, and queries them again if that is due. Returns the index up
   * to which the Raft core must stop reading entries. Does not block.
   */
  public synchronized long releaseEntries(long localStateIndex, SnapshotPolicy policy) {
    if (suspended) {
      return 0;
    }
    // The entry at this index stays, because it gives a restarted replica the term of its base.
    long index = findFirstRetainedIndex(localStateIndex, policy);
    log.truncatePrefix(index);
    if (isQueryDue(policy)) {
      lastQueryPosition = policy.uncompressedPosition();
      lastQueryNanos = System.nanoTime();
      context.getPeerNames().forEach(this::queryPeer);
      listMoveSources(localStateIndex).forEach(this::queryPeer);
    }
    return index;
  }

  /** Must follow the deletion of the log, whose indexes are then used again. */
  public synchronized void resetState() {
    answersByPeer.clear();
    expiredIndex = 0;
    passIndexes.clear();
    passIndexes.addAll(Collections.nCopies(RETAINED_PASS_COUNT, 0L));
  }

  private long findFirstRetainedIndex(long localStateIndex, SnapshotPolicy policy) {
    long index = log.getSnapshotIndex();
    var stateIndexes = new ArrayList<Long>();
    stateIndexes.add(localStateIndex);
    for (String peerName : context.getPeerNames()) {
      PositionResponse answer = getAnswer(peerName, policy).response();
      // An answer can outlast the lineage to which it belongs.
      stateIndexes.add(
          context.conflictsWithCommitted(LogRecords.decodePosition(answer.getCommitted()))
              ? 0
              : answer.getStateIndex());
      if (canCatchUpFromLog(peerName, policy)) {
        index = Math.min(index, getMatchIndex(answer));
      }
    }
    for (String sourceName : listMoveSources(localStateIndex)) {
      PositionResponse answer = getAnswer(sourceName, policy).response();
      if (canCatchUpFromLog(sourceName, policy)) {
        index = Math.min(index, answer.getCommitted().getIndex());
      }
    }
    return Math.min(
        index, Ordering.<Long>natural().greatestOf(stateIndexes, REQUIRED_STORE_COUNT).getLast());
  }

  /**
   * Returns the former voters whose checkpoint a replica without a state may copy. Such a
   * checkpoint ends before the voter's removal, and is of use only with the entries that follow it.
   */
  private List<String> listMoveSources(long localStateIndex) {
    if (localStateIndex > 0) {
      return List.of();
    }
    List<String> peerNames = context.getPeerNames();
    return CopySources.listNodeNames(context).stream()
        .filter(name -> !peerNames.contains(name))
        .toList();
  }

  /** A node that has never answered may need every entry that the log holds now. */
  private Answer getAnswer(String nodeName, SnapshotPolicy policy) {
    return answersByPeer.computeIfAbsent(
        nodeName,
        _ ->
            new Answer(
                PositionResponse.newBuilder().setLastLogIndex(log.getFirstIndex()).build(),
                policy.uncompressedPosition()));
  }

  private boolean canCatchUpFromLog(String nodeName, SnapshotPolicy policy) {
    Answer answer = getAnswer(nodeName, policy);
    long lastPeerIndex = answer.response().getLastLogIndex();
    return lastPeerIndex + 1 >= log.getFirstIndex()
        && lastPeerIndex >= expiredIndex
        && !policy.exceedsRetentionLimit(log, lastPeerIndex + 1, answer.logPosition());
  }

  /** Returns an index up to which the peer's log equals the local one. */
  private long getMatchIndex(PositionResponse answer) {
    return log.getEntryTerm(answer.getLastLogIndex()) == answer.getLastLogTerm()
        ? answer.getLastLogIndex()
        : answer.getCommitted().getIndex();
  }

  private boolean isQueryDue(SnapshotPolicy policy) {
    return policy.uncompressedPosition() - lastQueryPosition
            >= policy.intervalBytes() / QUERIES_PER_SNAPSHOT_INTERVAL
        || (log.getFirstIndex() < log.getSnapshotIndex()
            && System.nanoTime() - lastQueryNanos >= MAX_QUERY_INTERVAL_NANOS);
  }

  private void queryPeer(String peerName) {
    if (queriedPeerNames.add(peerName)) {
      long logPosition = lastQueryPosition;
      var _ =
          context
              .queryPosition(peerName)
              .whenComplete(
                  (answer, failure) -> {
                    if (failure == null) {
                      answersByPeer.put(peerName, new Answer(answer, logPosition));
                    }
                    queriedPeerNames.remove(peerName);
                  });
    }
  }
}
