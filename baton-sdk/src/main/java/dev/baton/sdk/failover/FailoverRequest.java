package dev.baton.sdk.failover;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.math.LongMath;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one idempotent request, at most one open at each server. A slow attempt stays
 * open while the next server is tried: cancelling it would discard the work of a server that is
 * overloaded. Not thread-safe.
 *
 * <p>The caller calls {@link #advance} at the start, after each reply, and at {@link
 * #getWakeUpNanos}.
 *
 * @param <R> the type of a reply
 */
public final class FailoverRequest<R> {
  public static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(20);

  /** Needs no budget. A server without a quorum answers within 2 seconds. */
  public static final Duration FAILOVER_DELAY = Duration.ofMillis(2_500);

  /** The time without progress after which the server of a large upload is checked. */
  private static final Duration READINESS_CHECK_DELAY = Duration.ofSeconds(1);

  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(500);

  /** Decides whether a request continues after it has tried every server. */
  @FunctionalInterface
  public interface RetryRule {
    /** Returns the wait before the next round, at least {@code minBackoff}, or null to give up. */
    @Nullable Duration findBackoff(Duration minBackoff);
  }

  private static final class OpenAttempt {
    final long sentNanos;
    long progressNanos;
    boolean isLate;
    boolean hasProgress;

    /** A readiness check was sent since {@link #progressNanos}. */
    boolean isChecked;

    OpenAttempt(long sentNanos) {
      this.sentNanos = sentNanos;
      progressNanos = sentNanos;
    }

    long getFailoverNanos() {
      return progressNanos + FAILOVER_DELAY.toNanos();
    }
  }

  private record RetryAfter(long delayNanos, long receivedAtNanos) {}

  private final FailoverPolicy policy;
  private final boolean isWrite;
  private final RetryRule retryRule;
  private final IntConsumer attemptSender;
  private final List<Integer> serverOrder;
  private final boolean isProbe;
  private final Map<Integer, OpenAttempt> openAttemptsByServer = new HashMap<>();
  private final Map<Integer, RetryAfter> retryAftersByServer = new HashMap<>();
  private @Nullable IntConsumer readinessCheckSender;
  private int turnCount;
  private @Nullable OpenAttempt awaitedAttempt;
  private boolean isBackoffDue;
  private long wakeUpNanos;
  private boolean isAbandoned;
  private boolean usesRetryBudget;
  private boolean wasOverloaded;
  private @Nullable ReplyKind resultKind;
  private @Nullable R result;

  /** {@code attemptSender} receives a server's index, and must not call this object. */
  public FailoverRequest(
      FailoverPolicy policy,
      boolean isWrite,
      RetryRule retryRule,
      IntConsumer attemptSender,
      long nowNanos) {
    this(policy, /* preferredIndex= */ 0, isWrite, retryRule, attemptSender, nowNanos);
  }

  /** Takes the server at {@code preferredIndex} for the nearest one. */
  public FailoverRequest(
      FailoverPolicy policy,
      int preferredIndex,
      boolean isWrite,
      RetryRule retryRule,
      IntConsumer attemptSender,
      long nowNanos) {
    this.policy = policy;
    this.isWrite = isWrite;
    this.retryRule = retryRule;
    this.attemptSender = attemptSender;
    FailoverPolicy.ServerOrder order = policy.orderServers(preferredIndex, nowNanos);
    serverOrder = order.serverIndexes();
    isProbe = order.isProbe();
    wakeUpNanos = nowNanos;
  }

  /**
   * Disables hedging, because a second upload would compete with the first. Socket buffers hide an
   * upload's progress, so {@code readinessCheckSender} is called with its server's index, and the
   * caller records a ready server as progress.
   */
  public void markLargeUpload(IntConsumer readinessCheckSender) {
    this.readinessCheckSender = readinessCheckSender;
  }

  /** Lets each attempt after a 429 wait until the client's {@link RetryBudget} permits it. */
  public void enableRetryBudget() {
    usesRetryBudget = true;
  }

  /** Sends the attempts that are due. Returns false once the request has ended. */
  public boolean advance(long nowNanos) {
    while (!isAbandoned && !hasDefiniteReply()) {
      if (awaitedAttempt != null) {
        if (continuesWaiting(awaitedAttempt, nowNanos)) {
          return true;
        }
        endTurn(nowNanos);
      } else if (isBackoffDue) {
        startBackoff(nowNanos);
      } else if (nowNanos - wakeUpNanos < 0) {
        return true;
      } else {
        startTurn(nowNanos);
      }
    }
    // A write's hedge can be rejected because of what its other attempt has saved.
    boolean isResultFinal = resultKind == ReplyKind.SUCCESS || (hasDefiniteReply() && !isWrite);
    return !isResultFinal && awaitsOpenAttempt(nowNanos);
  }

  public long getWakeUpNanos() {
    return wakeUpNanos;
  }

  /** Ends the open attempt at {@code serverIndex}. */
  public void recordReply(int serverIndex, ReplyKind kind, R reply, long nowNanos) {
    OpenAttempt attempt = requireNonNull(openAttemptsByServer.remove(serverIndex));
    if (attempt.equals(awaitedAttempt)) {
      endTurn(nowNanos);
    }
    if (!kind.isDefinite()) {
      recordMiss(serverIndex, attempt, nowNanos);
    } else if (!hasDefiniteReply()) {
      policy.recordAnswer(serverIndex, isWrite, nowNanos - attempt.sentNanos, nowNanos);
      if (wasOverloaded) {
        policy.recordSuccessfulRetry();
      }
      for (int earlierIndex : serverOrder.subList(0, serverOrder.indexOf(serverIndex))) {
        policy.recordLostRace(earlierIndex, nowNanos);
      }
    }
    if (kind == ReplyKind.OVERLOADED) {
      wasOverloaded = true;
      policy.recordOverload(nowNanos);
      deferRetry(serverIndex, Duration.ofNanos(FailoverPolicy.OVERLOAD_BACKOFF_NANOS), nowNanos);
    }
    if (resultKind == null || kind.takesPrecedenceOver(resultKind)) {
      resultKind = kind;
      result = reply;
    }
  }

  /** Skips the server for {@code retryAfter}. Must follow {@link #recordReply} for that reply. */
  public void deferRetry(int serverIndex, Duration retryAfter, long nowNanos) {
    long delayNanos = Math.max(0, NANOSECONDS.convert(retryAfter));
    retryAftersByServer.put(serverIndex, new RetryAfter(delayNanos, nowNanos));
  }

  /**
   * Defers the failover, since another transfer would compete with one that is progressing. After
   * the attempt's timeout that holds only for a download, and while the request may be retried.
   */
  public void recordProgress(int serverIndex, long progressNanos) {
    OpenAttempt attempt = openAttemptsByServer.get(serverIndex);
    if (attempt != null
        && progressNanos - attempt.progressNanos > 0
        && (progressNanos - attempt.sentNanos < ATTEMPT_TIMEOUT.toNanos()
            || (readinessCheckSender == null && retryRule.findBackoff(Duration.ZERO) != null))) {
      attempt.hasProgress = true;
      attempt.isChecked = false;
      attempt.progressNanos = progressNanos;
    }
  }

  public boolean hasOpenAttempt() {
    return !openAttemptsByServer.isEmpty();
  }

  public boolean hasDefiniteReply() {
    return resultKind != null && resultKind.isDefinite();
  }

  /**
   * Returns the reply with the highest precedence, if there is one. A refusal shows that the
   * request was not saved only if no attempt is open.
   */
  public @Nullable R getResult() {
    return result;
  }

  private void startTurn(long nowNanos) {
    int serverIndex = serverOrder.get(turnCount++ % serverOrder.size());
    if (!canSendAttempt(serverIndex, nowNanos)
        || (usesRetryBudget && wasOverloaded && !policy.tryAcquireRetry(nowNanos))) {
      endTurn(nowNanos);
    } else {
      awaitedAttempt = new OpenAttempt(nowNanos);
      openAttemptsByServer.put(serverIndex, awaitedAttempt);
      attemptSender.accept(serverIndex);
    }
  }

  private void endTurn(long nowNanos) {
    awaitedAttempt = null;
    isBackoffDue = turnCount % serverOrder.size() == 0;
    wakeUpNanos = nowNanos;
  }

  private boolean canSendAttempt(int serverIndex, long nowNanos) {
    return !openAttemptsByServer.containsKey(serverIndex)
        && getRetryAfterNanos(serverIndex, nowNanos) == 0;
  }

  /** Returns what remains of the delay that the server has requested. */
  private long getRetryAfterNanos(int serverIndex, long nowNanos) {
    RetryAfter retryAfter = retryAftersByServer.get(serverIndex);
    return retryAfter == null
        ? 0
        : Math.max(0, retryAfter.delayNanos() - (nowNanos - retryAfter.receivedAtNanos()));
  }

  private boolean continuesWaiting(OpenAttempt attempt, long nowNanos) {
    int serverIndex = serverOrder.get((turnCount - 1) % serverOrder.size());
    if (readinessCheckSender != null) {
      if (!attempt.isChecked) {
        if (waitsUntil(attempt.progressNanos + READINESS_CHECK_DELAY.toNanos(), nowNanos)) {
          return true;
        }
        attempt.isChecked = true;
        readinessCheckSender.accept(serverIndex);
      }
    } else if (!attempt.isLate && !attempt.hasProgress) {
      if (waitsUntil(attempt.sentNanos + policy.getHedgeDelayNanos(isWrite), nowNanos)) {
        return true;
      }
      recordMiss(serverIndex, attempt, nowNanos);
      if ((isProbe && turnCount == 1) || tryAcquireHedge(nowNanos)) {
        return false;
      }
    }
    if (waitsUntil(attempt.getFailoverNanos(), nowNanos)) {
      return true;
    }
    recordMiss(serverIndex, attempt, nowNanos);
    return false;
  }

  private boolean tryAcquireHedge(long nowNanos) {
    return serverOrder.stream().anyMatch(serverIndex -> canSendAttempt(serverIndex, nowNanos))
        && policy.tryAcquireHedge(nowNanos);
  }

  /** Sets the wake-up time, and returns whether that is in the future. */
  private boolean waitsUntil(long deadlineNanos, long nowNanos) {
    wakeUpNanos = deadlineNanos;
    return nowNanos - deadlineNanos < 0;
  }

  private void recordMiss(int serverIndex, OpenAttempt attempt, long nowNanos) {
    if (!attempt.isLate) {
      attempt.isLate = true;
      policy.recordMiss(serverIndex, nowNanos);
    }
  }

  private void startBackoff(long nowNanos) {
    // Requests that were refused together must not return together.
    long jitterNanos = ThreadLocalRandom.current().nextLong(1, MAX_BACKOFF_NANOS);
    long retryAfterNanos =
        serverOrder.stream()
            .mapToLong(serverIndex -> getRetryAfterNanos(serverIndex, nowNanos))
            .min()
            .orElseThrow();
    Duration backoff =
        retryRule.findBackoff(
            Duration.ofNanos(LongMath.saturatedAdd(retryAfterNanos, jitterNanos)));
    isBackoffDue = false;
    if (backoff == null) {
      isAbandoned = true;
    } else {
      wakeUpNanos = nowNanos + NANOSECONDS.convert(backoff);
    }
  }

  private boolean awaitsOpenAttempt(long nowNanos) {
    for (OpenAttempt attempt : openAttemptsByServer.values()) {
      if (waitsUntil(attempt.getFailoverNanos(), nowNanos)) {
        return true;
      }
    }
    return false;
  }
}
