package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.MinimumCommitLatency;
import org.junit.jupiter.api.Test;

class EntryPacerTest {
  private static final int TICK_COUNT = 1_000;

  private final MinimumCommitLatency minimumLatency = new MinimumCommitLatency();
  private EntryPacer pacer = new EntryPacer(minimumLatency);
  private long nowNanos;

  @Test
  void doesNotPaceASlowButSteadyNetwork() {
    assertThat(countEntries(200)).isEqualTo(TICK_COUNT);
  }

  @Test
  void pacesEntriesOnlyWhileCommitsAreDelayed() {
    countEntries(40);

    assertThat(countEntries(240)).isBetween(TICK_COUNT / 10, TICK_COUNT / 5);
    countEntries(40);
    assertThat(countEntries(40)).isEqualTo(TICK_COUNT);
  }

  @Test
  void pacesLeaderThatIsElectedWhileCommitsAreDelayed() {
    countEntries(40);

    pacer = new EntryPacer(minimumLatency);

    assertThat(countEntries(240)).isLessThan(TICK_COUNT / 5);
  }

  private int countEntries(int commitLatencyMillis) {
    int entryCount = 0;
    for (int tick = 0; tick < TICK_COUNT; tick++) {
      nowNanos += MILLISECONDS.toNanos(8);
      if (pacer.isEntryDue(nowNanos)) {
        entryCount++;
        pacer.recordProposal(nowNanos);
        pacer.recordCommitLatency(MILLISECONDS.toNanos(commitLatencyMillis), nowNanos);
      }
    }
    return entryCount;
  }
}
