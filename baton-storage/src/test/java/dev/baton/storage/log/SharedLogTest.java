package dev.baton.storage.log;

import static dev.baton.storage.log.LogOperations.appendEntries;
import static dev.baton.storage.log.LogOperations.markJoined;
import static dev.baton.storage.log.LogOperations.saveSnapshot;
import static dev.baton.storage.log.LogOperations.saveVote;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import dev.baton.raft.Entry;
import dev.baton.raft.Write;
import dev.baton.storage.FaultySegmentStore;
import dev.baton.storage.FaultySegmentStore.UnsyncedData;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs a seeded workload against the log and a model, and compares them after each kind of fault.
 */
class SharedLogTest {
  private static final int SHARD_COUNT = 2;
  private static final int SEGMENT_BYTES = 350;
  private static final int OPERATION_COUNT = 60;
  private static final long SEED = 7;

  /** The durable state of a shard, with the entries after its snapshot. */
  private record ShardState(long term, String votedFor, long snapshotIndex, List<String> entries) {
    long getLastIndex() {
      return snapshotIndex + entries.size();
    }

    ShardState withLog(long newSnapshotIndex, List<String> newEntries) {
      return new ShardState(term, votedFor, newSnapshotIndex, List.copyOf(newEntries));
    }
  }

  @TempDir Path directory;
  private InMemorySegmentStore disk;
  private Marker marker;

  /** The expected state of all shards after each operation that has started. */
  private final List<List<ShardState>> history = new ArrayList<>();

  @BeforeEach
  void resetStorage() throws IOException {
    closeMarker();
    disk = new InMemorySegmentStore();
    Files.deleteIfExists(directory.resolve("marker"));
    marker = new Marker(directory.resolve("marker"));
    history.clear();
    history.add(Collections.nCopies(SHARD_COUNT, new ShardState(0, "", 0, List.of())));
  }

  @AfterEach
  void closeMarker() throws IOException {
    if (marker != null) {
      marker.close();
    }
  }

  @Test
  void reportsNoStallWhileSlowSyncsStartSegment() throws Exception {
    var store = new FaultySegmentStore(disk);
    try (SharedLog sharedLog = openLog(store);
        var executor = Executors.newSingleThreadExecutor()) {
      ShardLog log = sharedLog.getShardLog(0);
      appendEntries(log, List.of(createEntry(1, "x".repeat(SEGMENT_BYTES))));
      store.setSyncLatency(Duration.ofSeconds(2));

      Future<?> write =
          executor.submit(
              () -> {
                saveVote(log, 1, "a");
                return null;
              });

      await().atMost(Duration.ofSeconds(30)).failFast(sharedLog::isStalled).until(write::isDone);
      assertThat(log.getHardState().votedFor()).isEqualTo("a");
    }
  }

  @ParameterizedTest
  @EnumSource(UnsyncedData.class)
  void retainsAcknowledgedStateAfterCrashAtEveryWriteAndSync(UnsyncedData unsyncedData)
      throws IOException {
    int crashIndex = 0;
    for (boolean crashed = true; crashed; crashIndex++) {
      resetStorage();
      crashed = !runWorkloadUntilCrash(crashIndex, OPERATION_COUNT, unsyncedData);
      // Recovery is crashed too, at each of its steps.
      int recoveryCrashIndex = 0;
      while (!runWorkloadUntilCrash(recoveryCrashIndex, 0, unsyncedData)) {
        recoveryCrashIndex++;
      }

      try (SharedLog log = openLog(disk)) {
        // Only the interrupted operation may be missing.
        int firstAllowedIndex = Math.max(0, history.size() - (crashed ? 2 : 1));
        assertThat(readState(log))
            .as("crashIndex=%d", crashIndex)
            .isIn(history.subList(firstAllowedIndex, history.size()));
        assertThat(log.getShardLog(0).hasJoined()).isEqualTo(history.size() > 1);
      }
    }
    assertThat(crashIndex).isGreaterThan(2 * OPERATION_COUNT);
    assertThat(disk.listSegments()).doesNotContain(0L);
  }

