package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QueueingDelayTest extends RuntimeFixture {
  @BeforeEach
  void openSleepingSession() {
    openSession(RuntimeFixture::sleepTwice);
  }

  @Test
  void includesTheAgeOfTheOldestUnrequestedLoad() {
    IntStream.range(0, 1_000).forEach(index -> wakeTask(createId("task-" + index)));
    Duration age = Duration.ofHours(1);
    long nowNanos = System.nanoTime() + age.toNanos();
    assertThat(session.measureQueueingDelay(nowNanos)).isGreaterThanOrEqualTo(age);

    revokeEpoch(ID.getEpoch());
    assertThat(session.measureQueueingDelay(nowNanos)).isLessThan(age);
  }

  @Test
  void probeReportsADelayUntilAJobRunsPromptly() {
    var jobs = new ArrayDeque<Runnable>();
    var nowNanos = new AtomicLong();
    var probe = new RunQueueProbe(jobs::add, nowNanos::get);
    assertThat(probe.measureDelayNanos()).isZero();

    nowNanos.set(7);
    assertThat(probe.measureDelayNanos()).isEqualTo(7);
    jobs.remove().run();
    assertThat(probe.measureDelayNanos()).isEqualTo(7);
    jobs.remove().run();
    assertThat(probe.measureDelayNanos()).isZero();
  }
}
