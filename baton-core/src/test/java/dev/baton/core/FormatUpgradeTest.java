package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.baton.core.apply.ApplyObserver;
import dev.baton.core.apply.StateMachine;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateStore;
import dev.baton.core.rejoin.LossTerms;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.LogEntry;
import dev.baton.testsupport.ExpectedFailure;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

final class FormatUpgradeTest extends ShardFixture {
  @Test
  void writesOldFormatUntilEveryServerHasTheNewOneAndNeverAgain() {
    startShardInOldFormat();
    startTask("before");
    assertThat(committedEntries)
        .extracting(LogEntry::getFormatVersion)
        .containsOnly(FormatVersions.OLDEST_LOG_ENTRY);
    commonEntryFormat = FormatVersions.LOG_ENTRY;
    startTask("after");

    commonEntryFormat = FormatVersions.OLDEST_LOG_ENTRY;
    takeOver();
    startTask("during-outage");

    assertThat(committedEntries)
        .extracting(LogEntry::getFormatVersion)
        .isSorted()
        .endsWith(FormatVersions.LOG_ENTRY);
  }

  /**
   * Each file is the log of one of this module's tests, run in format 3. Its extension is the
   * digest of the store that 866e7f8 produces from it.
   */
  @Test
  void appliesFormat3AsItsReleaseDid() throws IOException {
    int logCount = 0;
    try (var archive = new ZipInputStream(getClass().getResourceAsStream("/format-3-logs.zip"))) {
      for (ZipEntry file; (file = archive.getNextEntry()) != null; logCount++) {
        assertThat(file.getName()).endsWith("." + computeDigest(applyLog(archive)));
      }
    }
    assertThat(logCount).isPositive();
  }

  @Test
  void keepsTimerThatStartedAfterAnUncountedOutageInTheOldFormat() {
    peerClockErrors.clear();
    startShardInOldFormat();
    startTask("before");
    advanceClock(Duration.ofSeconds(40));
    takeOver();
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ofSeconds(60)));

    peerClockErrors.put("b", Duration.ZERO);
    takeOver();

    runFor(Duration.ofSeconds(58));
    assertThat(getOutcomes()).isEmpty();
    runFor(Duration.ofSeconds(2));
    assertThat(getOutcomes()).hasSize(1);
  }

  @Test
  @ExpectedFailure("T-mixed-displayed-time")
  void showsWallTimeAfterAnOutageInTheOldFormat() {
    simulateOutageInOldFormat();

    assertStartHasWallTime();
  }

  @Test
  void showsWallTimeAgainOnceTheUpgradeIsComplete() {
    simulateOutageInOldFormat();

    peerClockErrors.put("b", Duration.ZERO);
    commonEntryFormat = FormatVersions.LOG_ENTRY;
    runFor(Duration.ofSeconds(2));

    assertStartHasWallTime();
  }

  @Test
  void recordsDataLossInTheOldestFormatThatCanHoldIt() {
    startShardInOldFormat();
    startTask("before");

    lossTerms = new LossTerms(term, 0);
    takeOver();

    assertThat(committedEntries.getLast().getFormatVersion()).isEqualTo(4);
  }

  private void simulateOutageInOldFormat() {
    peerClockErrors.clear();
    startShardInOldFormat();
    startTask("before");
    advanceClock(Duration.ofSeconds(40));
    takeOver();
  }

  private void assertStartHasWallTime() {
    startTask(TASK_ID);
    assertThat(getSnapshot(TASK_ID).getSummary().getStartedAtMillis())
        .isCloseTo(getTrueWallMillis(), within(2_000L));
  }

  private void startShardInOldFormat() {
    startShardInFormat(FormatVersions.OLDEST_LOG_ENTRY);
  }

  private static StateStore applyLog(InputStream log) throws IOException {
    var result = new InMemoryStateStore();
    var state = new ShardState(result);
    var stateMachine = new StateMachine("test", state, ApplyObserver.NONE);
    long index = 0;
    long entryTerm = 0;
    for (LogEntry entry; (entry = LogEntry.parseDelimitedFrom(log)) != null; ) {
      entryTerm += entry.getSequence() == 1 ? 1 : 0;
      stateMachine.applyEntry(++index, entryTerm, entry);
    }
    state.saveChanges();
    return result;
  }

  private static String computeDigest(StateStore result) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (Keyspace keyspace : Keyspace.values()) {
      result.scan(
          keyspace,
          new byte[0],
          new byte[] {-1},
          (key, value) -> {
            hasher.putBytes(key).putBytes(value);
            return true;
          });
    }
    return hasher.hash().toString();
  }
}
