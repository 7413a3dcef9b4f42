package dev.baton.sdk.failover;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** Runs one client against three simulated servers, whose normal latency is 50 to 150 ms. */
class FailoverRequestTest {
  private record Timer(long dueNanos, Runnable action) {}

  private record Reply(ReplyKind kind, long latencyMillis) {}

  private static final Reply NO_REPLY = new Reply(ReplyKind.UNKNOWN, 20_000);

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
  private final Random random = new Random(1);
  private final FailoverPolicy policy = new FailoverPolicy(3, 0);
  private final List<Reply> results = new ArrayList<>();
  private final int[] attemptCounts = new int[3];
  private IntFunction<Reply> servers = index -> createNormalReply();
  private long nowNanos;

  @Test
  void sendsNoHedgeAtNormalLatency() {
    sendRequests(1_000, 30);

    assertThat(attemptCounts).containsExactly(30_000, 0, 0);
  }

  @Test
  void answersEveryRequestWithinOneSecondWhenNearestServerDies() {
    sendRequests(1_000, 30);
    servers = index -> index == 0 ? NO_REPLY : createNormalReply();

    sendRequests(1_000, 30);

    assertThat(getMaxLatencyMillis()).isLessThan(1_000);
    assertThat(attemptCounts[0]).isLessThan(1_000);
  }

  @Test
  void hedgesForClientWithFewRequests() {
    sendRequests(1, 5);
    servers = index -> index == 0 ? NO_REPLY : createNormalReply();

    sendRequests(1, 60);

    assertThat(getMaxLatencyMillis()).isLessThan(1_000);
  }

  @Test
  void leavesSlowServerAndReturnsOnceItHasRecovered() {
    sendRequests(1_000, 30);
    servers = index -> index == 0 ? new Reply(ReplyKind.SUCCESS, 700) : createNormalReply();
    sendRequests(1_000, 30);
    assertThat(attemptCounts[0]).isLessThan(1_000);

    servers = index -> createNormalReply();
    sendRequests(1_000, 11);
    sendRequests(1_000, 5);
    assertThat(attemptCounts).containsExactly(5_000, 0, 0);
  }

  @Test
  void staysAtNearestServerWhileOnlySomeShardsAreSlow() {
    sendRequests(1_000, 30);
    servers =
        index -> random.nextInt(3) == 0 ? new Reply(ReplyKind.SUCCESS, 900) : createNormalReply();

    sendRequests(1_000, 10);

    assertThat(attemptCounts[0]).isEqualTo(10_000);
  }

  @Test
  void addsFivePercentAtMostWhenEveryServerIsSlow() {
    servers = index -> new Reply(ReplyKind.SUCCESS, 10);
    sendRequests(1, 1);
    servers = index -> new Reply(ReplyKind.SUCCESS, 500 + random.nextInt(1_500));

    sendRequests(1_000, 30);

    // The reserve, and a probe of two servers every 10 s.
    assertThat(getAttemptCount()).isBetween(30_100, 31_500 + 3 + 6);
  }

  @Test
  void sendsNoHedgeAfterOverloadRefusal() {
    sendRequests(1_000, 30);
    servers = index -> new Reply(ReplyKind.OVERLOADED, 1);
    new Request().advance();
    runUntil(nowNanos + MILLISECONDS.toNanos(10));
    servers = index -> new Reply(ReplyKind.SUCCESS, 2_000);

    sendRequests(1, 1);

    assertThat(getAttemptCount()).isEqualTo(1);
  }

  @Test
  void addsAnEighthAtMostWhenEveryServerIsOverloaded() {
    servers = index -> new Reply(ReplyKind.OVERLOADED, 1);

    sendRequests(1_000, 30);

    assertThat(getAttemptCount()).isBetween(33_000, 33_750);
  }

  @Test
  void repeatsEveryRequestThatOnlyTheNearestServerRefuses() {
    servers = index -> index == 0 ? new Reply(ReplyKind.OVERLOADED, 1) : createNormalReply();

    sendRequests(500, 30);

    assertThat(results).allMatch(result -> result.kind() == ReplyKind.SUCCESS);
  }

  @Test
  void reportsUnknownOutcomeWhenHedgesAreRefused() {
    servers =
        index ->
            index == 0 ? new Reply(ReplyKind.UNKNOWN, 1_800) : new Reply(ReplyKind.NO_QUORUM, 10);

    sendRequests(1, 1);

    assertThat(results).containsExactly(new Reply(ReplyKind.UNKNOWN, 1_800));
  }

  @Test
  void prefersSuccessOfFirstAttemptToRejectionOfItsHedge() {
    servers =
        index ->
            index == 0 ? new Reply(ReplyKind.SUCCESS, 1_500) : new Reply(ReplyKind.REJECTION, 10);

    sendRequests(1, 1);

    assertThat(results).containsExactly(new Reply(ReplyKind.SUCCESS, 1_500));
  }

  @Test
  void reportsRejectionOfHedgeAfterFailoverDelay() {
    servers = index -> index == 0 ? NO_REPLY : new Reply(ReplyKind.REJECTION, 10);

    sendRequests(1, 1);

    assertThat(results).containsExactly(new Reply(ReplyKind.REJECTION, 2_500));
  }

