package dev.baton.harness.load;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import dev.baton.harness.load.RequestSender.Attempt;
import dev.baton.harness.load.RequestSender.AttemptSender;
import dev.baton.harness.load.RequestSender.RetryPolicy;
import dev.baton.harness.record.ReplyCode;
import dev.baton.sdk.failover.FailoverPolicy;
import dev.baton.sdk.failover.FailoverRequest;
import dev.baton.sdk.failover.ReplyKind;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the SDK's {@link FailoverRequest} without a thread for each request, for one client in each
 * region. The checker needs every attempt's reply, so none is cancelled.
 */
final class SdkFailover {
  private final BiConsumer<Duration, Runnable> scheduler;
  private final Ticker ticker;
  private final int regionCount;
  private final boolean usesRetryBudget;

  /** By the client's home region, which is its server of index 0. */
  private final List<FailoverPolicy> policies;

  SdkFailover(
      BiConsumer<Duration, Runnable> scheduler,
      Ticker ticker,
      int regionCount,
      boolean usesRetryBudget) {
    this.usesRetryBudget = usesRetryBudget;
    this.scheduler = scheduler;
    this.ticker = ticker;
    this.regionCount = regionCount;
    policies =
        Stream.generate(() -> new FailoverPolicy(regionCount, ticker.read()))
            .limit(regionCount)
            .toList();
  }

  /** Passes the definite reply to {@code completion}, or else the failure that says the most. */
  <T> void sendRequest(
      AttemptSender<T> attempts,
      boolean isWrite,
      int homeRegionIndex,
      RetryPolicy policy,
      Consumer<Attempt<T>> completion) {
    new OpenRequest<>(attempts, isWrite, homeRegionIndex, policy, completion).advance();
  }

  private static ReplyKind classifyReply(ReplyCode code) {
    return switch (code) {
      case CREATED, OK -> ReplyKind.SUCCESS;
      case NOT_FOUND, CONFLICT, CALL_IN_FLIGHT -> ReplyKind.REJECTION;
      case NO_QUORUM -> ReplyKind.NO_QUORUM;
      case OVERLOADED -> ReplyKind.OVERLOADED;
      case COMMIT_UNKNOWN, NO_REPLY, UNEXPECTED -> ReplyKind.UNKNOWN;
    };
  }

  private final class OpenRequest<T> {
    private final AttemptSender<T> attempts;
    private final int homeRegionIndex;
    private final RetryPolicy policy;
    private final Consumer<Attempt<T>> completion;
    private final FailoverRequest<Attempt<T>> request;
    private int roundCount;
    private int overloadedCount;
    private int timerCount;
    private boolean isComplete;

    OpenRequest(
        AttemptSender<T> attempts,
        boolean isWrite,
        int homeRegionIndex,
        RetryPolicy policy,
        Consumer<Attempt<T>> completion) {
      this.attempts = attempts;
      this.homeRegionIndex = homeRegionIndex;
      this.policy = policy;
      this.completion = completion;
      request =
          new FailoverRequest<>(
              policies.get(homeRegionIndex),
              isWrite,
              this::findBackoff,
              this::sendAttempt,
              ticker.read());
      if (usesRetryBudget) {
        request.enableRetryBudget();
      }
    }

    void advance() {
      long nowNanos = ticker.read();
      int timerNumber = ++timerCount;
      if (request.advance(nowNanos)) {
        scheduler.accept(
            Duration.ofNanos(request.getWakeUpNanos() - nowNanos),
            () -> {
              if (timerNumber == timerCount) {
                advance();
              }
            });
      } else if (request.hasDefiniteReply() || !request.hasOpenAttempt()) {
        isComplete = true;
        completion.accept(requireNonNull(request.getResult()));
      }
    }

    private @Nullable Duration findBackoff(Duration minBackoff) {
      return policy.permitsRetry(++roundCount * regionCount, overloadedCount, regionCount)
          ? policy.selectBackoff(minBackoff, roundCount)
          : null;
    }

    private void sendAttempt(int serverIndex) {
      attempts.sendAttempt(
          (homeRegionIndex + serverIndex) % regionCount,
          attempt -> handleAttempt(serverIndex, attempt));
    }

    private void handleAttempt(int serverIndex, Attempt<T> attempt) {
      if (!isComplete) {
        ReplyCode code = attempt.reply().code();
        overloadedCount += code == ReplyCode.OVERLOADED ? 1 : 0;
        request.recordReply(serverIndex, classifyReply(code), attempt, ticker.read());
        advance();
      }
    }
  }
}
