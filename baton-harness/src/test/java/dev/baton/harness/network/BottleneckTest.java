package dev.baton.harness.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BottleneckTest {
  @Test
  void passesItsBandwidthAndDropsTheRest() {
    var bottleneck = new Bottleneck();
    long passedBytes = 0;
    long maxDelayNanos = 0;

    for (long nowNanos = 0; nowNanos < 10_000_000_000L; nowNanos += 500_000) {
      long delayNanos = bottleneck.transmitPacket(1000, 1e6, nowNanos);
      passedBytes += delayNanos == Bottleneck.DROPPED ? 0 : 1000;
      maxDelayNanos = Math.max(maxDelayNanos, delayNanos);
    }

    assertThat(passedBytes).isBetween(10_000_000L, 10_101_000L);
    assertThat(maxDelayNanos).isEqualTo(101_000_000);
  }
}
