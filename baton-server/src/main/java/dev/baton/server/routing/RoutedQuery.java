package dev.baton.server.routing;

import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;

import dev.baton.core.query.QueryPlanner;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ResultCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads from the nearest replica, then from the leader, then from the other replicas: a leader that
 * has just caught up may still lack the history of a finished task. Slow replicas come last.
 */
final class RoutedQuery extends RoutedRequest<QueryResult> {
  private static final long HEDGE_DELAY_NANOS = Duration.ofMillis(600).toNanos();

  /** A further attempt goes only to the leader, which may have changed. */
  private static final int MAX_UNANSWERED_ATTEMPT_COUNT = 2;

  /** Applies while the shard has a leader: a large history can take seconds to read and send. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private final ReplicaClient client;
  private final SlowReplicas slowReplicas;
  private final Query query;

  /** Since the last time that every replica had been tried. */
  private final List<String> triedNodeNames = new ArrayList<>(1);

  private int overloadRefusalCount;
  private long lastAttemptNanos;
  private boolean isLastAttemptAtLeader;

  RoutedQuery(
      int shard,
      Query query,
      ShardLocator locator,
      ReplicaClient client,
      SlowReplicas slowReplicas,
      long nowNanos) {
    super(shard, locator, nowNanos);
    this.client = client;
    this.slowReplicas = slowReplicas;
    this.query = query;
  }

  @Override
  @Nullable String selectTarget(
      @Nullable String leaderName, List<String> unansweredNodeNames, long nowNanos) {
    if (awaitsLastAttempt(unansweredNodeNames, leaderName, nowNanos)) {
      return null;
    }
    List<String> candidateNames =
        unansweredNodeNames.size() < MAX_UNANSWERED_ATTEMPT_COUNT
            ? new ArrayList<>(locator.listReachableReplicas(shard))
            : new ArrayList<>();
    if (leaderName != null && candidateNames.indexOf(leaderName) != 0) {
      candidateNames.remove(leaderName);
      candidateNames.add(Math.min(1, candidateNames.size()), leaderName);
    }
    candidateNames.removeAll(unansweredNodeNames);
    if (candidateNames.isEmpty()) {
      return null;
    }
    if (triedNodeNames.containsAll(candidateNames)) {
      triedNodeNames.clear();
    }
    candidateNames.removeAll(triedNodeNames);
    String targetName = selectFastCandidate(candidateNames, nowNanos);
    triedNodeNames.add(targetName);
    lastAttemptNanos = nowNanos;
    isLastAttemptAtLeader = targetName.equals(leaderName);
    return targetName;
  }

  private boolean awaitsLastAttempt(
      List<String> unansweredNodeNames, @Nullable String leaderName, long nowNanos) {
    if (triedNodeNames.isEmpty()) {
      return false;
    }
    String nodeName = triedNodeNames.getLast();
    boolean isDeposed = isLastAttemptAtLeader && leaderName != null && !leaderName.equals(nodeName);
    return unansweredNodeNames.contains(nodeName)
        && nowNanos - lastAttemptNanos < HEDGE_DELAY_NANOS
        && !isDeposed
        && !slowReplicas.containsReplica(shard, nodeName);
  }

  private String selectFastCandidate(List<String> candidateNames, long nowNanos) {
    for (String nodeName : candidateNames) {
      if (slowReplicas.tryAdmitRead(shard, nodeName, nowNanos)) {
        return nodeName;
      }
    }
    return candidateNames.getFirst();
  }

  @Override
  void recordAnswer(String nodeName, List<String> slowerNodeNames) {
    slowReplicas.removeReplica(shard, nodeName);
    slowerNodeNames.forEach(name -> slowReplicas.addReplica(shard, name, lastAttemptNanos));
  }

  @Override
  CompletableFuture<QueryResult> sendAttempt(String nodeName) {
    return client.sendQuery(nodeName, shard, query, READ_TIMEOUT);
  }

  /** One replica's refusal means that it is slow, and a second that the cluster is overloaded. */
  @Override
  boolean acceptOverloadRefusal(String nodeName, boolean mayHaveApplied) {
    slowReplicas.addReplica(shard, nodeName, lastAttemptNanos);
    return ++overloadRefusalCount > 1;
  }

  @Override
  Duration getTimeout(@Nullable String leaderName) {
    return leaderName == null ? QUORUM_TIMEOUT : READ_TIMEOUT;
  }

  @Override
  ResultCode getCode(QueryResult attemptResult) {
    return attemptResult.getCode();
  }

  @Override
  QueryResult buildTimeoutResult(boolean mayHaveApplied) {
    return QueryPlanner.buildFailure(
        RESULT_CODE_NO_QUORUM,
        "No majority of shard=%d confirmed the read in time. Try another region.".formatted(shard));
  }
}
