package dev.baton.core;

import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.StepKind.STEP_KIND_SIGNAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.baton.core.apply.ApplyObserver;
import dev.baton.core.apply.StateMachine;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateStore;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.Command;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FormatUpgradeTest extends ShardFixture {
  /**
   * Each file is the log of one of this module's tests, run in format 3. Its extension is the
   * digest of the store that 866e7f8 produces from it.
   */
  @Test
  void appliesFormat3AsItsReleaseDid() throws IOException {
    int logCount = 0;
    try (var archive = new ZipInputStream(getClass().getResourceAsStream("/format-3-logs.zip"))) {
      for (ZipEntry file; (file = archive.getNextEntry()) != null; logCount++) {
        assertThat(file.getName()).endsWith("." + computeDigest(applyLog(readLog(archive), 3)));
      }
    }
    assertThat(logCount).isPositive();
  }

  /**
   * Each file is the log of one of this module's tests in release 0.1.0. Its name ends with the
   * digests of the stores that 0.1.0 produces from it in formats 4, 5 and 6.
   */
  @Test
  void appliesFormats4To6AsTheirReleaseDid() throws IOException {
    int logCount = 0;
    try (var archive = new ZipInputStream(getClass().getResourceAsStream("/format-6-logs.zip"))) {
      for (ZipEntry file; (file = archive.getNextEntry()) != null; logCount++) {
        List<LogEntry> log = readLog(archive);
        assertThat(file.getName())
            .endsWith(
                IntStream.rangeClosed(4, 6)
                    .mapToObj(format -> "." + computeDigest(applyLog(log, format)).substring(0, 16))
                    .collect(Collectors.joining()));
      }
    }
    assertThat(logCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6})
  void recognizesAndDeliversASignalThatAnOlderFormatHasQueued(int format) {
    startShardInFormat(format);
    startTask(TASK_ID);
    ByteString value = ByteString.copyFromUtf8("approved");
    Command.Builder signal =
        Command.newBuilder()
            .setSignalTask(
                SignalTask.newBuilder().setTaskId(TASK_ID).setName("go").setValue(value));
    executeCommand(signal);

    commonEntryFormat = FormatVersions.LOG_ENTRY;
    takeOver();

    assertThat(executeCommand(signal)).isEqualTo(RESULT_CODE_DUPLICATE);
    scheduleStep(
        TASK_ID,
        0,
        StepDefinition.newBuilder().setName("wait").setKind(STEP_KIND_SIGNAL).setSignalName("go"));
    assertThat(getResults(TASK_ID)).extracting(StepResult::getValue).containsExactly(value);
    assertThat(shard.getFormatVersion()).isEqualTo(FormatVersions.LOG_ENTRY);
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
  void showsWallTimeAgainOnceTheUpgradeIsComplete() {
    simulateOutageInOldFormat();

    peerClockErrors.put("b", Duration.ZERO);
    commonEntryFormat = FormatVersions.LOG_ENTRY;
    runFor(Duration.ofSeconds(2));

    assertStartHasWallTime();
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

  private static List<LogEntry> readLog(InputStream input) throws IOException {
    List<LogEntry> log = new ArrayList<>();
    for (LogEntry entry; (entry = LogEntry.parseDelimitedFrom(input)) != null; ) {
      log.add(entry);
    }
    return log;
  }

  private static StateStore applyLog(List<LogEntry> log, int format) {
    var result = new InMemoryStateStore();
    var state = new ShardState(result);
    var stateMachine = new StateMachine("test", state, ApplyObserver.NONE);
    long index = 0;
    long entryTerm = 0;
    for (LogEntry entry : log) {
      entryTerm += entry.getSequence() == 1 ? 1 : 0;
      stateMachine.applyEntry(
          ++index, entryTerm, entry.toBuilder().setFormatVersion(format).build());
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
