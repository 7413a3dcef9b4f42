package dev.baton.replica.raft;

import dev.baton.replica.ReplicaListener;
import dev.baton.replica.format.PositionRequest;
import dev.baton.replica.format.PositionResponse;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.replica.rpc.ShardChannel;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.log.VoterHistory;
import dev.baton.transport.Lane;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The parts of a replica that outlive its Raft node.
 *
 * @param voterNames the voters when the replica was started; the first is the preferred leader
 * @param blockingExecutor a pool for tasks that wait for the disk
 * @param copyScheduler admits the copies of a peer's log, which precede the join
 * @param applyScheduler admits the replicas that have joined and are far behind
 */
public record ReplicaContext(
    String nodeName,
    List<String> voterNames,
    ShardLog log,
    ShardChannel channel,
    ReplicaListener listener,
    Executor shardExecutor,
    Executor blockingExecutor,
    BacklogScheduler copyScheduler,
    BacklogScheduler applyScheduler) {
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);

  static final Duration POSITION_TIMEOUT = Duration.ofSeconds(2);

  public int getShard() {
    return log.getShard();
  }

  public BacklogScheduler.Candidate getBacklogCandidate() {
    return new BacklogScheduler.Candidate(
        getShard(), shardExecutor, voterNames.getFirst().equals(nodeName));
  }

  /**
   * Returns whether the local entries after {@code index} and up to {@code endIndex} are a backlog.
   */
  boolean isBacklog(long index, long endIndex) {
    return index < endIndex
        && index + log.listEntries(index + 1, BacklogScheduler.MIN_BACKLOG_BYTES).size()
            < Math.min(endIndex, log.getLastIndex());
  }

  /** Returns every node that may be a voter now, according to the log. */
  public List<String> getCurrentVoterNames() {
    List<String> names = log.getVoterHistory().getVoterNames();
    return names.isEmpty() ? voterNames : names;
  }

  public CompletableFuture<PositionResponse> queryPosition(String peerName, long nonce) {
    return queryPosition(peerName, PositionRequest.newBuilder().setNonce(nonce).build());
  }

  public CompletableFuture<PositionResponse> queryPosition(
      String peerName, PositionRequest request) {
    return channel.sendRequest(
        peerName, Lane.CONTROL, RpcMethod.GET_POSITION, request, POSITION_TIMEOUT);
  }

  /** Returns whether the server {@code peerName} has been heard within the election timeout. */
  public boolean isServerAlive(String peerName) {
    return channel.getSilenceDuration(peerName).toMillis() < ElectionPolicy.SERVER_TIMEOUT_MILLIS;
  }

  /**
   * Returns whether this node and {@code peerName} are a majority of the old and the new voters.
   */
  boolean formsMajorityWith(String peerName) {
    VoterHistory voters = log.getVoterHistory();
    return voters.isContinuingVoter(nodeName) && voters.isContinuingVoter(peerName);
  }

  /** Returns the current voters other than this node. */
  public List<String> getPeerNames() {
    return getCurrentVoterNames().stream().filter(name -> !name.equals(nodeName)).toList();
  }

  public boolean isReachable(String peerName) {
    return channel.getSilenceDuration(peerName).compareTo(SILENCE_TIMEOUT) < 0;
  }
}