  @Test
  void syncsRecordsThatRecoveryFoundInPageCache() throws IOException {
    var faultyDisk = new FaultySegmentStore(disk);
    try (SharedLog log = openLog(faultyDisk)) {
      faultyDisk.failAfter(1);
      assertThatThrownBy(() -> saveVote(log.getShardLog(0), 3, "a"))
          .isInstanceOf(IOException.class);
    }
    faultyDisk.failAfter(Long.MAX_VALUE);
    openLog(faultyDisk).close();

    faultyDisk.cutPower(UnsyncedData.DISCARDED);

    try (SharedLog log = openLog(disk)) {
      assertThat(log.getShardLog(0).getHardState().term()).isEqualTo(3);
    }
  }

  @Test
  void discardsFailedWritesAndContinues() throws IOException {
    var faultyDisk = new FaultySegmentStore(disk);
    try (SharedLog log = openLog(faultyDisk)) {
      faultyDisk.setSyncFailing(true);
      assertThatThrownBy(() -> saveVote(log.getShardLog(0), 3, "a"))
          .hasMessageContaining("Input/output");
      faultyDisk.setSyncFailing(false);
      faultyDisk.setFull(true);
      assertThatThrownBy(() -> saveVote(log.getShardLog(0), 4, "a"))
          .hasMessageContaining("No space");
      faultyDisk.setFull(false);
      saveVote(log.getShardLog(1), 5, "b");
    }

    try (SharedLog log = openLog(disk)) {
      assertThat(readState(log)).extracting(ShardState::term).containsExactly(0L, 5L);
    }
  }

  @Test
  void requiresRejoinAfterAnyFlippedByteDespiteOperatorStatement() throws IOException {
    runWorkloadUntilCrash(Long.MAX_VALUE, OPERATION_COUNT, UnsyncedData.RETAINED);
    Map<Long, byte[]> intactSegments = Map.copyOf(disk.segments);
    byte[] intactBounds = disk.bounds;
    byte[] intactMarker = Files.readAllBytes(directory.resolve("marker"));

    for (long segment : disk.listSegments()) {
      for (int offset = 0; offset < intactSegments.get(segment).length; offset++) {
        restoreSegments(intactSegments);
        disk.bounds = intactBounds;
        Files.write(directory.resolve("marker"), intactMarker, StandardOpenOption.WRITE);
        disk.segments.get(segment)[offset] ^= 1;

        try (var log = new SharedLog(disk, marker, SHARD_COUNT, SEGMENT_BYTES, true)) {
          assertThat(log.getShardLog(0).hasJoined())
              .as("segment=%d offset=%d", segment, offset)
              .isFalse();
          assertThat(readState(log)).hasSize(SHARD_COUNT);
        }
      }
    }
  }

  @Test
  void requiresRejoinWithLongerLogThatHasDiverged() throws IOException {
    runWorkloadUntilCrash(Long.MAX_VALUE, OPERATION_COUNT, UnsyncedData.RETAINED);
    Map<Long, byte[]> longerSegments = Map.copyOf(disk.segments);
    disk.segments.clear();
    try (SharedLog log = openLog(disk)) {
      assertThat(log.getShardLog(0).hasJoined()).isFalse();
      markJoined(log.getShardLog(0));
      saveVote(log.getShardLog(0), 100, "a");
    }

    restoreSegments(longerSegments);

    try (SharedLog log = openLog(disk)) {
      assertThat(log.getShardLog(0).hasJoined()).isFalse();
    }
  }

  @Test
  void ignoresOperatorStatementForEmptyDisk() throws IOException {
    try (var log = new SharedLog(disk, marker, SHARD_COUNT, SEGMENT_BYTES, true)) {
      assertThat(log.getShardLog(0).hasJoined()).isFalse();
    }
  }

  @Test
  void ignoresOperatorStatementAfterEarlierRecoveryCutCorruptLog() throws IOException {
    runWorkloadUntilCrash(Long.MAX_VALUE, OPERATION_COUNT, UnsyncedData.RETAINED);
    disk.segments.get(disk.listSegments().getLast())[0] ^= 1;
    openLog(disk).close();

    try (var log = new SharedLog(disk, marker, SHARD_COUNT, SEGMENT_BYTES, true)) {
      assertThat(log.getShardLog(0).hasJoined()).isFalse();
    }
  }

