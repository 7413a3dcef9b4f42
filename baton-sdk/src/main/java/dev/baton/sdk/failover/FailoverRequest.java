package dev.baton.sdk.failover;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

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
  static final long FAILOVER_DELAY_NANOS = MILLISECONDS.toNanos(2_500);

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

    OpenAttempt(long sentNanos) {
      this.sentNanos = sentNanos;
      progressNanos = sentNanos;
    }

    long getFailoverNanos() {
      return progressNanos + FAILOVER_DELAY_NANOS;
    }
  }

  private final FailoverPolicy policy;
  private final boolean isWrite;
  private final RetryRule retryRule;
  private final IntConsumer attemptSender;
  private final List<Integer> serverOrder;
  private final boolean isProbe;
  private final Map<Integer, OpenAttempt> openAttemptsByServer = new HashMap<>();
  private int turnCount;
  private @Nullable OpenAttempt awaitedAttempt;
  private boolean isBackoffDue;
  private long minBackoffNanos;
  private long wakeUpNanos;
  private boolean isAbandoned;
  private @Nullable ReplyKind resultKind;
  private @Nullable R result;

  /** {@code attemptSender} receives a server's index, and must not call this object. */
  public FailoverRequest(
      FailoverPolicy policy,
      boolean isWrite,
      RetryRule retryRule,
      IntConsumer attemptSender,
      long nowNanos) {
    this.policy = policy;
    this.isWrite = isWrite;
    this.retryRule = retryRule;
    this.attemptSender = attemptSender;
    FailoverPolicy.ServerOrder order = policy.orderServers(nowNanos);
    serverOrder = order.serverIndexes();
    isProbe = order.isProbe();
    wakeUpNanos = nowNanos;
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
      for (int earlierIndex : serverOrder.subList(0, serverOrder.indexOf(serverIndex))) {
        policy.recordLostRace(earlierIndex, nowNanos);
      }
    }
    if (kind == ReplyKind.OVERLOADED) {
      policy.recordOverload(nowNanos);
      deferRetry(Duration.ofNanos(FailoverPolicy.OVERLOAD_BACKOFF_NANOS));
    }
    if (resultKind == null || kind.takesPrecedenceOver(resultKind)) {
      resultKind = kind;
      result = reply;
    }
  }

  /** Applies a reply's Retry-After header to the next round. */
  public void deferRetry(Duration retryAfter) {
    minBackoffNanos = Math.max(minBackoffNanos, NANOSECONDS.convert(retryAfter));
  }

  /** Records that a reply's body is arriving, with which a second download would compete. */
  public void recordProgress(int serverIndex, long nowNanos) {
    OpenAttempt attempt = openAttemptsByServer.get(serverIndex);
    if (attempt != null && nowNanos - attempt.sentNanos < ATTEMPT_TIMEOUT.toNanos()) {
      attempt.hasProgress = true;
      attempt.progressNanos = nowNanos;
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
    if (openAttemptsByServer.containsKey(serverIndex)) {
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

  private boolean continuesWaiting(OpenAttempt attempt, long nowNanos) {
    if (!attempt.isLate && !attempt.hasProgress) {
      wakeUpNanos = attempt.sentNanos + policy.getHedgeDelayNanos(isWrite);
      if (nowNanos - wakeUpNanos < 0) {
        return true;
      }
      recordMiss(serverOrder.get((turnCount - 1) % serverOrder.size()), attempt, nowNanos);
      if ((isProbe && turnCount == 1)
          || (openAttemptsByServer.size() < serverOrder.size()
              && policy.tryAcquireHedge(nowNanos))) {
        return false;
      }
    }
    wakeUpNanos = attempt.getFailoverNanos();
    return nowNanos - wakeUpNanos < 0;
  }

  private void recordMiss(int serverIndex, OpenAttempt attempt, long nowNanos) {
    if (!attempt.isLate) {
      attempt.isLate = true;
      policy.recordMiss(serverIndex, nowNanos);
    }
  }

  private void startBackoff(long nowNanos) {
    long jitterNanos = ThreadLocalRandom.current().nextLong(1, MAX_BACKOFF_NANOS);
    Duration backoff =
        retryRule.findBackoff(Duration.ofNanos(Math.max(minBackoffNanos, jitterNanos)));
    isBackoffDue = false;
    if (backoff == null) {
      isAbandoned = true;
    } else {
      wakeUpNanos = nowNanos + backoff.toNanos();
    }
  }

  private boolean awaitsOpenAttempt(long nowNanos) {
    for (OpenAttempt attempt : openAttemptsByServer.values()) {
      if (nowNanos - attempt.getFailoverNanos() < 0) {
        wakeUpNanos = attempt.getFailoverNanos();
        return true;
      }
    }
    return false;
  }
}
