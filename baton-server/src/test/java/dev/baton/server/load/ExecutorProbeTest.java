package dev.baton.server.load;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExecutorProbeTest {
  @Test
  void reportsAgeOfItsOnlyQueuedTaskAndThenItsDelay() {
    List<Runnable> tasks = new ArrayList<>();
    var probe = new ExecutorProbe(tasks::add);
    long startNanos = System.nanoTime() - SECONDS.toNanos(3);

    assertThat(probe.sampleDelayMillis(startNanos)).isZero();
    assertThat(probe.sampleDelayMillis(startNanos + SECONDS.toNanos(2))).isEqualTo(2_000);
    assertThat(tasks).hasSize(1);

    tasks.getFirst().run();
    assertThat(probe.sampleDelayMillis(System.nanoTime())).isGreaterThanOrEqualTo(3_000);
  }
}
