package dev.baton.journal.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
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

  private record PendingWrite(List<LogRecord> records, CompletableFuture<Void> completion) {}

  private final SegmentStore store;
  private final List<ShardLog> shardLogs = new ArrayList<>();
  private final NavigableSet<Long> segments = new ConcurrentSkipListSet<>();
  private final SegmentAppender appender;
  // Bounded by the number of calling threads, because each waits for its own write.
  private final BlockingQueue<PendingWrite> pendingWrites = new LinkedBlockingQueue<>();
  private final ExecutorService writerExecutor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log-writer").daemon().factory());
  private volatile @Nullable Long writeStartNanos;
  private volatile boolean lastWriteSlow;

  /**
   * Recovers the log. The caller keeps ownership of {@code store} and {@code marker}.
   *
   * @param diskConfirmedCurrent replaces a missing marker. It is ignored if the log is empty or is
   *     known to have lost records.
   */
  public SharedLog(
      SegmentStore store,
      Marker marker,
      int shardCount,
      long maxSegmentBytes,
      boolean diskConfirmedCurrent)
      throws IOException {
    this.store = store;
    for (int shard = 0; shard < shardCount; shard++) {
      shardLogs.add(new ShardLog(shard, this, marker));
    }
    LogScan scan = LogScan.scanSegments(store, this::applyRecord);
    segments.addAll(scan.segmentNonces().keySet());
    validateMarker(marker, scan, diskConfirmedCurrent);
    appender = new SegmentAppender(store, marker, maxSegmentBytes, scan.endPosition());
    startSegment();
    for (ShardLog shardLog : shardLogs) {
      shardLog.discardDetachedEntries();
    }
  }

  public ShardLog getShardLog(int shard) {
    return shardLogs.get(shard);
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

  boolean isStalled() {
    Long startNanos = writeStartNanos;
    long nowNanos = System.nanoTime();
    // A write that starts a segment has four syncs, and each gets the full timeout.
    return startNanos != null
        && Math.min(nowNanos - startNanos, nowNanos - appender.getLastSyncNanos())
            > STALL_TIMEOUT.toNanos();
  }

  public boolean isLastWriteSlow() {
    return lastWriteSlow;
  }

  public long getSyncedPosition() {
    return appender.getSyncedPosition();
  }

  /** Blocks until {@code records} are synced and have been applied to their shard's log. */
  void writeRecords(List<LogRecord> records) throws IOException {
    var write = new PendingWrite(records, new CompletableFuture<>());
    pendingWrites.add(write);
    writerExecutor.execute(this::writePendingRecords);
    try {
      write.completion().join();
    } catch (CompletionException e) {
      throw new IOException("Cannot write to the log: " + e.getMessage(), e);
    }
  }

  ByteBuffer readPayload(EntryLocation location) throws IOException {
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
    return buffer.position(location.sizeBytes() - record.payload().size()).slice();
  }

  // Must precede the first write, which moves the marker's sync point into this log.
  private void validateMarker(Marker marker, LogScan scan, boolean diskConfirmedCurrent)
      throws IOException {
    Marker.SyncPoint syncPoint = marker.readSyncPoint();
    boolean hasLostRecords =
        scan.corrupt() || (syncPoint != null && !scan.containsSyncPoint(syncPoint));
    if (hasLostRecords) {
      logger.warn(
          "The log has lost its records after position={}. Every shard catches up from its peers before it votes.",
          scan.endPosition());
    }
    for (int shard = 0; shard < shardLogs.size(); shard++) {
      if (hasLostRecords || segments.isEmpty()) {
        marker.writeStatus(shard, Marker.ShardStatus.INCOMPLETE);
      } else if (diskConfirmedCurrent && marker.readStatus(shard) == Marker.ShardStatus.UNKNOWN) {
        marker.writeStatus(shard, Marker.ShardStatus.JOINED);
      }
    }
  }

  private void writePendingRecords() {
    var writes = new ArrayList<PendingWrite>();
    if (pendingWrites.drainTo(writes) == 0) {
      return;
    }
    var records = new ArrayList<LogRecord>();
    writes.forEach(write -> records.addAll(write.records()));
    long startNanos = System.nanoTime();
    writeStartNanos = startNanos;
    try {
      if (!appender.canAppend()) {
        startSegment();
      }
      long position = appender.getSyncedPosition();
      appender.appendRecords(records);
      for (LogRecord record : records) {
        applyRecord(record, position);
        position += record.getSizeBytes();
      }
      writes.forEach(write -> write.completion().complete(null));
    } catch (IOException | RuntimeException e) {
      writes.forEach(write -> write.completion().completeExceptionally(e));
    } finally {
      writeStartNanos = null;
    }
    Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
    lastWriteSlow = duration.compareTo(SLOW_WRITE_THRESHOLD) > 0;
    if (lastWriteSlow) {
      logger.warn(
          "The disk took duration_ms={} for one write and sync of the log", duration.toMillis());
    }
  }

  // Each segment repeats every vote and snapshot, so that only entries keep old segments alive.
  private void startSegment() throws IOException {
    long segment = appender.getSyncedPosition();
    appender.startSegment(
        shardLogs.stream().flatMap(log -> log.getStateRecords().stream()).toList());
    segments.add(segment);
  }

  private void applyRecord(LogRecord record, long position) {
    shardLogs.get(record.shard()).applyRecord(record, position);
  }
}
