package dev.baton.server.http.endpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BulkPacerTest {
  private long nowNanos;
  private final BulkPacer pacer = new BulkPacer(() -> nowNanos);

  @Test
  void delaysBatchesToTheRateAndRefusesALongQueue() {
    assertThat(pacer.reserveBatch(500)).isZero();
    assertThat(pacer.reserveBatch(500)).isEqualTo(Duration.ofMillis(500));
    assertThat(pacer.reserveBatch(500)).isEqualTo(Duration.ofSeconds(1));
    assertThatThrownBy(() -> pacer.reserveBatch(1)).hasMessageContaining("1000 tasks a second");
  }

  @Test
  void accumulatesNoBurstWhileIdle() {
    nowNanos += Duration.ofHours(1).toNanos();

    assertThat(pacer.reserveBatch(500)).isZero();
    assertThat(pacer.reserveBatch(500)).isEqualTo(Duration.ofMillis(500));
  }
}
