package dev.baton.server.routing;

import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;

import dev.baton.core.admission.WorkClass;
import dev.baton.core.query.QueryPlanner;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ResultCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads from the nearest replica, then from the leader, then from the other replicas: a leader that
 * has just caught up may still lack the history of a finished task. Slow replicas come last.
 */
final class RoutedQuery extends RoutedRequest<QueryResult> {
  /** A read that has not begun by then is dropped, because its client has tried another server. */
  static final Duration MAX_START_DELAY = Duration.ofMillis(2_500);

  private static final long HEDGE_DELAY_NANOS = Duration.ofMillis(600).toNanos();

  /** A further attempt goes only to the leader, which may have changed. */
  private static final int MAX_UNANSWERED_ATTEMPT_COUNT = 2;

  /** Applies to an attempt that has begun: a large page can take seconds to read and send. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private final SlowReplicas slowReplicas;
  private final Query query;
  private final BooleanSupplier isAbandoned;

  /** Since the last time that every replica had been tried. */
  private final List<String> triedNodeNames = new ArrayList<>(1);

  private int overloadRefusalCount;
  private long lastAttemptNanos;
  private boolean isLastAttemptAtLeader;

  RoutedQuery(
      int shard,
      Query query,
      BooleanSupplier isAbandoned,
      RouterParts parts,
      PendingRequests queue) {
    super(shard, parts, queue);
    this.isAbandoned = isAbandoned;
    this.slowReplicas = parts.slowReplicas();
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
            ? new ArrayList<>(parts.locator().listReachableReplicas(shard))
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
    if (!unansweredNodeNames.contains(nodeName) || isDeposed) {
      return false;
    }
    // Under overload every read is late, and hedges would double them.
    return parts.admission().getAllowance().isAboveTarget(WorkClass.READ)
        || (nowNanos - lastAttemptNanos < HEDGE_DELAY_NANOS
            && !slowReplicas.containsReplica(shard, nodeName));
  }

  @Override
  long getHedgeDelayNanos(long nowNanos) {
    long remainingNanos = lastAttemptNanos + HEDGE_DELAY_NANOS - nowNanos;
    return remainingNanos > 0 ? remainingNanos : HEDGE_DELAY_NANOS;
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
    return parts
        .client()
        .sendQuery(
            nodeName, shard, query, () -> isDone() || isAbandoned.getAsBoolean(), READ_TIMEOUT);
  }

  /** One replica's refusal means that it is slow, and a second that the cluster is overloaded. */
  @Override
  boolean acceptOverloadRefusal(String nodeName, boolean mayHaveApplied) {
    slowReplicas.addReplica(shard, nodeName, lastAttemptNanos);
    return ++overloadRefusalCount > 1;
  }

  @Override
  Duration getTimeout(@Nullable String leaderName, boolean hasUnansweredAttempt) {
    if (isAbandoned.getAsBoolean()) {
      return Duration.ZERO;
    }
    if (leaderName == null) {
      return QUORUM_TIMEOUT;
    }
    return hasUnansweredAttempt ? READ_TIMEOUT : MAX_START_DELAY;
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
