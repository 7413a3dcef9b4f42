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

  final int shard;
  final ShardLocator locator;
  private final long submittedAtNanos;
  private final List<String> unansweredNodeNames = new ArrayList<>(1);
  private int failureCount;
  private boolean hasUnknownAttempt;

  /** Null once completed: an unanswered attempt retains this request, outside any memory budget. */
  private volatile @Nullable CompletableFuture<R> pendingResult = new CompletableFuture<>();

  RoutedRequest(int shard, ShardLocator locator, long submittedAtNanos) {
    this.shard = shard;
    this.locator = locator;
    this.submittedAtNanos = submittedAtNanos;
  }

  abstract @Nullable String selectTarget(int failureCount, Duration elapsed);

  abstract CompletableFuture<R> sendAttempt(String nodeName);

  abstract Duration getTimeout();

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
  final synchronized void advance(long nowNanos) {
    if (isDone()) {
      return;
    }
    Duration elapsed = Duration.ofNanos(nowNanos - submittedAtNanos);
    if (hasTimedOut(elapsed)) {
      completeRequest(buildTimeoutResult(mayHaveApplied()));
      return;
    }
    String nodeName = selectTarget(failureCount, elapsed);
    if (nodeName != null && !unansweredNodeNames.contains(nodeName)) {
      unansweredNodeNames.add(nodeName);
      var _ =
          sendAttempt(nodeName)
              .whenComplete((reply, error) -> completeAttempt(nodeName, reply, error));
    }
  }

  private boolean hasTimedOut(Duration elapsed) {
    return elapsed.compareTo(MINORITY_TIMEOUT) >= 0
        && (elapsed.compareTo(getTimeout()) >= 0
            || (unansweredNodeNames.isEmpty() && !locator.isMajorityReachable(shard)));
  }

  private synchronized void completeAttempt(String nodeName, R reply, @Nullable Throwable error) {
    unansweredNodeNames.remove(nodeName);
    ResultCode code = error == null ? getCode(reply) : classifyError(error);
    hasUnknownAttempt |= code == RESULT_CODE_COMMIT_UNKNOWN;
    boolean isFinal =
        switch (code) {
          case RESULT_CODE_NOT_LEADER, RESULT_CODE_NO_QUORUM, RESULT_CODE_COMMIT_UNKNOWN -> false;
          // OVERLOADED tells the client that nothing was saved.
          case RESULT_CODE_OVERLOADED -> !mayHaveApplied();
          default -> true;
        };
    if (isFinal) {
      completeRequest(reply);
    } else {
      failureCount++;
    }
  }

  private void completeRequest(R result) {
    CompletableFuture<R> future = pendingResult;
    pendingResult = null;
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
