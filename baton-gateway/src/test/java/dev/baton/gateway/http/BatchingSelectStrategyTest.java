package dev.baton.gateway.http;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingSelectStrategyTest {
  private long nowNanos;
  private final BatchingSelectStrategy strategy =
      new BatchingSelectStrategy(Duration.ofMillis(2), () -> nowNanos, nanos -> nowNanos += nanos);

  @ParameterizedTest
  @CsvSource({"50, 2000", "300, 3000", "9000, 9000"})
  void scalesIntervalWithWork(long workMicros, long expectedMicros) throws Exception {
    assertThat(measureIterationMicros(/* hasTasks= */ true, workMicros)).isEqualTo(expectedMicros);
  }

  @Test
  void startsBusyIterationsAMillisecondBeforeEachHalfTick() throws Exception {
    List<Long> startMicros = new ArrayList<>();
    for (int iteration = 0; iteration < 4; iteration++) {
      strategy.calculateStrategy(() -> 0, /* hasTasks= */ true);
      startMicros.add(NANOSECONDS.toMicros(nowNanos));
      nowNanos += MICROSECONDS.toNanos(1_000);
    }

    assertThat(startMicros).containsExactly(0L, 3_000L, 7_000L, 11_000L);
  }

  @Test
  void doesNotCountBlockingSelectAsWork() throws Exception {
    assertThat(measureIterationMicros(/* hasTasks= */ false, 1_000)).isEqualTo(2_000);
  }

  private long measureIterationMicros(boolean hasTasks, long elapsedMicros) throws Exception {
    strategy.calculateStrategy(() -> 0, hasTasks);
    long startNanos = nowNanos;
    nowNanos += MICROSECONDS.toNanos(elapsedMicros);
    strategy.calculateStrategy(() -> 0, hasTasks);
    return NANOSECONDS.toMicros(nowNanos - startNanos);
  }

  @Test
  void pollsSocketsAfterEachPause() throws Exception {
    var idleStrategy = new BatchingSelectStrategy(Duration.ofMillis(1), () -> 0, _ -> {});

    assertThat(idleStrategy.calculateStrategy(() -> 3, /* hasTasks= */ false)).isEqualTo(3);
  }
}
