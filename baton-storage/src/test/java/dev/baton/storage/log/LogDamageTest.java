package dev.baton.storage.log;

import static dev.baton.storage.log.LogOperations.appendEntries;
import static dev.baton.storage.log.LogOperations.createEntry;
import static dev.baton.storage.log.LogOperations.markJoined;
import static dev.baton.storage.log.LogOperations.saveSnapshot;
import static dev.baton.storage.log.LogOperations.saveVote;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.baton.raft.Configuration;
import dev.baton.raft.Lineage;
import dev.baton.raft.LogPosition;
import dev.baton.raft.LossTerms;
import dev.baton.raft.Snapshot;
import dev.baton.raft.Write;
import dev.baton.storage.FaultySegmentStore;
import dev.baton.storage.file.FileOperations;
import dev.baton.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the files of a log with two shards, whose entries alternate. */
class LogDamageTest {
  private static final int SHARD_COUNT = 2;
  private static final int SEGMENT_BYTES = 2000;
  private static final int ENTRY_COUNT = 20;

  @TempDir Path directory;
  private FaultySegmentStore store;
  private Marker marker;
  private SharedLog log;

  @BeforeEach
  void writeLog() throws IOException {
    openLog(false);
    copyMissingEntries();
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
    store.close();
    marker.close();
  }

  /** A returned disk may have no other branch in common with this log. */
  @Test
  void roundsSizeOfOldestSegmentsUpToSegmentStart() throws IOException {
    long secondSegment = log.rotateSegment();
    log.deleteSegmentsBefore(secondSegment);
    long thirdSegment = log.rotateSegment();
    long fourthSegment = log.rotateSegment();

    assertThat(log.findSegmentStartAfter(1)).isEqualTo(thirdSegment);
    assertThat(log.findSegmentStartAfter(thirdSegment - secondSegment + 1))
        .isEqualTo(fourthSegment);
    assertThat(log.findSegmentStartAfter(1L << 40)).isEqualTo(fourthSegment);
  }

  @Test
  void retainsEveryBranchOfLineageAfterItsEntriesAreReleased() throws IOException {
    List<Lineage.Branch> branches =
        LongStream.rangeClosed(1, 17)
            .mapToObj(
                index -> new Lineage.Branch(-index, index, index, List.of(new LogPosition(1, 1))))
            .toList();
    var voters =
        new Configuration(List.of("a"))
            .withLineage(new Lineage(branches, new LossTerms(1, 2, 3, 4)));
    var snapshot = new Snapshot(new LogPosition(17, 1000), voters, 1000);
    log.getShardLog(0).saveWrites(new Write.SaveSnapshot(0, snapshot, true));
    log.deleteSegmentsBefore(log.rotateSegment());

    restartProcess();

    assertThat(log.getShardLog(0).getSnapshot()).isEqualTo(snapshot);
  }

