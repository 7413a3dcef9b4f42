package dev.baton.harness.load;

import com.google.common.base.Ticker;
import dev.baton.harness.client.ClientFailover;
import dev.baton.harness.client.TaskClient.Reply;
import dev.baton.harness.client.TaskClient.Request;
import dev.baton.harness.record.Component;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.HarnessLagged;
import dev.baton.harness.record.Event.RepliesCounted;
import dev.baton.harness.record.Event.WriteAttempted;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.record.LagMonitor;
import dev.baton.harness.record.ReplyCode;
import dev.baton.harness.workload.CallId;
import java.time.Duration;
import java.util.function.Consumer;

/** Sends requests as a client does: after a refusal or a timeout, again in the next region. */
final class RequestSender {
  private static final Duration BACKOFF_AFTER_ALL_REGIONS = Duration.ofMillis(500);
  private static final Duration LONG_BACKOFF = Duration.ofSeconds(3);
  private static final int MAX_LONG_BACKOFF_FACTOR = 4;

  /** One attempt and its reply. */
  record Attempt<T>(int regionIndex, Reply<T> reply) {}

  /** Sends and records the attempts of one request. */
  interface AttemptSender<T> {
    void sendAttempt(int regionIndex, Consumer<Attempt<T>> handler);
  }

  /** When a request is given up. */
  enum RetryPolicy {
    ONE_ATTEMPT,
    EACH_REGION_ONCE,
    /** A customer leaves after as many 429 replies as there are regions. */
    UNTIL_OVERLOADED,
    UNTIL_ANSWERED,
    /**
     * For the checker's reads, which accumulate during an outage and are not part of the workload.
     */
    UNTIL_ANSWERED_WITH_LONG_BACKOFF;

    boolean permitsRetry(int attemptCount, int overloadedCount, int regionCount) {
      return switch (this) {
        case ONE_ATTEMPT -> false;
        case EACH_REGION_ONCE -> attemptCount < regionCount;
        case UNTIL_OVERLOADED -> overloadedCount < regionCount;
        case UNTIL_ANSWERED, UNTIL_ANSWERED_WITH_LONG_BACKOFF -> true;
      };
    }

    /** Returns the wait after every region has been tried {@code roundCount} times. */
    Duration selectBackoff(Duration clientBackoff, int roundCount) {
      return this == UNTIL_ANSWERED_WITH_LONG_BACKOFF
          ? LONG_BACKOFF.multipliedBy(Math.min(roundCount, MAX_LONG_BACKOFF_FACTOR))
          : clientBackoff;
    }
  }

  private final GeneratorThread thread;
  private final Consumer<Event> recorder;
  private final ClientFailover failover;
  private final SdkFailover sdkFailover;
  private final boolean[] regionFailed;
  private int previousRegionIndex;
  private int openRequestCount;
  private int openAttemptCount;
  private long refusedRequestCount;
  private int recentReplyCount;
  private int recentOverloadedCount;
  private long clientLagNanos;
  private long lagRecordedNanos = System.nanoTime();
  private boolean stopped;

  RequestSender(
      GeneratorThread thread, Consumer<Event> recorder, int regionCount, ClientFailover failover) {
    this.thread = thread;
    this.failover = failover;
    this.sdkFailover =
        new SdkFailover(
            thread::schedule,
            Ticker.systemTicker(),
            regionCount,
            /* usesRetryBudget= */ failover == ClientFailover.SDK_WITH_RETRY_BUDGET);
    this.recorder = recorder;
    this.regionFailed = new boolean[regionCount];
  }

  int getOpenRequestCount() {
    return openRequestCount;
  }

  int getOpenAttemptCount() {
    return openAttemptCount;
  }

  /** Lets open attempts finish, and makes no new ones. */
  void stopSending() {
    stopped = true;
  }

  long getRefusedRequestCount() {
    return refusedRequestCount;
  }

  /** Returns for how long the attempt of the latest reply had waited for the client's threads. */
  long getClientLagNanos() {
    return clientLagNanos;
  }

  /** Records the replies since the previous call. */
  void recordReplyCounts() {
    recorder.accept(new RepliesCounted(System.nanoTime(), recentReplyCount, recentOverloadedCount));
    recentReplyCount = 0;
    recentOverloadedCount = 0;
  }

  /** Rotates over the regions whose latest reply was not a failure, if there are any. */
  int pickAvailableRegion() {
    for (int offset = 1; offset <= regionFailed.length; offset++) {
      int regionIndex = (previousRegionIndex + offset) % regionFailed.length;
      if (!regionFailed[regionIndex]) {
        previousRegionIndex = regionIndex;
        break;
      }
    }
    return previousRegionIndex;
  }

  private int getNextRegion(int regionIndex) {
    return (regionIndex + 1) % regionFailed.length;
  }

