package dev.baton.gateway.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CircuitBreakerTest {
  private record Completion(long atNanos, long startedAtNanos, boolean succeeded) {}

  private final AtomicLong nowNanos = new AtomicLong();
  private final CircuitBreaker breaker = new CircuitBreaker(nowNanos::get);
  private final Random random = new Random(1);
  private final Queue<Completion> completions =
      new PriorityQueue<>(Comparator.comparingLong(Completion::atNanos));

  @Test
  void admitsEverythingAtOrdinaryFailureRateThroughBursts() {
    assertThat(offerLoad(300, 100, 0.006)).isEqualTo(30_000);
    assertThat(offerLoad(5, 10_000, 0.006)).isEqualTo(50_000);
    assertThat(offerLoad(8, 10_000, 0.006)).isEqualTo(80_000);
  }

  @Test
  void admitsOnlyProbesDuringOutageAndRecovers() {
    offerLoad(5, 5_000, 0);
    offerLoad(5, 5_000, 1);

    assertThat(offerLoad(5, 10_000, 1)).isBetween(100, 300);

    offerLoad(5, 3_000, 0);
    assertThat(offerLoad(5, 1_000, 0)).isEqualTo(5_000);
  }

  @Test
  void closesAfterPeriodWithoutRequests() {
    offerLoad(5, 5_000, 1);
    assertThat(breaker.isOpen()).isTrue();

    nowNanos.addAndGet(SECONDS.toNanos(5));

    assertThat(offerLoad(5, 100, 0)).isEqualTo(500);
  }

  @Test
  void ignoresTimeoutsOfRequestsOlderThanLatestSuccess() {
    long startedAtNanos = breaker.recordStart();
    nowNanos.addAndGet(SECONDS.toNanos(30));
    breaker.recordSuccess(breaker.recordStart());

    for (int index = 0; index < 1_000; index++) {
      breaker.recordFailure(startedAtNanos);
    }

    assertThat(breaker.isOpen()).isFalse();
  }

  @Test
  void suspendsForAtMostOneMinute() {
    breaker.suspendRequests(Duration.ofHours(1));

    nowNanos.addAndGet(SECONDS.toNanos(59));
    assertThat(breaker.tryAdmitRequest()).isFalse();
    nowNanos.addAndGet(SECONDS.toNanos(1));
    assertThat(breaker.tryAdmitRequest()).isTrue();
  }

  /**
   * Returns the admitted count. Failures take 1 ms, and successes a log-normal time with mean 1 s.
   */
  private int offerLoad(int requestsPerMilli, int durationMillis, double failureProbability) {
    int admittedCount = 0;
    for (int millis = 0; millis < durationMillis; millis++) {
      nowNanos.addAndGet(MILLISECONDS.toNanos(1));
      while (!completions.isEmpty() && completions.peek().atNanos() <= nowNanos.get()) {
        Completion completion = completions.remove();
        if (completion.succeeded()) {
          breaker.recordSuccess(completion.startedAtNanos());
        } else {
          breaker.recordFailure(completion.startedAtNanos());
        }
      }
      for (int index = 0; index < requestsPerMilli && breaker.tryAdmitRequest(); index++) {
        boolean succeeded = random.nextDouble() >= failureProbability;
        long latencyNanos =
            succeeded ? (long) (1e9 * Math.exp(random.nextGaussian(-0.32, 0.8))) : 0;
        completions.add(
            new Completion(nowNanos.get() + latencyNanos, breaker.recordStart(), succeeded));
        admittedCount++;
      }
    }
    return admittedCount;
  }
}