  @Test
  void requiresRejoinAfterLossOfSegmentsBeforeOneWithoutEntries() throws IOException {
    restartProcess();
    closeLog();
    for (Path file : listSegmentFiles().reversed().stream().skip(1).toList()) {
      Files.delete(file);
    }

    openLog(false);

    assertThat(log.getShardLog(0).hasJoined()).isFalse();
    assertThat(log.getShardLog(1).hasJoined()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void reportsLossOnlyForShardsThatJoinedWithAnotherLog(boolean isRebooted, boolean isRolledBack)
      throws IOException {
    Path logDirectory = directory.resolve("log");
    Path returningDirectory = directory.resolve("returning-log");
    closeLog();
    FileUtils.copyDirectory(logDirectory.toFile(), returningDirectory.toFile());
    if (isRolledBack) {
      openLog(false);
      appendEntry(1, ENTRY_COUNT + 1);
      closeLog();
    }
    if (isRebooted) {
      Files.delete(directory.resolve("marker"));
    }
    FileOperations.deleteDirectory(logDirectory);
    openLog(false);
    markJoined(log.getShardLog(0));
    closeLog();
    FileOperations.deleteDirectory(logDirectory);
    Files.move(returningDirectory, logDirectory);

    openLog(true);

    assertThat(log.getShardLog(0).getHardState().hasLostRecords()).isTrue();
    assertThat(log.getShardLog(1).getHardState().hasLostRecords()).isEqualTo(isRolledBack);
    assertThat(log.getShardLog(1).hasJoined()).isFalse();
  }

  @Test
  void ignoresConfirmationAfterRebootWithoutLastSegment() throws IOException {
    rebootMachine();
    Files.delete(listSegmentFiles().getLast());

    openLog(true);

    assertThat(log.getShardLog(0).hasJoined()).isFalse();
  }

  @Test
  void ignoresConfirmationAfterRebootsWithCorruptLastRecord() throws IOException {
    rebootMachine();
    overwriteBytes(createPayload(1, ENTRY_COUNT), 1);
    openLog(false);
    rebootMachine();

    openLog(true);

    assertThat(log.getShardLog(1).hasJoined()).isFalse();
  }

  @Test
  void ignoresConfirmationWithCorruptRecordAfterLastSyncOfBounds() throws IOException {
    cutPowerAfterEntryBeyondBounds();
    overwriteBytes(createPayload(1, ENTRY_COUNT + 1), 1);

    openLog(true);

    assertThat(log.getShardLog(1).hasJoined()).as("joined without an acknowledged entry").isFalse();
    // It may be a torn write, so a power loss of two servers must not need an operator.
    assertThat(log.getShardLog(1).getHardState().hasLostRecords()).isFalse();
  }

  @Test
  void ignoresConfirmationAfterEarlierStartDroppedCorruptRecord() throws IOException {
    cutPowerAfterEntryBeyondBounds();
    overwriteBytes(createPayload(1, ENTRY_COUNT + 1), 1);
    openLog(false);
    closeLog();

    openLog(true);

    assertThat(log.getShardLog(1).hasJoined()).isFalse();
  }

  @Test
  void acceptsConfirmationWithTornWrite() throws IOException {
    log.syncBounds();
    store.setSyncFailing(true);
    assertThatThrownBy(() -> appendEntry(1, ENTRY_COUNT + 1)).isInstanceOf(IOException.class);
    store.cutPower(FaultySegmentStore.UnsyncedData.TORN);
    rebootMachine();

    openLog(true);

    assertLogComplete();
  }

  /** The file's size has reached the disk, but only the first sectors of its data. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void acceptsConfirmationWithZeroFilledTornWrite(int writtenSectorCount) throws IOException {
    rebootMachine();
    Path file = listSegmentFiles().getLast();
    int syncedBytes = (int) Files.size(file);
    var record =
        new LogRecord(
            RecordType.DATA, 1, ENTRY_COUNT + 1, 1, ByteString.copyFromUtf8("x".repeat(4096)));
    ByteBuffer tail = ByteBuffer.allocate(record.getSizeBytes());
    record.encode(tail, log.getSyncedPosition());
    int writtenBytes = Math.max(0, writtenSectorCount * 512 - syncedBytes % 512);
    Arrays.fill(tail.array(), writtenBytes, tail.capacity(), (byte) 0);
    Files.write(file, tail.array(), StandardOpenOption.APPEND);

    openLog(true);

    assertLogComplete();
  }

  @Test
  @ExpectedFailure("K43")
  void ignoresConfirmationWithTruncatedRecordAfterLastSyncOfBounds() throws IOException {
    cutPowerAfterEntryBeyondBounds();
    Path file = listSegmentFiles().getLast();
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));

    openLog(true);

    assertThat(log.getShardLog(1).hasJoined()).as("joined without an acknowledged entry").isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 700", "0, 5000", "10, 1", "5, 700", "20, 5000"})
  void retainsLaterWritesAtRestartAfterRepair(int snapshotIndex, int damagedBytes)
      throws IOException {
    ShardLog shardLog = log.getShardLog(0);
    if (snapshotIndex > 0) {
      saveSnapshot(shardLog, snapshotIndex, 1);
    }
    overwriteBytes(createPayload(0, 4), damagedBytes);
    assertThatThrownBy(() -> shardLog.readPayload(4, shardLog.findEntry(4)))
        .isInstanceOf(IOException.class);
    repairShards();
    saveVote(shardLog, 7, "a");

    restartProcess();

    assertThat(log.getShardLog(0).getHardState().term()).isEqualTo(7);
    assertLogComplete();
  }

  @Test
  void requiresRejoinWithUnreadableSegment() throws IOException {
    log.close();
    store.failReads(store.listSegments().getFirst());

    log = new SharedLog(store, marker, SHARD_COUNT, SEGMENT_BYTES, false);

    assertThat(log.getShardLog(0).hasJoined()).isFalse();
    copyMissingEntries();
    restartProcess();
    assertLogComplete();
  }

  @Test
  void repairsUnreadableSegmentThatNoShardReads() throws IOException {
    store.failReads(store.listSegments().getFirst());

    log.getRepairer().verifyNextSegment();

    assertThat(log.getShardLog(1).hasCorruptEntry()).isTrue();
    repairShards();
    log.close();
    log = new SharedLog(store, marker, SHARD_COUNT, SEGMENT_BYTES, false);
    assertLogComplete();
  }

  @Test
  void endsLogAtPaddingWhoseReplacementIsLost() throws IOException {
    long lastOriginalSegment = store.listSegments().getLast();
    overwriteBytes(createPayload(0, 4), 1);
    log.getRepairer().verifyNextSegment();
    repairShards();
    store.truncate(lastOriginalSegment, 0);

    restartProcess();

    assertThat(log.getShardLog(0).hasJoined()).isFalse();
    assertThat(log.getShardLog(0).getLastIndex()).isEqualTo(3);
    assertThat(log.getShardLog(1).getLastIndex()).isEqualTo(3);
  }

  @Test
  void requiresRejoinWithMarkerOfAnotherBoot() throws IOException {
    marker.recordBootId("boot-1", SHARD_COUNT);
    marker.recordBootId("boot-1", SHARD_COUNT);
    assertThat(log.getShardLog(0).hasJoined()).isTrue();

    marker.recordBootId("boot-2", SHARD_COUNT);
    restartProcess();

    assertThat(log.getShardLog(0).hasJoined()).isFalse();
  }

  @Test
  void boundsLogWhileOneShardReleasesNothing() throws IOException {
    for (int count = 0; count < 100; count++) {
      appendReleasedEntries(10);
      reclaimSegments();

      assertThat(log.getSyncedPosition() - store.listSegments().getFirst())
          .isLessThan(8 * SEGMENT_BYTES);
    }
    restartProcess();
    assertLogComplete();
  }

  @Test
  void limitsRelocatedEntriesForSilentPeerToShareOfShard() throws IOException {
    ShardLog shardLog = log.getShardLog(0);
    long answerPosition = log.getUncompressedPosition();
    // The share of one of four shards in eight intervals.
    long shareBytes = 2 * SEGMENT_BYTES;

    while (!shardLog.exceedsSize(1, Long.MAX_VALUE, shareBytes)) {
      assertThat(createPolicy().exceedsRetentionLimit(shardLog, 1, answerPosition)).isFalse();
      appendEntry(0, shardLog.getLastIndex() + 1);
      appendReleasedEntries(20);
      reclaimSegments();
    }

    assertThat(createPolicy().exceedsRetentionLimit(shardLog, 1, answerPosition)).isTrue();
    assertThat(createPolicy().exceedsRetentionLimit(shardLog, 1, log.getUncompressedPosition()))
        .isFalse();
  }

  @ParameterizedTest
  @EnumSource(FaultySegmentStore.UnsyncedData.class)
  void retainsEntriesAfterCrashAtEveryStepOfRelocation(FaultySegmentStore.UnsyncedData unsyncedData)
      throws IOException {
    long initialPosition = log.getShardLog(0).getRetainedPosition();
    int crashCount = 0;
    for (int crashIndex = 0; crashIndex < 15; crashIndex++) {
      appendReleasedEntries(100);
      store.failAfter(crashIndex);
      try {
        reclaimSegments();
      } catch (IOException e) {
        crashCount++;
        assertThat(e).hasMessageContaining("Injected failure");
      }
      store.cutPower(unsyncedData);
      restartProcess();
      log.deleteSegmentsBefore(log.getRetainedPosition());
      restartProcess();

      assertLogComplete();
    }
    assertThat(crashCount).isPositive();
    assertThat(log.getShardLog(0).getRetainedPosition()).isGreaterThan(initialPosition);
  }

  private SnapshotPolicy createPolicy() {
    return new SnapshotPolicy(SEGMENT_BYTES, /* shardCount= */ 4, log.getUncompressedPosition());
  }

