package dev.baton.simulation.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.Payload;
import dev.baton.raft.StoredLog;
import dev.baton.raft.Write;
import dev.baton.storage.log.EntryPayload;
import dev.baton.storage.log.EntryRelocator;
import dev.baton.storage.log.Marker;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.log.SharedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The server's own {@link SharedLog} on a {@link SimulatedSegmentStore}, without its writer thread.
 * Each fault ends with the log's recovery.
 */
final class LogFiles implements AutoCloseable {
  private static final int MAX_SEGMENT_BYTES = 2_048;
  private static final int RELOCATION_INTERVAL_BYTES = 256;

  /** A write that starts a segment makes nine changes, so some crashes follow the last one. */
  private static final int MAX_CHANGE_COUNT_BEFORE_CRASH = 9;

  private interface LogOperation {
    void run() throws IOException;
  }

  private final int shardCount;
  private final SplittableRandom random;

  /** The checkers compare payloads by identity, so a record holds an index into this list. */
  private final List<Payload> payloads = new ArrayList<>();

  private SimulatedSegmentStore store;

  private @Nullable Marker marker;
  private @Nullable SharedLog log;

  LogFiles(int shardCount, SplittableRandom random) {
    this.shardCount = shardCount;
    this.random = random;
    store = new SimulatedSegmentStore(random);
    recoverLog(/* keepsMarker= */ false);
  }

  void saveWrites(List<Write> writes) {
    getLog().submitWrites(writes.stream().map(this::encodeWrite).toList()).join();
  }

  /** The process crashes while it saves {@code writes}, and possibly again while it recovers. */
  void crashDuringWrites(List<Write> writes) {
    if (!writes.isEmpty()) {
      crashDuring(() -> saveWrites(writes));
    }
    if (random.nextInt(4) == 0) {
      crashDuring(this::openLog);
    }
    recoverLog(/* keepsMarker= */ true);
  }

  private void recoverLog(boolean keepsMarker) {
    if (!keepsMarker) {
      runOperation(this::replaceMarker);
    }
    runOperation(this::openLog);
  }

  void rebootMachine() {
    store.dropUnsyncedBounds();
    recoverLog(/* keepsMarker= */ false);
  }

  SimulatedSegmentStore copyFiles() {
    return store.createCopy();
  }

  /** Installs a copy of {@code files}, or an empty directory. */
  void replaceFiles(@Nullable SimulatedSegmentStore files, boolean keepsMarker) {
    // The log always loses a record, so that a marker detects every restore.
    runOperation(getLog()::rotateSegment);
    store = files == null ? new SimulatedSegmentStore(random) : files.createCopy();
    recoverLog(keepsMarker);
  }

  /** Damages one file. The open log repairs that, or the next recovery finds it. */
  void damageFile() {
    if (random.nextInt(3) == 0) {
      store.flipBit();
      runOperation(this::repairSegments);
    } else {
      store.damageFile();
    }
    recoverLog(/* keepsMarker= */ random.nextBoolean());
  }

  private void repairSegments() throws IOException {
    for (int count = store.listSegments().size(); count > 0; count--) {
      getLog().getRepairer().verifyNextSegment();
    }
    for (int shard = 0; shard < shardCount; shard++) {
      getShardLog(shard).discardCorruptEntries();
    }
  }

  StoredLog describeLog(int shard) {
    try {
      return getShardLog(shard).describeLog();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<Entry> readEntries(int shard, long firstIndex, long lastIndex, long maxBytes) {
    try {
      return getShardLog(shard).readEntries(firstIndex, lastIndex, maxBytes).stream()
          .map(this::decodeEntry)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns what the log holds of {@code shard}, with an empty state store. */
  ShardImage readImage(int shard) {
    StoredLog storedLog = describeLog(shard);
    return new ShardImage(
        storedLog,
        readEntries(
            shard, storedLog.basePosition().index() + 1, storedLog.lastIndex(), Long.MAX_VALUE));
  }

  /** As in the server, the entry at {@code index} stays. */
  void releaseEntries(int shard, long index) {
    getShardLog(shard).truncatePrefix(index);
    runOperation(new EntryRelocator(getLog(), RELOCATION_INTERVAL_BYTES)::relocateEntries);
    runOperation(() -> getLog().deleteSegmentsBefore(getLog().getRetainedPosition()));
  }

  void discardLog(int shard) {
    runOperation(getShardLog(shard)::discardLog);
  }

  @Override
  public void close() {
    if (marker != null) {
      runOperation(marker::close);
    }
  }

  private SharedLog getLog() {
    return requireNonNull(log);
  }

  private ShardLog getShardLog(int shard) {
    return getLog().getShardLog(shard);
  }

  private void replaceMarker() throws IOException {
    close();
    Path file = Files.createTempFile("baton-simulation", ".marker");
    marker = new Marker(file);
    Files.delete(file);
  }

  private void openLog() throws IOException {
    log =
        new SharedLog(
            store,
            requireNonNull(marker),
            shardCount,
            MAX_SEGMENT_BYTES,
            /* diskConfirmedCurrent= */ false,
            MoreExecutors.newDirectExecutorService());
  }

  private void crashDuring(LogOperation operation) {
    // Most writes make two changes: the write and its sync.
    store.scheduleCrash(
        random.nextInt(random.nextBoolean() ? 2 : MAX_CHANGE_COUNT_BEFORE_CRASH + 1));
    try {
      runOperation(operation);
    } catch (RuntimeException e) {
      if (!(Throwables.getRootCause(e) instanceof SimulatedSegmentStore.CrashException)) {
        throw e;
      }
    }
    store.endCrash();
  }

  private static void runOperation(LogOperation operation) {
    try {
      operation.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Write encodeWrite(Write write) {
    return write instanceof Write.AppendEntries(int shard, List<Entry> entries)
        ? new Write.AppendEntries(shard, entries.stream().map(this::encodeEntry).toList())
        : write;
  }

  private Entry encodeEntry(Entry entry) {
    if (entry.payload() instanceof Configuration) {
      return entry;
    }
    payloads.add(entry.payload());
    ByteString bytes = ByteString.copyFromUtf8(String.valueOf(payloads.size() - 1));
    return new Entry(entry.term(), entry.index(), new EntryPayload(bytes));
  }

  private Entry decodeEntry(Entry entry) {
    return entry.payload() instanceof EntryPayload payload
        ? new Entry(
            entry.term(),
            entry.index(),
            payloads.get(Integer.parseInt(payload.getBytes().toStringUtf8())))
        : entry;
  }
}