  @Test
  void recoversLargeEntryFromFiles() throws IOException {
    List<String> entries = List.of("first", "x".repeat(9 << 20), "last");
    try (var files = new FileSegmentStore(directory.resolve("log"));
        SharedLog log = openLog(files)) {
      appendEntries(
          log.getShardLog(0),
          IntStream.range(0, 3)
              .mapToObj(index -> createEntry(index + 1L, entries.get(index)))
              .toList());
    }

    try (var files = new FileSegmentStore(directory.resolve("log"));
        SharedLog log = openLog(files)) {
      assertThat(readState(log).getFirst().entries()).isEqualTo(entries);
    }
  }

  /** Returns whether the workload finished before the disk operation at {@code crashIndex}. */
  private boolean runWorkloadUntilCrash(
      long crashIndex, int operationCount, UnsyncedData unsyncedData) throws IOException {
    var faultyDisk = new FaultySegmentStore(disk);
    faultyDisk.failAfter(crashIndex);
    var random = new Random(SEED);
    try (SharedLog log = openLog(faultyDisk)) {
      for (int count = 0; count < operationCount; count++) {
        markJoined(log.getShardLog(0));
        runRandomOperation(log.getShardLog(random.nextInt(SHARD_COUNT)), random);
        history.add(history.getLast());
        log.deleteSegmentsBefore(log.getRetainedPosition());
      }
      return true;
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("Injected failure");
      return false;
    } finally {
      faultyDisk.cutPower(unsyncedData);
    }
  }

  private void runRandomOperation(ShardLog log, Random random) throws IOException {
    ShardState state = history.getLast().get(log.getShard());
    List<String> entries = new ArrayList<>(state.entries());
    int prefixCount = random.nextInt(entries.size() + 1);
    long prefixIndex = state.snapshotIndex() + prefixCount;
    switch (random.nextInt(12)) {
      case 0, 1 -> {
        String candidate = "node-" + random.nextInt(3);
        recordExpectedState(
            log, new ShardState(state.term() + 1, candidate, state.snapshotIndex(), entries));
        saveVote(log, state.term() + 1, candidate);
      }
      case 2 -> {
        recordExpectedState(
            log, state.withLog(state.snapshotIndex(), entries.subList(0, prefixCount)));
        log.saveWrites(new Write.TruncateSuffix(log.getShard(), prefixIndex));
      }
      case 3, 4 -> {
        recordExpectedState(
            log, state.withLog(prefixIndex, entries.subList(prefixCount, entries.size())));
        saveSnapshot(log, prefixIndex, log.getEntryTerm(prefixIndex));
        log.truncatePrefix(prefixIndex + 1);
      }
      case 5 -> {
        recordExpectedState(log, state.withLog(state.getLastIndex() + 3, List.of()));
        saveSnapshot(log, state.getLastIndex() + 3, 1);
      }
      default -> {
        entries.add("value-" + random.nextLong());
        recordExpectedState(log, state.withLog(state.snapshotIndex(), entries));
        appendEntries(log, List.of(createEntry(state.getLastIndex() + 1, entries.getLast())));
      }
    }
  }

  private void recordExpectedState(ShardLog log, ShardState state) {
    var states = new ArrayList<>(history.getLast());
    states.set(log.getShard(), state);
    history.add(states);
  }

  private static List<ShardState> readState(SharedLog sharedLog) throws IOException {
    var states = new ArrayList<ShardState>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      ShardLog log = sharedLog.getShardLog(shard);
      var entries = new ArrayList<String>();
      for (long index = log.getSnapshotIndex() + 1; index <= log.getLastIndex(); index++) {
        entries.add(
            ByteString.copyFrom(log.readPayload(index, log.findEntry(index))).toStringUtf8());
      }
      states.add(
          new ShardState(
              log.getHardState().term(),
              Strings.nullToEmpty(log.getHardState().votedFor()),
              log.getSnapshotIndex(),
              entries));
    }
    return states;
  }

  private void restoreSegments(Map<Long, byte[]> segments) {
    disk.segments.clear();
    segments.forEach((segment, bytes) -> disk.segments.put(segment, bytes.clone()));
  }

  private SharedLog openLog(SegmentStore store) throws IOException {
    return new SharedLog(store, marker, SHARD_COUNT, SEGMENT_BYTES, false);
  }

  private static Entry createEntry(long index, String payload) {
    return LogOperations.createEntry(index, ByteString.copyFromUtf8(payload));
  }
}
