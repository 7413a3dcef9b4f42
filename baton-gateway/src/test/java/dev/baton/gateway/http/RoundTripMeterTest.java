package dev.baton.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.testsupport.ExpectedFailure;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class RoundTripMeterTest {
  private final RoundTripMeter meter = new RoundTripMeter();

  @Test
  void risesWhileDataIsUnacknowledged() {
    recordSample(0, 20, false);
    recordSample(300, 20, true);
    recordSample(900, 20, true);
    assertThat(findRoundTripMillis(900)).hasValue(800);

    recordSample(1_000, 25, false);
    assertThat(findRoundTripMillis(1_000)).hasValue(25);
  }

  /** The kernel's smoothed round trip moves by an eighth of the difference for each sample. */
  @Test
  @ExpectedFailure("T-slow-path-return")
  void staysLongAfterFirstAcknowledgementOnSlowPath() {
    recordSample(300, 20, true);
    recordSample(1_900, 20, true);

    recordSample(2_100, 20 + 2_000 / 8, false);

    assertThat(findRoundTripMillis(2_100).orElseThrow()).isGreaterThan(500);
  }

  @Test
  void forgetsShortRoundTripSoonerThanLongOne() {
    recordSample(0, 20, false);
    assertThat(findRoundTripMillis(1_000)).isEmpty();

    recordSample(2_000, 1_500, false);
    assertThat(findRoundTripMillis(16_000)).hasValue(1_500);
    assertThat(findRoundTripMillis(17_000)).isEmpty();
  }

  private void recordSample(long nowMillis, long roundTripMillis, boolean isRetransmitting) {
    meter.recordSample(
        new RoundTripMeter.Sample(MILLISECONDS.toNanos(roundTripMillis), 0, isRetransmitting),
        MILLISECONDS.toNanos(nowMillis));
  }

  private OptionalLong findRoundTripMillis(long nowMillis) {
    return meter.findRoundTripMillis(MILLISECONDS.toNanos(nowMillis));
  }
}
