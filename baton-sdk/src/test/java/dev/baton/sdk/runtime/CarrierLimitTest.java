package dev.baton.sdk.runtime;

import static dev.baton.sdk.runtime.CarrierLimit.BUSY_MESSAGE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CarrierLimitTest {
  private long delayNanos;
  private int withheldCount;
  private final CarrierLimit limit =
      new CarrierLimit(8, () -> delayNanos, count -> withheldCount = count);

  @BeforeEach
  void withholdCarriersOfABusyWorker() {
    limit.recordFrame(BUSY_MESSAGE_COUNT);
    limit.tick();
    assertThat(withheldCount).isEqualTo(7);
  }

  @Test
  void restoresCarriersFromADelayedFrameUntilATickHasNone() {
    delayNanos = CarrierLimit.MAX_DELAY.toNanos() + 1;
    limit.recordFrame(BUSY_MESSAGE_COUNT);
    assertThat(withheldCount).isZero();

    delayNanos = 0;
    limit.tick();
    assertThat(withheldCount).isZero();

    limit.recordFrame(BUSY_MESSAGE_COUNT);
    limit.tick();
    assertThat(withheldCount).isEqualTo(7);
  }

  @Test
  void restoresCarriersWhenTheWorkerBecomesQuiet() {
    limit.recordFrame(BUSY_MESSAGE_COUNT - 1);
    limit.tick();

    assertThat(withheldCount).isZero();
  }
}