  @Test
  void sendsNoHedgeWhileAReplyBodyIsArriving() {
    servers = index -> new Reply(ReplyKind.SUCCESS, 2_000);
    var request = new Request();
    timers.add(
        new Timer(MILLISECONDS.toNanos(100), () -> request.failover.recordProgress(0, nowNanos)));

    request.runToEnd();

    assertThat(attemptCounts).containsExactly(1, 0, 0);
  }

  @Test
  void staysAtReadyServerForAWholeLargeUpload() {
    servers = index -> new Reply(ReplyKind.SUCCESS, 19_900);

    sendLargeUpload(index -> true);

    assertThat(attemptCounts).containsExactly(1, 0, 0);
    assertThat(results).containsExactly(new Reply(ReplyKind.SUCCESS, 19_900));
  }

  @Test
  void sendsLargeUploadToNextServerAfterFailoverDelayInsteadOfHedging() {
    servers = index -> index == 0 ? NO_REPLY : new Reply(ReplyKind.SUCCESS, 100);

    sendLargeUpload(index -> false);
    sendLargeUpload(index -> false);

    assertThat(results)
        .containsExactly(new Reply(ReplyKind.SUCCESS, 2_600), new Reply(ReplyKind.SUCCESS, 100));
  }

  @Test
  void leavesServerThatBecomesUnreadyDuringLargeUpload() {
    servers = index -> index == 0 ? NO_REPLY : new Reply(ReplyKind.SUCCESS, 100);

    // The last check that passes is answered at 9.6 s.
    sendLargeUpload(index -> nowNanos < MILLISECONDS.toNanos(10_000));

    assertThat(results).containsExactly(new Reply(ReplyKind.SUCCESS, 12_200));
  }

  @Test
  void sendsNoHedgeToServerThatHasRequestedADelay() {
    servers = index -> new Reply(ReplyKind.SUCCESS, 2_000);
    var request = new Request();
    request.failover.deferRetry(1, Duration.ofMinutes(1), nowNanos);

    request.runToEnd();

    assertThat(attemptCounts).containsExactly(1, 0, 1);
  }

  /** A ready server answers each readiness check after 1.4 s, as over a busy uplink. */
  private void sendLargeUpload(IntPredicate isReady) {
    var request = new Request();
    request.failover.markLargeUpload(
        serverIndex -> {
          Runnable delivery =
              () -> {
                if (isReady.test(serverIndex)) {
                  request.failover.recordProgress(serverIndex, nowNanos);
                  request.advance();
                }
              };
          timers.add(new Timer(nowNanos + MILLISECONDS.toNanos(1_400), delivery));
        });
    request.runToEnd();
  }

  private Reply createNormalReply() {
    return new Reply(ReplyKind.SUCCESS, 50 + random.nextInt(100));
  }

  private int getAttemptCount() {
    return attemptCounts[0] + attemptCounts[1] + attemptCounts[2];
  }

  private long getMaxLatencyMillis() {
    return results.stream().mapToLong(Reply::latencyMillis).max().orElseThrow();
  }

  /** Resets the counts, and runs until these requests have ended. */
  private void sendRequests(int ratePerSecond, int seconds) {
    results.clear();
    Arrays.fill(attemptCounts, 0);
    for (int count = 0; count < ratePerSecond * seconds; count++) {
      new Request().advance();
      runUntil(nowNanos + MILLISECONDS.toNanos(1_000 / ratePerSecond));
    }
    while (results.size() < ratePerSecond * seconds) {
      runUntil(timers.element().dueNanos());
    }
  }

  private void runUntil(long endNanos) {
    while (!timers.isEmpty() && timers.element().dueNanos() <= endNanos) {
      Timer timer = timers.remove();
      nowNanos = timer.dueNanos();
      timer.action().run();
    }
    nowNanos = endNanos;
  }

  /** A write that tries each server once. */
  private final class Request {
    private final long startNanos = nowNanos;
    private final FailoverRequest<ReplyKind> failover =
        new FailoverRequest<>(policy, true, backoff -> null, this::sendAttempt, nowNanos);
    private boolean hasEnded;

    Request() {
      failover.enableRetryBudget();
    }

    void runToEnd() {
      advance();
      while (!hasEnded) {
        runUntil(timers.element().dueNanos());
      }
    }

    void advance() {
      if (hasEnded) {
        return;
      }
      if (failover.advance(nowNanos)) {
        timers.add(new Timer(failover.getWakeUpNanos(), this::advance));
      } else {
        hasEnded = true;
        results.add(new Reply(failover.getResult(), NANOSECONDS.toMillis(nowNanos - startNanos)));
      }
    }

    private void sendAttempt(int serverIndex) {
      attemptCounts[serverIndex]++;
      Reply reply = servers.apply(serverIndex);
      Runnable delivery =
          () -> {
            if (!hasEnded) {
              failover.recordReply(serverIndex, reply.kind(), reply.kind(), nowNanos);
              advance();
            }
          };
      timers.add(new Timer(nowNanos + MILLISECONDS.toNanos(reply.latencyMillis()), delivery));
    }
  }
}
