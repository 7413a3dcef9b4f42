package dev.baton.server.http.exchange;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class StartThrottleTest {
  private long nowNanos;
  private final StartThrottle throttle = new StartThrottle(() -> nowNanos);

  @Test
  void forwardsEveryStartUnlessLeadersAreOverloaded() {
    assertThat(offerStartsForOneSecond(503)).isEqualTo(1_000);
    assertThat(offerStartsForOneSecond(201)).isEqualTo(1_000);
  }

  @Test
  void forwardsFewStartsDuringOverloadAndAllAfterIt() {
    assertThat(offerStartsForOneSecond(429)).isBetween(20, 50);

    offerStartsForOneSecond(201);
    assertThat(offerStartsForOneSecond(201)).isEqualTo(1_000);
  }

  @Test
  void stopsThrottlingWhenRefusalsHaveAnotherCause() {
    offerStartsForOneSecond(429);

    for (int second = 0; second < 5; second++) {
      offerStartsForOneSecond(503);
    }

    assertThat(offerStartsForOneSecond(503)).isEqualTo(1_000);
  }

  /** Returns the number of forwarded starts. */
  private int offerStartsForOneSecond(int statusCode) {
    int forwardedCount = 0;
    for (int count = 0; count < 1_000; count++) {
      nowNanos += MILLISECONDS.toNanos(1);
      if (throttle.findRefusalCause(/* bodyBacklogMillis= */ 0) == null) {
        forwardedCount++;
        throttle.recordReply(statusCode);
      }
    }
    return forwardedCount;
  }
}
