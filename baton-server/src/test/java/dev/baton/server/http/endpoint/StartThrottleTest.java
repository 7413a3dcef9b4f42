package dev.baton.server.http.endpoint;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ErrorCode;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class StartThrottleTest {
  private long nowNanos;
  private final StartThrottle throttle = new StartThrottle(() -> nowNanos);

  @Test
  void forwardsEveryStartUnlessLeadersAreOverloaded() {
    assertThat(offerStartsForOneSecond(new ApiException(ErrorCode.NO_QUORUM, ""))).isEqualTo(1_000);
    assertThat(offerStartsForOneSecond(null)).isEqualTo(1_000);
  }

  @Test
  void forwardsFewStartsDuringOverloadAndAllAfterIt() {
    assertThat(offerStartsForOneSecond(new ApiException(ErrorCode.OVERLOADED, "")))
        .isBetween(20, 50);

    offerStartsForOneSecond(null);
    assertThat(offerStartsForOneSecond(null)).isEqualTo(1_000);
  }

  @Test
  void stopsThrottlingWhenRefusalsHaveAnotherCause() {
    offerStartsForOneSecond(new ApiException(ErrorCode.OVERLOADED, ""));
    var noQuorum = new ApiException(ErrorCode.NO_QUORUM, "");

    for (int second = 0; second < 5; second++) {
      offerStartsForOneSecond(noQuorum);
    }

    assertThat(offerStartsForOneSecond(noQuorum)).isEqualTo(1_000);
  }

  /** Returns the number of forwarded starts. */
  private int offerStartsForOneSecond(@Nullable ApiException leaderRefusal) {
    int forwardedCount = 0;
    for (int count = 0; count < 1_000; count++) {
      nowNanos += MILLISECONDS.toNanos(1);
      try {
        throttle.checkAdmission();
        forwardedCount++;
        throttle.recordResult(leaderRefusal);
      } catch (ApiException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED);
      }
    }
    return forwardedCount;
  }
}