  private void reclaimSegments() throws IOException {
    new EntryRelocator(log, SEGMENT_BYTES).relocateEntries();
    log.deleteSegmentsBefore(log.getRetainedPosition());
  }

  private void appendReleasedEntries(int entryCount) throws IOException {
    ShardLog shardLog = log.getShardLog(1);
    for (int count = 0; count < entryCount; count++) {
      appendEntry(1, shardLog.getLastIndex() + 1);
    }
    saveSnapshot(shardLog, shardLog.getLastIndex(), 1);
    shardLog.truncatePrefix(shardLog.getLastIndex());
  }

  private void repairShards() throws IOException {
    for (int shard = 0; shard < 2 * SHARD_COUNT; shard++) {
      log.getShardLog(shard % SHARD_COUNT).discardCorruptEntries();
    }
    copyMissingEntries();
  }

  private void copyMissingEntries() throws IOException {
    for (int index = 1; index <= ENTRY_COUNT; index++) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        if (log.getShardLog(shard).getLastIndex() < index) {
          appendEntry(shard, index);
        }
      }
    }
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      markJoined(log.getShardLog(shard));
    }
  }

  private void appendEntry(int shard, long index) throws IOException {
    ByteString payload = ByteString.copyFromUtf8(createPayload(shard, index));
    appendEntries(log.getShardLog(shard), List.of(createEntry(index, payload)));
  }

  private void assertLogComplete() throws IOException {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertThat(log.getShardLog(shard).hasJoined()).isTrue();
      assertThat(log.getShardLog(shard).getLastIndex()).isGreaterThanOrEqualTo(ENTRY_COUNT);
      assertEntriesReadable(log.getShardLog(shard));
    }
  }

  private static void assertEntriesReadable(ShardLog shardLog) throws IOException {
    assertThat(shardLog.getSnapshotIndex())
        .isBetween(shardLog.getFirstIndex() - 1, shardLog.getLastIndex());
    for (long index = shardLog.getFirstIndex(); index <= shardLog.getLastIndex(); index++) {
      ByteBuffer payload = shardLog.readPayload(index, shardLog.findEntry(index));
      assertThat(ByteString.copyFrom(payload).toStringUtf8())
          .isEqualTo(createPayload(shardLog.getShard(), index));
    }
  }

  private static String createPayload(int shard, long index) {
    return "shard=%d index=%d %s".formatted(shard, index, "x".repeat(100));
  }

  /** Overwrites at most {@code sizeBytes} of a segment, from the start of {@code payload}. */
  private void overwriteBytes(String payload, int sizeBytes) throws IOException {
    for (Path file : listSegmentFiles()) {
      byte[] bytes = Files.readAllBytes(file);
      int offset = Bytes.indexOf(bytes, payload.getBytes(UTF_8));
      if (offset >= 0) {
        Arrays.fill(bytes, offset, Math.min(bytes.length, offset + sizeBytes), (byte) 0);
        Files.write(file, bytes, StandardOpenOption.WRITE);
        return;
      }
    }
    throw new AssertionError("No segment holds payload=" + payload);
  }

  private List<Path> listSegmentFiles() throws IOException {
    return MoreFiles.listFiles(directory.resolve("log")).stream()
        .filter(file -> file.toString().endsWith(".segment"))
        .sorted()
        .toList();
  }

  private void cutPowerAfterEntryBeyondBounds() throws IOException {
    log.syncBounds();
    appendEntry(1, ENTRY_COUNT + 1);
    store.cutPower(FaultySegmentStore.UnsyncedData.DISCARDED);
    store.discardUnsyncedBounds();
    rebootMachine();
  }

  private void restartProcess() throws IOException {
    closeLog();
    openLog(false);
  }

  private void rebootMachine() throws IOException {
    closeLog();
    Files.delete(directory.resolve("marker"));
  }

  private void openLog(boolean diskConfirmedCurrent) throws IOException {
    store = new FaultySegmentStore(new FileSegmentStore(directory.resolve("log")));
    marker = new Marker(directory.resolve("marker"));
    log = new SharedLog(store, marker, SHARD_COUNT, SEGMENT_BYTES, diskConfirmedCurrent);
  }
}
