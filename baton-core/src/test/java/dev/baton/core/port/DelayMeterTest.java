package dev.baton.core.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DelayMeterTest {
  private final DelayMeter meter = new DelayMeter();

  @Test
  void risesWhileNoRequestIsAnswered() {
    for (int id = 1; id <= 1_000; id++) {
      meter.recordRequest(id, MILLISECONDS.toNanos(id));
    }
    assertThat(meter.getDelayMillis(MILLISECONDS.toNanos(2_001))).isEqualTo(2_000);
  }

  @Test
  void ignoresOneLostRequestAndOneLateReply() {
    meter.recordRequest(1, 0);
    meter.recordRequest(2, MILLISECONDS.toNanos(500));
    meter.recordReply(2, MILLISECONDS.toNanos(560));
    meter.recordRequest(3, MILLISECONDS.toNanos(1_000));
    meter.recordReply(3, MILLISECONDS.toNanos(1_400));

    assertThat(meter.getDelayMillis(MILLISECONDS.toNanos(2_400))).isEqualTo(60);
    assertThat(meter.getDelayMillis(MILLISECONDS.toNanos(2_401))).isZero();
  }
}
