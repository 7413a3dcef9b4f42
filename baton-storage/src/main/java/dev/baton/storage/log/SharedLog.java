package dev.baton.storage.log;

import dev.baton.core.port.DelayMeter;
import dev.baton.core.port.DiskProof;
import dev.baton.raft.Write;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Multiplexes the {@link ShardLog}s onto one sequence of segments. Records that arrive during a
 * sync share the next one. A failed write fails only its callers; the next write repairs the tail.
 */
public final class SharedLog implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(SharedLog.class);

  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration SLOW_WRITE_THRESHOLD = Duration.ofMillis(500);
  private static final Duration MAX_WRITE_SAMPLE_AGE = Duration.ofSeconds(30);

  private record PendingWrite(List<Write> writes, CompletableFuture<Void> completion) {}

  private final SegmentStore store;
  private final List<ShardLog> shardLogs = new ArrayList<>();
  private final NavigableSet<Long> segments = new ConcurrentSkipListSet<>();
  private final SegmentAppender appender;
  private final DiskProof diskProof;
  // Bounded by the number of callers, because each waits for its own write.
  private final BlockingQueue<PendingWrite> pendingWrites = new LinkedBlockingQueue<>();
  private final ExecutorService writerExecutor;
  private final RandomGenerator random;
  private volatile @Nullable Long writeStartNanos;
  private final AtomicBoolean isSealRequested = new AtomicBoolean();
  private final DelayMeter writeMeter = new DelayMeter(MAX_WRITE_SAMPLE_AGE);
  private long writeCount;
  private final AtomicLong uncompressedPosition = new AtomicLong();

  /**
   * Recovers the log. The caller keeps ownership of {@code store} and {@code syncPointFile}.
   *
   * @param diskConfirmedCurrent replaces a missing marker. It is ignored if the log is empty or is
   *     known to have lost records.
   */
  public SharedLog(
      SegmentStore store,
      SyncPointFile syncPointFile,
      int shardCount,
      long maxSegmentBytes,
      boolean diskConfirmedCurrent)
      throws IOException {
    this(
        store,
        syncPointFile,
        shardCount,
        maxSegmentBytes,
        diskConfirmedCurrent,
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log-writer").daemon().factory()),
        new SecureRandom());
  }

  /** Lets a simulation replace the writer thread and the source of nonces. */
  public SharedLog(
      SegmentStore store,
      SyncPointFile syncPointFile,
      int shardCount,
      long maxSegmentBytes,
      boolean diskConfirmedCurrent,
      ExecutorService writerExecutor,
      RandomGenerator random)
      throws IOException {
    this.store = store;
    this.writerExecutor = writerExecutor;
    this.random = random;
    for (int shard = 0; shard < shardCount; shard++) {
      shardLogs.add(new ShardLog(shard, this, syncPointFile));
    }
    LogScan scan = LogScan.scanSegments(store, this::applyRecord);
    segments.addAll(scan.segmentNonces().keySet());
    diskProof = validateMarker(syncPointFile, scan, diskConfirmedCurrent);
    appender =
        new SegmentAppender(store, syncPointFile, maxSegmentBytes, scan.endPosition(), random);
    startSegment();
    for (ShardLog shardLog : shardLogs) {
      shardLog.discardDetachedEntries();
    }
  }

  public ShardLog getShardLog(int shard) {
    return shardLogs.get(shard);
  }

  public DiskProof getDiskProof() {
    return diskProof;
  }

  /** Returns the position of the oldest entry that a shard retains, or the end of the log. */
  public long getRetainedPosition() {
    // Entries that are synced but not yet indexed are in the last segment.
    long position = segments.last();
    for (ShardLog shardLog : shardLogs) {
      position = Math.min(position, shardLog.getRetainedPosition());
    }
    return position;
  }

  /** Starts a segment, so that the current one can be deleted, and returns its position. */
  public long sealSegment() throws IOException {
    isSealRequested.set(true);
    saveWrites(List.of());
    return segments.last();
  }

  /** Deletes, oldest first, the segments that end at or before {@code position}. */
  public void deleteSegmentsBefore(long position) throws IOException {
    Long firstRetainedSegment = segments.floor(position);
    if (firstRetainedSegment != null) {
      for (long segment : segments.headSet(firstRetainedSegment)) {
        store.deleteSegment(segment);
        segments.remove(segment);
      }
    }
  }

  @Override
  public void close() {
    writerExecutor.close();
  }

  /** Returns whether the disk has left a write unfinished for several seconds. */
  public boolean isStalled() {
    Long startNanos = writeStartNanos;
    long nowNanos = System.nanoTime();
    // A write that starts a segment has four syncs, and each gets the full timeout.
    return startNanos != null
        && Math.min(nowNanos - startNanos, nowNanos - appender.getLastSyncNanos())
            > STALL_TIMEOUT.toNanos();
  }

  public Duration getWriteDelay() {
    return Duration.ofMillis(writeMeter.getDelayMillis(System.nanoTime()));
  }

  public long getSyncedPosition() {
    return appender.getSyncedPosition();
  }

  /** Returns the uncompressed size of the records that have been recovered or synced. */
  public long getUncompressedPosition() {
    return uncompressedPosition.get();
  }

  /** Completes once {@code writes} are synced and have been applied to their shards' logs. */
  public CompletableFuture<Void> submitWrites(List<Write> writes) {
    var write = new PendingWrite(writes, new CompletableFuture<>());
    pendingWrites.add(write);
    writerExecutor.execute(this::writePendingRecords);
    return write.completion();
  }

  /** Like {@link #submitWrites}, but blocks. */
  void saveWrites(List<Write> writes) throws IOException {
    try {
      submitWrites(writes).join();
    } catch (CompletionException e) {
      throw new IOException("Cannot write to the log: " + e.getMessage(), e);
    }
  }

  LogRecord readRecord(EntryLocation location) throws IOException {
    Long segment = segments.floor(location.position());
    if (segment == null) {
      throw new IOException("No segment holds position=" + location.position());
    }
    ByteBuffer buffer = ByteBuffer.allocate(location.sizeBytes());
    store.read(segment, location.position() - segment, buffer);
    LogRecord record = LogRecord.decode(buffer.flip(), location.position());
    if (record == null) {
      throw new IOException("Checksum mismatch at position=" + location.position());
    }
    return record;
  }

  // Must precede the first write, which moves the marker's sync point into this log.
  private DiskProof validateMarker(
      SyncPointFile syncPointFile, LogScan scan, boolean diskConfirmedCurrent) throws IOException {
    SyncPointFile.SyncPoint syncPoint = syncPointFile.readSyncPoint();
    boolean hasLostRecords =
        scan.corrupt() || (syncPoint != null && !scan.containsSyncPoint(syncPoint));
    if (hasLostRecords) {
      logger.warn(
          "The log has lost its records after position={}. Every shard catches up from its peers before it votes.",
          scan.endPosition());
    }
    boolean isIncomplete = hasLostRecords || segments.isEmpty();
    DiskProof proof = isIncomplete ? DiskProof.NONE : syncPointFile.readProof(shardLogs.size());
    boolean isConfirmed = proof.confirmed();
    for (ShardLog log : shardLogs) {
      if (isIncomplete) {
        log.markRecordsLost();
      } else if (diskConfirmedCurrent
          && syncPointFile.readStatus(log.getShard()) == SyncPointFile.ShardStatus.UNKNOWN
          && !log.getHardState().hasLostRecords()) {
        log.markJoined();
        isConfirmed = true;
      } else if (proof.markerId() == 0 && log.hasJoined()) {
        isConfirmed = true; // The marker of data directory format 4 has no ID.
      }
    }
    long markerId = proof.markerId() == 0 ? random.nextLong() : proof.markerId();
    proof = new DiskProof(markerId, isConfirmed);
    syncPointFile.writeProof(shardLogs.size(), proof);
    return proof;
  }

  private void writePendingRecords() {
    var writes = new ArrayList<PendingWrite>();
    if (pendingWrites.drainTo(writes) == 0) {
      return;
    }
    var changes = new ArrayList<Write>();
    writes.forEach(write -> changes.addAll(write.writes()));
    long startNanos = System.nanoTime();
    writeStartNanos = startNanos;
    writeMeter.recordRequest(++writeCount, startNanos);
    try {
      if (isSealRequested.getAndSet(false) || !appender.canAppend()) {
        startSegment();
      }
      var records = new ArrayList<LogRecord>();
      changes.forEach(change -> records.addAll(LogRecords.encodeWrite(change)));
      long position = appender.getSyncedPosition();
      appender.appendRecords(records);
      for (LogRecord record : records) {
        applyRecord(record, position);
        position += record.getSizeBytes();
      }
      for (Write change : changes) {
        if (change instanceof Write.MarkJoined(int shard)) {
          shardLogs.get(shard).markJoined();
        }
      }
      writes.forEach(write -> write.completion().complete(null));
    } catch (IOException | RuntimeException e) {
      writes.forEach(write -> write.completion().completeExceptionally(e));
    } finally {
      writeStartNanos = null;
    }
    writeMeter.recordReply(writeCount, System.nanoTime());
    Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
    if (duration.compareTo(SLOW_WRITE_THRESHOLD) > 0) {
      logger.warn(
          "The disk took duration_ms={} for one write and sync of the log", duration.toMillis());
    }
  }

  // Each segment repeats every shard's state records, so that only entries keep old segments alive.
  private void startSegment() throws IOException {
    long segment = appender.getSyncedPosition();
    appender.startSegment(
        shardLogs.stream().flatMap(log -> log.getStateRecords().stream()).toList());
    segments.add(segment);
  }

  private void applyRecord(LogRecord record, long position) {
    shardLogs
        .get(record.shard())
        .applyRecord(
            record, position, uncompressedPosition.getAndAdd(record.getUncompressedBytes()));
  }
}
