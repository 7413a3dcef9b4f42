package dev.baton.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.baton.harness.client.TaskClient.Reply;
import dev.baton.harness.load.RequestSender.Attempt;
import dev.baton.harness.load.RequestSender.RetryPolicy;
import dev.baton.harness.record.ReplyCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SdkFailoverTest {
  private record Timer(long dueMillis, Runnable action) {}

  private record SentAttempt(int regionIndex, Consumer<Attempt<Void>> handler) {
    void sendReply(ReplyCode code) {
      handler.accept(new Attempt<>(regionIndex, new Reply<>(code, 0, 0, null)));
    }
  }

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueMillis));
  private final List<SentAttempt> attempts = new ArrayList<>();
  private final List<ReplyCode> results = new ArrayList<>();
  private long nowMillis;
  private SdkFailover failover = createFailover(/* usesRetryBudget= */ false);

  private SdkFailover createFailover(boolean usesRetryBudget) {
    return new SdkFailover(
        (delay, action) ->
            timers.add(new Timer(nowMillis + delay.plusNanos(999_999).toMillis(), action)),
        new Ticker() {
          @Override
          public long read() {
            return Duration.ofMillis(nowMillis).toNanos();
          }
        },
        3,
        usesRetryBudget);
  }

  @Test
  void keepsSlowAttemptOpenAndAcceptsFirstDefiniteReply() {
    sendRequest(0, RetryPolicy.UNTIL_ANSWERED);
    advanceTo(999);
    assertThat(attempts).hasSize(1);

    advanceTo(19_000);
    attempts.get(0).sendReply(ReplyCode.CREATED);
    attempts.get(1).sendReply(ReplyCode.OK);

    assertThat(attempts).map(SentAttempt::regionIndex).containsExactly(0, 1, 2);
    assertThat(results).containsExactly(ReplyCode.CREATED);
  }

  @Test
  void avoidsFailedHomeRegionExceptForOneRequestInTenSeconds() {
    sendRequest(0, RetryPolicy.UNTIL_ANSWERED);
    attempts.getLast().sendReply(ReplyCode.NO_QUORUM);
    attempts.getLast().sendReply(ReplyCode.OK);
    attempts.clear();

    advanceTo(9_999);
    sendRequest(0, RetryPolicy.UNTIL_ANSWERED);
    advanceTo(10_000);
    sendRequest(0, RetryPolicy.UNTIL_ANSWERED);
    sendRequest(0, RetryPolicy.UNTIL_ANSWERED);
    sendRequest(2, RetryPolicy.UNTIL_ANSWERED);
    attempts.get(1).sendReply(ReplyCode.OK);
    sendRequest(0, RetryPolicy.UNTIL_ANSWERED);

    assertThat(attempts).map(SentAttempt::regionIndex).containsExactly(1, 0, 1, 2, 0);
  }

  @Test
  void abandonsRequestOnlyAfterItsOpenAttemptsHaveEnded() {
    sendRequest(0, RetryPolicy.EACH_REGION_ONCE);
    advanceTo(1_000);
    attempts.get(1).sendReply(ReplyCode.NO_QUORUM);
    attempts.get(2).sendReply(ReplyCode.NO_QUORUM);
    advanceTo(20_000);
    assertThat(results).isEmpty();

    attempts.get(0).sendReply(ReplyCode.NO_REPLY);

    assertThat(attempts).hasSize(3);
    assertThat(results).containsExactly(ReplyCode.NO_REPLY);
  }

  @ParameterizedTest
  @CsvSource({"false, 3000", "true, 1200"})
  void repeatsRefusedRequestsWithinRetryBudget(boolean usesRetryBudget, int expectedAttemptCount) {
    failover = createFailover(usesRetryBudget);
    for (int requestCount = 0, replyCount = 0; requestCount < 1_000; requestCount++) {
      sendRequest(0, RetryPolicy.EACH_REGION_ONCE);
      while (replyCount < attempts.size()) {
        attempts.get(replyCount++).sendReply(ReplyCode.OVERLOADED);
      }
    }

    assertThat(attempts).hasSizeBetween(expectedAttemptCount - 2, expectedAttemptCount);
    assertThat(results).hasSize(1_000).containsOnly(ReplyCode.OVERLOADED);
  }

  private void sendRequest(int homeRegionIndex, RetryPolicy policy) {
    failover.<Void>sendRequest(
        (regionIndex, handler) -> attempts.add(new SentAttempt(regionIndex, handler)),
        /* isWrite= */ true,
        homeRegionIndex,
        policy,
        attempt -> results.add(attempt.reply().code()));
  }

  private void advanceTo(long timeMillis) {
    while (!timers.isEmpty() && timers.peek().dueMillis() <= timeMillis) {
      Timer timer = timers.remove();
      nowMillis = timer.dueMillis();
      timer.action().run();
    }
    nowMillis = timeMillis;
  }
}
