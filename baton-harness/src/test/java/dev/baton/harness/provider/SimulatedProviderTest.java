package dev.baton.harness.provider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.baton.harness.provider.SimulatedProvider.CallResult;
import dev.baton.harness.record.Event.Disposition;
import dev.baton.harness.record.Event.QueryAnswer;
import dev.baton.harness.workload.CallId;
import dev.baton.harness.workload.ProviderSettings;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatedProviderTest {
  private static final long SECOND = 1_000_000_000;
  private static final long KEY = 42;
  private static final List<ProviderSettings> SETTINGS = ProviderSettings.createZimloProviders();

  private final SplittableRandom random = new SplittableRandom(1);
  private SimulatedProvider provider = new SimulatedProvider(SETTINGS.getFirst());

  @Test
  void concurrentResendGetsFirstResultWhenItCompletes() {
    CallResult first = sendCall(KEY, 0);

    assertThat(sendCall(KEY, 1))
        .isEqualTo(
            new CallResult(
                Disposition.DEDUPLICATED,
                first.statusCode(),
                first.receipt(),
                first.replyNanos(),
                false));
  }

  @Test
  void appliesKeyAgainAfterRetention() {
    long expiryNanos = sendCall(KEY, 0).replyNanos() + SETTINGS.getFirst().keyRetention().toNanos();

    assertThat(sendCall(KEY, expiryNanos).disposition()).isEqualTo(Disposition.DEDUPLICATED);
    assertThat(sendCall(KEY, expiryNanos + 1).disposition()).isEqualTo(Disposition.APPLIED);
  }

  @Test
  void appliesEveryResendWithoutDeduplication() {
    provider = new SimulatedProvider(SETTINGS.getLast());
    sendCall(KEY, 0);

    assertThat(sendCall(KEY, 1).disposition()).isEqualTo(Disposition.APPLIED);
  }

  @Test
  void statusQueryFollowsCall() {
    assertThat(provider.handleStatusQuery(KEY, 0).answer()).isEqualTo(QueryAnswer.NOT_FOUND);
    long replyNanos = sendCall(KEY, 0).replyNanos();

    assertThat(provider.handleStatusQuery(KEY, replyNanos - 1).answer())
        .isEqualTo(QueryAnswer.IN_PROGRESS);
    assertThat(provider.handleStatusQuery(KEY, replyNanos).answer())
        .isEqualTo(QueryAnswer.COMPLETED);
  }

  @Test
  void capsStatusQueriesInAnySecond() {
    for (int count = 0; count < 500; count++) {
      assertThat(provider.handleStatusQuery(KEY, SECOND / 2).answer())
          .isEqualTo(QueryAnswer.NOT_FOUND);
    }

    assertThat(provider.handleStatusQuery(KEY, SECOND + 1).answer())
        .isEqualTo(QueryAnswer.OVER_CAP);
    assertThat(provider.handleStatusQuery(KEY, 3 * SECOND / 2).answer())
        .isEqualTo(QueryAnswer.NOT_FOUND);
  }

  @Test
  void neverAppliesKeyThatInquiryDidNotFind() {
    assertThat(provider.handleInquiry(KEY, 0).answer()).isEqualTo(QueryAnswer.NOT_FOUND);

    assertThat(sendCall(KEY, SECOND).disposition()).isEqualTo(Disposition.REJECTED);
  }

  @Test
  void drawsConfiguredLatencyAndFailures() {
    List<CallResult> results =
        IntStream.range(0, 200_000).mapToObj(key -> sendCall(key, 0)).toList();

    var latencies = results.stream().mapToLong(CallResult::replyNanos).summaryStatistics();
    assertThat(latencies.getAverage()).isCloseTo(1e9, withinPercentage(2));
    assertThat(latencies.getMax()).isBetween(10 * SECOND, 20 * SECOND);
    assertThat(results.stream().filter(result -> result.statusCode() == 402).count())
        .isCloseTo(6000, withinPercentage(5));
    assertThat(results.stream().filter(result -> result.statusCode() == 503).count())
        .isCloseTo(1000, withinPercentage(10));
    assertThat(results.stream().filter(CallResult::replyLost).count())
        .isCloseTo(200, withinPercentage(25));
  }

  private CallResult sendCall(long keyHash, long nowNanos) {
    return provider.handleCall(new CallId(1, 2), keyHash, nowNanos, random);
  }
}
