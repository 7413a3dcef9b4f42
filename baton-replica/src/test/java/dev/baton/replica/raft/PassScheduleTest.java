package dev.baton.replica.raft;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PassScheduleTest {
  private final PassSchedule schedule = new PassSchedule();

  @ParameterizedTest
  @CsvSource({
    "60000, 50, 1000, 1000, 7000",
    "60000, 500, 2000, 1000, 7000",
    "800, 500, 40, 20, 200"
  })
  void limitsDelaysByCommitLatency(
      long latencyMicros,
      long workMicros,
      long intervalMicros,
      long offsetMicros,
      long writeMicros) {
    schedule.recordProposal(1, 5, 0);
    schedule.recordProposal(2, 3, 10);
    schedule.recordCommit(2, 9, 20);
    schedule.recordCommit(1, 4, 30);
    schedule.recordCommit(1, 5, toNanos(latencyMicros));

    assertThat(schedule.finishPass(0, toNanos(workMicros))).isEqualTo(toNanos(intervalMicros));
    assertThat(schedule.getNextTickNanos(toNanos(4_000))).isEqualTo(toNanos(8_000 + offsetMicros));
    assertThat(schedule.getOwnWriteDelayNanos()).isEqualTo(toNanos(writeMicros));
  }

  @Test
  void holdsOnlyProposalsBetweenTheTicksOfShardThreadsAndRaftThread() {
    long tickNanos = schedule.getNextTickNanos(toNanos(4_000));

    assertThat(PassSchedule.isTickImminent(tickNanos, toNanos(7_900))).isFalse();
    assertThat(PassSchedule.isTickImminent(tickNanos, toNanos(8_100))).isTrue();
  }

  private static long toNanos(long micros) {
    return MICROSECONDS.toNanos(micros);
  }
}
