package dev.baton.server.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.DelayMeter;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatencyBaselineTest {
  @Test
  void takesBaselineFromAnsweredRequestsOnly() {
    var meter = new DelayMeter();
    var baseline = new LatencyBaseline();
    for (int id = 0; id < 3; id++) {
      meter.recordRequest(id, MILLISECONDS.toNanos(100L * id));
      var _ = baseline.sampleExcessMillis(List.of(meter), MILLISECONDS.toNanos(100L * id + 5));
      meter.recordReply(id, MILLISECONDS.toNanos(100L * id + 60));
    }
    assertThat(baseline.sampleExcessMillis(List.of(meter), MILLISECONDS.toNanos(300))).isZero();

    meter.recordRequest(3, MILLISECONDS.toNanos(300));

    assertThat(baseline.sampleExcessMillis(List.of(meter), MILLISECONDS.toNanos(800)))
        .isEqualTo(440);
  }
}
