package dev.baton.replica.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.Empty;
import dev.baton.raft.LineagePosition;
import dev.baton.replica.ReplicaListener;
import dev.baton.replica.format.PositionResponse;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.replica.rpc.ShardChannel;
import dev.baton.storage.log.LogRecords;
import dev.baton.storage.log.ShardLog;
import dev.baton.transport.Lane;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * The parts of a replica that outlive its Raft node.
 *
 * @param voterNames the voters when the replica was started; the first is the preferred leader
 * @param committedPosition the last entry that the replica knows as committed
 * @param blockingExecutor a pool for tasks that wait for the disk
 * @param copySchedulers admit, for each peer, the shards that send it a backlog
 * @param applyScheduler admits the shards that apply a backlog
 */
public record ReplicaContext(
    String nodeName,
    List<String> voterNames,
    ShardLog log,
    AtomicReference<LineagePosition> committedPosition,
    ShardChannel channel,
    RaftLoop loop,
    ReplicaListener listener,
    Executor shardExecutor,
    Executor blockingExecutor,
    Function<String, BacklogScheduler> copySchedulers,
    BacklogScheduler applyScheduler) {
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POSITION_TIMEOUT = Duration.ofSeconds(2);

  public int getShard() {
    return log.getShard();
  }

  /** Describes the backlog of the replica on {@code laggingName}. */
  BacklogScheduler.Candidate getBacklogCandidate(String laggingName) {
    return new BacklogScheduler.Candidate(
        getShard(), shardExecutor, voterNames.getFirst().equals(laggingName));
  }

  /**
   * Returns whether the local entries from {@code firstIndex} to {@code lastIndex} are a backlog.
   */
  boolean isBacklog(long firstIndex, long lastIndex) {
    return log.exceedsSize(firstIndex, lastIndex, BacklogScheduler.MIN_BACKLOG_BYTES);
  }

  /** Returns every node that may be a voter now, according to the synced log. */
  public List<String> getCurrentVoterNames() {
    List<String> names = log.getVoterHistory().getVoterNames();
    return names.isEmpty() ? voterNames : names;
  }

  /** Returns the current voters other than this node. */
  public List<String> getPeerNames() {
    return getCurrentVoterNames().stream().filter(name -> !name.equals(nodeName)).toList();
  }

  /** Fails if either replica holds committed entries that the other has given up. */
  public CompletableFuture<PositionResponse> queryPosition(String peerName) {
    return queryPositionOfAnyLineage(peerName)
        .thenApply(
            answer -> {
              checkState(
                  !conflictsWithCommitted(LogRecords.decodePosition(answer.getCommitted())),
                  "node=%s has another lineage of shard=%s",
                  peerName,
                  getShard());
              return answer;
            });
  }

  CompletableFuture<PositionResponse> queryPositionOfAnyLineage(String peerName) {
    return channel.sendRequest(
        peerName,
        Lane.CONTROL,
        RpcMethod.GET_POSITION,
        Empty.getDefaultInstance(),
        POSITION_TIMEOUT);
  }

  public boolean conflictsWithCommitted(LineagePosition position) {
    return position.conflictsWith(getCommittedPosition());
  }

  public LineagePosition getCommittedPosition() {
    return requireNonNull(committedPosition.get());
  }

  public boolean isReachable(String peerName) {
    return channel.getSilenceDuration(peerName).compareTo(SILENCE_TIMEOUT) < 0;
  }
}
