package dev.baton.server.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DelayWindowTest {
  private final DelayWindow window = new DelayWindow();

  @Test
  void countsPauseInMeanButNotInStandingDelay() {
    recordSamples(40, 0);
    window.recordSample(400, MILLISECONDS.toNanos(500));

    assertThat(window.computeDelay().getStandingMillis()).isZero();
    assertThat(window.computeDelay().getMeanMillis()).isEqualTo(200);
  }

  @Test
  void reportsStandingDelayUntilQueueIsEmptyOnce() {
    recordSamples(40, 0);
    recordSamples(DelayWindow.STANDING_SAMPLE_COUNT, 80);
    assertThat(window.computeDelay().getStandingMillis()).isEqualTo(80);

    recordSamples(1, 0);
    assertThat(window.computeDelay().getStandingMillis()).isZero();

    recordSamples(39, 0);
    assertThat(window.computeDelay().getMeanMillis()).isZero();
  }

  private void recordSamples(int sampleCount, long delayMillis) {
    for (int index = 0; index < sampleCount; index++) {
      window.recordSample(delayMillis, MILLISECONDS.toNanos(25));
    }
  }
}
