package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WarmUpDetectorTest {
  private static final Duration HIGH_LAG = Duration.ofMillis(500);

  private final WarmUpDetector detector = new WarmUpDetector(0);

  @Test
  void ignoresTheTimeBeforeTheFirstShardHasCaughtUp() {
    detector.recordLag(Duration.ZERO, false, SECONDS.toNanos(10));
    detector.recordLag(Duration.ZERO, true, SECONDS.toNanos(11));

    assertThat(detector.isWarm()).isFalse();
  }

  @Test
  void becomesWarmThreeSecondsAfterTheLastHighLagAndStaysWarm() {
    detector.recordLag(HIGH_LAG, true, SECONDS.toNanos(5));
    detector.recordLag(Duration.ZERO, true, SECONDS.toNanos(7));
    assertThat(detector.isWarm()).isFalse();

    detector.recordLag(Duration.ZERO, true, SECONDS.toNanos(8));
    detector.recordLag(HIGH_LAG, true, SECONDS.toNanos(9));
    assertThat(detector.isWarm()).isTrue();
  }
}
