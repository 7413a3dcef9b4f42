package dev.baton.server.routing;

import static dev.baton.protocol.ResultCode.RESULT_CODE_COMMIT_UNKNOWN;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NOT_LEADER;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.baton.protocol.ResultCode;
import dev.baton.transport.PeerUnreachableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One command or query, from its submission until its result. It is sent again when an attempt has
 * failed, and when the target changes while an attempt is unanswered.
 *
 * @param <R> the type of the result
 */
abstract class RoutedRequest<R> {
  /** Leaves time to answer a client within the 2 seconds of the public interface. */
  static final Duration QUORUM_TIMEOUT = Duration.ofMillis(1_750);

  /** After a pause of this process its peers appear silent until their keepalives are read. */
  private static final Duration MINORITY_TIMEOUT = Duration.ofMillis(100);

  /** The delay of a retry doubles after these, so that a lasting failure multiplies no load. */
  private static final int IMMEDIATE_RETRY_COUNT = 3;

  private static final int MAX_RETRY_DOUBLING_COUNT = 3;

  final int shard;
  final RouterParts parts;
  private final PendingRequests queue;
  private final long submittedAtNanos;
  private final List<String> unansweredNodeNames = new ArrayList<>(1);
  private boolean hasUnknownAttempt;
  private int retryCount;
  private @Nullable String lastLeaderName;
  private PendingRequests.@Nullable Entry queueEntry;

  /** Null once completed: an unanswered attempt retains this request, outside any memory budget. */
  private volatile @Nullable CompletableFuture<R> pendingResult = new CompletableFuture<>();

  RoutedRequest(int shard, RouterParts parts, PendingRequests queue) {
    this.shard = shard;
    this.parts = parts;
    this.queue = queue;
    submittedAtNanos = parts.clock().getNanos();
  }

  /** Returns the server for the next attempt, which is sent unless one is unanswered there. */
  abstract @Nullable String selectTarget(
      @Nullable String leaderName, List<String> unansweredNodeNames, long nowNanos);

  /** Reports that {@code nodeName} has answered before the servers of these earlier attempts. */
  void recordAnswer(String nodeName, List<String> slowerNodeNames) {}

  /** Returns after how long {@link #selectTarget} may add an attempt to an unanswered one. */
  long getHedgeDelayNanos(long nowNanos) {
    return Long.MAX_VALUE;
  }

  abstract CompletableFuture<R> sendAttempt(String nodeName);

  /** Returns whether an OVERLOADED reply of {@code nodeName} is the result. */
  abstract boolean acceptOverloadRefusal(String nodeName, boolean mayHaveApplied);

  abstract Duration getTimeout(@Nullable String leaderName, boolean hasUnansweredAttempt);

  abstract ResultCode getCode(R attemptResult);

  abstract R buildTimeoutResult(boolean mayHaveApplied);

  /** Must be called before the first {@link #advance}. */
  final CompletableFuture<R> getResult() {
    return requireNonNull(pendingResult);
  }

  final boolean isDone() {
    return pendingResult == null;
  }

  /** Ends the request if it has timed out, and otherwise sends an attempt if one is due. */
  final synchronized void advance(@Nullable String leaderName, long nowNanos) {
    if (isDone()) {
      return;
    }
    Duration elapsed = Duration.ofNanos(nowNanos - submittedAtNanos);
    if (hasTimedOut(leaderName, elapsed)) {
      completeRequest(buildTimeoutResult(mayHaveApplied()));
      return;
    }
    lastLeaderName = leaderName;
    String nodeName = selectTarget(leaderName, unansweredNodeNames, nowNanos);
    boolean isAttemptDue = nodeName != null && !unansweredNodeNames.contains(nodeName);
    if (isAttemptDue) {
      unansweredNodeNames.add(nodeName);
    }
    scheduleAdvance(
        unansweredNodeNames.isEmpty() ? takeRetryDelayNanos() : getHedgeDelayNanos(nowNanos),
        nowNanos);
    if (nodeName != null && isAttemptDue) {
      var _ =
          sendAttempt(nodeName)
              .whenComplete((reply, error) -> completeAttempt(nodeName, reply, error));
    }
  }

  private void scheduleAdvance(long delayNanos, long nowNanos) {
    long remainingNanos =
        submittedAtNanos
            + getTimeout(lastLeaderName, !unansweredNodeNames.isEmpty()).toNanos()
            - nowNanos;
    queueEntry =
        queue.scheduleRequest(
            this, queueEntry, nowNanos + Math.min(delayNanos, remainingNanos), lastLeaderName);
  }

  /** A delay of 0 ends at the next tick. */
  private long takeRetryDelayNanos() {
    int doublingCount = Math.min(++retryCount - IMMEDIATE_RETRY_COUNT, MAX_RETRY_DOUBLING_COUNT);
    return doublingCount <= 0 ? 0 : ClusterRouter.TICK_INTERVAL.toNanos() << doublingCount;
  }

  private boolean hasTimedOut(@Nullable String leaderName, Duration elapsed) {
    return elapsed.compareTo(MINORITY_TIMEOUT) >= 0
        && (elapsed.compareTo(getTimeout(leaderName, !unansweredNodeNames.isEmpty())) >= 0
            || (unansweredNodeNames.isEmpty() && !parts.locator().isMajorityReachable(shard)));
  }

  private synchronized void completeAttempt(String nodeName, R reply, @Nullable Throwable error) {
    int attemptIndex = unansweredNodeNames.indexOf(nodeName);
    unansweredNodeNames.remove(attemptIndex);
    ResultCode code = error == null ? getCode(reply) : classifyError(error);
    hasUnknownAttempt |= code == RESULT_CODE_COMMIT_UNKNOWN;
    boolean isFinal =
        switch (code) {
          case RESULT_CODE_NOT_LEADER, RESULT_CODE_NO_QUORUM, RESULT_CODE_COMMIT_UNKNOWN -> false;
          case RESULT_CODE_OVERLOADED -> acceptOverloadRefusal(nodeName, mayHaveApplied());
          default -> true;
        };
    if (isDone()) {
      return;
    }
    if (!isFinal) {
      scheduleAdvance(takeRetryDelayNanos(), parts.clock().getNanos());
    } else {
      if (code != RESULT_CODE_OVERLOADED) {
        recordAnswer(nodeName, unansweredNodeNames.subList(0, attemptIndex));
      }
      completeRequest(reply);
    }
  }

  private void completeRequest(R result) {
    CompletableFuture<R> future = pendingResult;
    pendingResult = null;
    queue.removeEntry(queueEntry);
    if (future != null) {
      future.complete(result);
    }
  }

  private static ResultCode classifyError(Throwable error) {
    return Throwables.getRootCause(error) instanceof PeerUnreachableException
        ? RESULT_CODE_NO_QUORUM
        : RESULT_CODE_COMMIT_UNKNOWN;
  }

  private boolean mayHaveApplied() {
    return hasUnknownAttempt || !unansweredNodeNames.isEmpty();
  }
}