  /** Records every attempt, and passes the last one's code to {@code handler}. */
  void sendWrite(
      WriteKind kind,
      CallId step,
      Request<Void> request,
      int regionIndex,
      RetryPolicy policy,
      Consumer<ReplyCode> handler) {
    Consumer<Attempt<Void>> attemptRecorder =
        attempt ->
            recorder.accept(
                new WriteAttempted(
                    step.taskIndex(),
                    step.stepIndex(),
                    kind,
                    attempt.regionIndex(),
                    attempt.reply().sentNanos(),
                    attempt.reply().receivedNanos(),
                    attempt.reply().code()));
    sendRequest(
        request,
        /* isWrite= */ true,
        regionIndex,
        policy,
        attemptRecorder,
        last -> handler.accept(last.reply().code()));
  }

  /** Passes the last attempt to {@code handler}. */
  <T> void sendRead(
      Request<T> request, int regionIndex, RetryPolicy policy, Consumer<Attempt<T>> handler) {
    sendRequest(request, /* isWrite= */ false, regionIndex, policy, _ -> {}, handler);
  }

  /** Sends a write that is no part of its task's plan, so the checker needs no record of it. */
  void sendUnrecordedWrite(Request<Void> request, int regionIndex, RetryPolicy policy) {
    sendRequest(request, /* isWrite= */ true, regionIndex, policy, _ -> {}, _ -> {});
  }

  private void recordClientLag(long submittedNanos, long sentNanos) {
    clientLagNanos = sentNanos - submittedNanos;
    long intervalNanos = LagMonitor.INTERVAL.toNanos();
    if (sentNanos - submittedNanos > intervalNanos
        && sentNanos - lagRecordedNanos > intervalNanos) {
      lagRecordedNanos = sentNanos;
      recorder.accept(new HarnessLagged(sentNanos, Component.CLIENTS, sentNanos - submittedNanos));
    }
  }

  private <T> void sendRequest(
      Request<T> request,
      boolean isWrite,
      int regionIndex,
      RetryPolicy policy,
      Consumer<Attempt<T>> attemptHandler,
      Consumer<Attempt<T>> lastAttemptHandler) {
    openRequestCount++;
    AttemptSender<T> attempts =
        (attemptRegionIndex, handler) ->
            sendAttempt(request, attemptRegionIndex, attemptHandler.andThen(handler));
    Consumer<Attempt<T>> completion =
        attempt -> {
          openRequestCount--;
          lastAttemptHandler.accept(attempt);
        };
    if (failover != ClientFailover.NEXT_REGION && policy != RetryPolicy.ONE_ATTEMPT) {
      sdkFailover.sendRequest(attempts, isWrite, regionIndex, policy, completion);
    } else {
      new NextRegionRequest<>(attempts, policy, completion).sendAttempt(regionIndex);
    }
  }

  private <T> void sendAttempt(Request<T> request, int regionIndex, Consumer<Attempt<T>> handler) {
    if (stopped) {
      return;
    }
    openAttemptCount++;
    long submittedNanos = System.nanoTime();
    request.send(
        regionIndex,
        reply ->
            thread.execute(
                () -> {
                  recordClientLag(submittedNanos, reply.sentNanos());
                  openAttemptCount--;
                  ReplyCode code = reply.code();
                  regionFailed[regionIndex] = code.isRetryable() && code != ReplyCode.OVERLOADED;
                  recentReplyCount++;
                  recentOverloadedCount += code == ReplyCode.OVERLOADED ? 1 : 0;
                  refusedRequestCount += code.isRefusal() ? 1 : 0;
                  handler.accept(new Attempt<>(regionIndex, reply));
                }));
  }

  /** A request under {@link ClientFailover#NEXT_REGION}, which has one open attempt at a time. */
  private final class NextRegionRequest<T> {
    private final AttemptSender<T> attempts;
    private final RetryPolicy policy;
    private final Consumer<Attempt<T>> completion;
    private int attemptCount;
    private int overloadedCount;

    NextRegionRequest(
        AttemptSender<T> attempts, RetryPolicy policy, Consumer<Attempt<T>> completion) {
      this.attempts = attempts;
      this.policy = policy;
      this.completion = completion;
    }

    void sendAttempt(int regionIndex) {
      attemptCount++;
      attempts.sendAttempt(regionIndex, this::handleAttempt);
    }

    private void handleAttempt(Attempt<T> attempt) {
      ReplyCode code = attempt.reply().code();
      overloadedCount += code == ReplyCode.OVERLOADED ? 1 : 0;
      int nextRegionIndex = getNextRegion(attempt.regionIndex());
      if (!code.isRetryable()
          || !policy.permitsRetry(attemptCount, overloadedCount, regionFailed.length)) {
        completion.accept(attempt);
      } else if (attemptCount % regionFailed.length == 0) {
        thread.schedule(
            policy.selectBackoff(BACKOFF_AFTER_ALL_REGIONS, attemptCount / regionFailed.length),
            () -> sendAttempt(nextRegionIndex));
      } else {
        sendAttempt(nextRegionIndex);
      }
    }
  }
}
