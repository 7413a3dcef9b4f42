package dev.baton.harness.load;

import dev.baton.harness.client.TaskClient.Reply;
import dev.baton.harness.client.TaskClient.Request;
import dev.baton.harness.record.Component;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.HarnessLagged;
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

  /** One attempt and its reply. */
  record Attempt<T>(int regionIndex, Reply<T> reply) {}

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
    UNTIL_ANSWERED_WITH_LONG_BACKOFF
  }

  private final GeneratorThread thread;
  private final Consumer<Event> recorder;
  private final boolean[] regionFailed;
  private int previousRegionIndex;
  private int openRequestCount;
  private int openAttemptCount;
  private long refusedRequestCount;
  private long lagRecordedNanos = System.nanoTime();
  private boolean stopped;

  RequestSender(GeneratorThread thread, Consumer<Event> recorder, int regionCount) {
    this.thread = thread;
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
    new OpenRequest<>(request, policy, attemptRecorder, last -> handler.accept(last.reply().code()))
        .sendAttempt(regionIndex);
  }

  /** Passes the last attempt to {@code handler}. */
  <T> void sendRead(
      Request<T> request, int regionIndex, RetryPolicy policy, Consumer<Attempt<T>> handler) {
    new OpenRequest<>(request, policy, _ -> {}, handler).sendAttempt(regionIndex);
  }

  private void recordClientLag(long submittedNanos, long sentNanos) {
    long intervalNanos = LagMonitor.INTERVAL.toNanos();
    if (sentNanos - submittedNanos > intervalNanos
        && sentNanos - lagRecordedNanos > intervalNanos) {
      lagRecordedNanos = sentNanos;
      recorder.accept(new HarnessLagged(sentNanos, Component.CLIENTS, sentNanos - submittedNanos));
    }
  }

  private final class OpenRequest<T> {
    private final Request<T> request;
    private final RetryPolicy policy;
    private final Consumer<Attempt<T>> attemptHandler;
    private final Consumer<Attempt<T>> lastAttemptHandler;
    private int attemptCount;
    private int overloadedCount;

    OpenRequest(
        Request<T> request,
        RetryPolicy policy,
        Consumer<Attempt<T>> attemptHandler,
        Consumer<Attempt<T>> lastAttemptHandler) {
      this.request = request;
      this.policy = policy;
      this.attemptHandler = attemptHandler;
      this.lastAttemptHandler = lastAttemptHandler;
      openRequestCount++;
    }

    void sendAttempt(int regionIndex) {
      if (stopped) {
        return;
      }
      attemptCount++;
      openAttemptCount++;
      long submittedNanos = System.nanoTime();
      request.send(
          regionIndex,
          reply ->
              thread.execute(
                  () -> {
                    recordClientLag(submittedNanos, reply.sentNanos());
                    handleAttempt(new Attempt<>(regionIndex, reply));
                  }));
    }

    private void handleAttempt(Attempt<T> attempt) {
      openAttemptCount--;
      ReplyCode code = attempt.reply().code();
      attemptHandler.accept(attempt);
      regionFailed[attempt.regionIndex()] = code.isRetryable() && code != ReplyCode.OVERLOADED;
      overloadedCount += code == ReplyCode.OVERLOADED ? 1 : 0;
      refusedRequestCount += code.isRefusal() ? 1 : 0;
      int nextRegionIndex = getNextRegion(attempt.regionIndex());
      if (!code.isRetryable() || !permitsRetry()) {
        openRequestCount--;
        lastAttemptHandler.accept(attempt);
      } else if (attemptCount % regionFailed.length == 0) {
        Duration backoff =
            policy == RetryPolicy.UNTIL_ANSWERED_WITH_LONG_BACKOFF
                ? LONG_BACKOFF
                : BACKOFF_AFTER_ALL_REGIONS;
        thread.schedule(backoff, () -> sendAttempt(nextRegionIndex));
      } else {
        sendAttempt(nextRegionIndex);
      }
    }

    private boolean permitsRetry() {
      return switch (policy) {
        case ONE_ATTEMPT -> false;
        case EACH_REGION_ONCE -> attemptCount < regionFailed.length;
        case UNTIL_OVERLOADED -> overloadedCount < regionFailed.length;
        case UNTIL_ANSWERED, UNTIL_ANSWERED_WITH_LONG_BACKOFF -> true;
      };
    }
  }
}
