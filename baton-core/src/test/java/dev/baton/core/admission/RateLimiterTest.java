package dev.baton.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

final class RateLimiterTest {
  private static final int USUAL_RATE = 100;
  private static final Allowance BUSY = Allowance.UNLIMITED.withCpuRatio(0.9);

  private final RateLimiter limiter = new RateLimiter(WorkClass.START);
  private final Random random = new Random(1);
  private long nowNanos;
  private int refusedCount;

  @Test
  void admitsAnyRateWithoutHistoryOrPressure() {
    offerWork(10_000, 5, BUSY);

    assertThat(refusedCount).isZero();
  }

  @Test
  void admitsBatchOnIdleServer() {
    offerWork(5, 60, Allowance.UNLIMITED.withCpuRatio(0.03));
    offerWork(1_000, 5, Allowance.UNLIMITED.withCpuRatio(0.03));

    assertThat(refusedCount).isZero();
  }

  @Test
  void admitsUsualRateWhileSurgesAreStopped() {
    offerWork(USUAL_RATE, 60, BUSY);
    offerWork(USUAL_RATE, 600, delayCommits(180));

    assertThat(refusedCount).isZero();
  }

  @Test
  void admitsUsualRateAndItsRepeatsDuringTakeoverAsNewLeader() {
    for (int count = 0; count < 60 * USUAL_RATE; count++) {
      nowNanos += 1_000_000_000 / USUAL_RATE;
      limiter.recordWork(nowNanos);
    }

    offerWork(2 * USUAL_RATE, 1, delayCommits(900));
    offerWork(USUAL_RATE, 5, delayCommits(200));

    assertThat(refusedCount).isZero();
  }

  @Test
  void limitsSurgeOnBusyServerBeforeAnyDelay() {
    offerWork(USUAL_RATE, 60, BUSY);

    assertThat(offerWork(50 * USUAL_RATE, 1, BUSY)).isBetween(4 * USUAL_RATE, 12 * USUAL_RATE);
  }

  @Test
  void limitsOnlyTheSurgeUnderAMeanDelay() {
    offerWork(USUAL_RATE, 60, BUSY);
    Allowance delayed = BUSY.withMeanDelayMillis(300);

    offerWork(USUAL_RATE, 10, delayed);
    assertThat(refusedCount).isZero();
    offerWork(10 * USUAL_RATE, 5, delayed);
    assertThat(offerWork(10 * USUAL_RATE, 1, delayed)).isBetween(USUAL_RATE, 3 * USUAL_RATE / 2);
  }

  @Test
  void doesNotLearnLongSurgeAsUsualRate() {
    offerWork(USUAL_RATE, 60, BUSY);
    offerWork(10 * USUAL_RATE, 600, delayCommits(150));

    assertThat(offerWork(10 * USUAL_RATE, 1, delayCommits(150)))
        .isBetween(USUAL_RATE, 2 * USUAL_RATE);
  }

  @Test
  void limitsLearnedRateAboveTheMaximumUsualOneAsSurge() {
    offerWork(3 * USUAL_RATE, 120, BUSY);
    limiter.setMaxUsualRatePerSecond(USUAL_RATE);

    offerWork(3 * USUAL_RATE, 10, BUSY);
    assertThat(refusedCount).isZero();
    offerWork(3 * USUAL_RATE, 8, delayCommits(150));
    assertThat(offerWork(3 * USUAL_RATE, 10, delayCommits(150)))
        .isBetween(10 * USUAL_RATE, 20 * USUAL_RATE);
  }

  @Test
  void admitsNothingUnderLastingDelayAndUsualRateDirectlyAfterIt() {
    offerWork(USUAL_RATE, 60, BUSY);
    offerWork(USUAL_RATE, 5, delayCommits(500));
    assertThat(offerWork(USUAL_RATE, 300, delayCommits(500))).isZero();

    offerWork(USUAL_RATE, 1, BUSY);
    offerWork(USUAL_RATE, 10, BUSY);
    assertThat(refusedCount).isZero();
  }

  @Test
  void refusesFirstStartAtCutoff() {
    assertThat(limiter.tryAcquire(delayCommits(1_000), nowNanos)).isFalse();
  }

  private static Allowance delayCommits(int delayMillis) {
    return BUSY.withPressure(Resource.COMMITS, delayMillis);
  }

  /** Offers Poisson arrivals, resets {@code refusedCount}, and returns the admitted count. */
  private int offerWork(int ratePerSecond, int seconds, Allowance allowance) {
    refusedCount = 0;
    for (int count = 0; count < seconds * ratePerSecond; count++) {
      nowNanos += (long) (random.nextExponential() * 1e9 / ratePerSecond);
      refusedCount += limiter.tryAcquire(allowance, nowNanos) ? 0 : 1;
    }
    return seconds * ratePerSecond - refusedCount;
  }
}
