package dev.baton.storage.log;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.baton.core.port.DelayMeter;
import dev.baton.raft.HardState;
import dev.baton.raft.Write;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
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

  private static final Duration MAX_WRITE_SAMPLE_AGE = Duration.ofSeconds(5);
  private static final Duration SLOW_WRITE_THRESHOLD = Duration.ofMillis(500);

  private record PendingWrite(List<LogRecord> records, CompletableFuture<Void> completion) {}

  private final SegmentStore store;
  private final List<ShardLog> shardLogs = new ArrayList<>();
  private final NavigableSet<Long> segments = new ConcurrentSkipListSet<>();
  private final Marker marker;
  private final LogBounds bounds;
  private final SegmentAppender appender;
  private final SegmentRepairer repairer;
  // Bounded by the number of calling threads, because each waits for its own write.
  private final BlockingQueue<PendingWrite> pendingWrites = new LinkedBlockingQueue<>();
  private final ExecutorService writerExecutor;
  private final AtomicLong uncompressedPosition = new AtomicLong();
  private volatile @Nullable Long writeStartNanos;
  private volatile boolean lastWriteSlow;
  private final DelayMeter writeMeter = new DelayMeter(MAX_WRITE_SAMPLE_AGE);

  /**
   * Recovers the log. The caller keeps ownership of {@code store} and {@code marker}.
   *
   * @param diskConfirmedCurrent replaces a missing marker. It is ignored if the log is empty or may
   *     have lost records.
   */
  public SharedLog(
      SegmentStore store,
      Marker marker,
      int shardCount,
      long maxSegmentBytes,
      boolean diskConfirmedCurrent)
      throws IOException {
    this(
        store,
        marker,
        shardCount,
        maxSegmentBytes,
        diskConfirmedCurrent,
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log-writer").daemon().factory()));
  }

  /** Takes ownership of {@code writerExecutor}, which must run one task at a time, in order. */
  public SharedLog(
      SegmentStore store,
      Marker marker,
      int shardCount,
      long maxSegmentBytes,
      boolean diskConfirmedCurrent,
      ExecutorService writerExecutor)
      throws IOException {
    this.writerExecutor = writerExecutor;
    this.store = store;
    this.marker = marker;
    bounds = new LogBounds(store);
    repairer = new SegmentRepairer(this, store, segments, shardLogs);
    LogScan scan = replaySegments(shardCount);
    segments.addAll(scan.segmentNonces().keySet());
    validateMarker(scan);
    if (scan.invalidRecordFollows()) {
      logger.warn(
          "Dropping the invalid record at position={} and those after it. They may have been acknowledged, so --confirm-disk-current is ignored.",
          scan.endPosition());
    }
    long endPosition = segments.isEmpty() ? deleteAllSegments() : scan.endPosition();
    appender = new SegmentAppender(store, marker, bounds, maxSegmentBytes, endPosition);
    startSegment();
    bounds.saveStartPosition(segments.first());
    for (ShardLog shardLog : shardLogs) {
      shardLog.discardDetachedEntries();
      int shard = shardLog.getShard();
      if (marker.readStatus(shard) != Marker.ShardStatus.UNKNOWN) {
        continue;
      }
      if (scan.invalidRecordFollows()) {
        marker.writeStatus(shard, Marker.ShardStatus.INCOMPLETE);
      } else if (diskConfirmedCurrent) {
        shardLog.confirmDisk();
      }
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

  /** Returns the position up to which the oldest segments have {@code sizeBytes}, rounded up. */
  public long findSegmentStartAfter(long sizeBytes) {
    return requireNonNullElse(segments.ceiling(segments.first() + sizeBytes), segments.last());
  }

  /** Deletes, oldest first, the segments that end at or before {@code position}. */
  public void deleteSegmentsBefore(long position) throws IOException {
    Long firstRetainedSegment = segments.floor(position);
    if (firstRetainedSegment == null || firstRetainedSegment.equals(segments.first())) {
      return;
    }
    bounds.saveStartPosition(firstRetainedSegment);
    synchronized (repairer) {
      for (long segment : segments.headSet(firstRetainedSegment)) {
        store.deleteSegment(segment);
        segments.remove(segment);
      }
    }
  }

  /** Makes a later loss of the records that are synced now detectable after a power loss. */
  public void syncBounds() throws IOException {
    store.syncBounds();
  }

  public SegmentRepairer getRepairer() {
    return repairer;
  }

  /** Starts a segment, so that the last one can be deleted, and returns its position. */
  public long rotateSegment() throws IOException {
    return callOnWriterThread(
        () -> {
          startSegment();
          return segments.last();
        });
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

  /** Returns the current duration of a write and its sync, which rises while one is unfinished. */
  public Duration getWriteDelay() {
    return Duration.ofMillis(writeMeter.getDelayMillis(System.nanoTime()));
  }

  public boolean isLastWriteSlow() {
    return lastWriteSlow;
  }

  public long getSyncedPosition() {
    return appender.getSyncedPosition();
  }

  /** Returns the uncompressed size of the records that have been recovered or synced. */
  public long getUncompressedPosition() {
    return uncompressedPosition.get();
  }

  /**
   * Saves the writes of the Raft core. A later write would follow a failed one, so the caller must
   * wait for the result before it submits more.
   */
  public CompletableFuture<Void> submitWrites(List<Write> writes) {
    return submitRecords(LogRecords.encodeWrites(writes)).thenRun(() -> setMarkers(writes));
  }

  /** Records that the logs of {@code shards} are empty because the cluster is being created. */
  public void saveNewShards(List<Integer> shards) throws IOException {
    awaitWrite(
        submitWrites(
            shards.stream()
                .filter(shard -> getShardLog(shard).getHardState().equals(HardState.EMPTY))
                .<Write>map(shard -> new Write.SaveHardState(shard, HardState.NEW_SHARD))
                .toList()));
  }

  private CompletableFuture<Void> submitRecords(List<LogRecord> records) {
    var write = new PendingWrite(records, new CompletableFuture<>());
    pendingWrites.add(write);
    writerExecutor.execute(this::writePendingRecords);
    return write.completion();
  }

  private void setMarkers(List<Write> writes) {
    try {
      for (Write write : writes) {
        if (write instanceof Write.MarkJoined(int shard)) {
          shardLogs.get(shard).setMarker();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Blocks until {@code task} has run. No other write changes a shard's log meanwhile. */
  <T> T callOnWriterThread(Callable<T> task) throws IOException {
    var result = new CompletableFuture<T>();
    writerExecutor.execute(
        () -> {
          writeStartNanos = System.nanoTime();
          try {
            result.complete(task.call());
          } catch (Exception e) {
            result.completeExceptionally(e);
          } finally {
            writeStartNanos = null;
          }
        });
    return awaitWrite(result);
  }

  /** Syncs and applies {@code records} on the writer thread, and returns the end of the log. */
  long appendRecords(List<LogRecord> records) throws IOException {
    if (!appender.canAppend()) {
      startSegment();
    }
    long position = appender.getSyncedPosition();
    appender.appendRecords(records);
    for (LogRecord record : records) {
      shardLogs
          .get(record.shard())
          .applyRecord(record, position, advanceUncompressedPosition(record));
      position += record.getSizeBytes();
    }
    return position;
  }

  List<ShardLog> getShardLogs() {
    return shardLogs;
  }

  void attachMarker() throws IOException {
    marker.attachFile(shardLogs.size());
  }

  private long advanceUncompressedPosition(LogRecord record) {
    return uncompressedPosition.getAndAdd(record.getUncompressedBytes());
  }

  static <T> T awaitWrite(CompletableFuture<T> completion) throws IOException {
    try {
      return completion.join();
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

  private LogScan replaySegments(int shardCount) throws IOException {
    shardLogs.clear();
    for (int shard = 0; shard < shardCount; shard++) {
      shardLogs.add(new ShardLog(shard, this, marker));
    }
    var paddingsByRequiredPosition = new TreeMap<Long, Long>();
    LogScan scan =
        LogScan.scanSegments(
            store,
            (record, position) -> {
              if (record.type() == RecordType.PADDING) {
                paddingsByRequiredPosition.putIfAbsent(record.index(), position);
              } else {
                shardLogs
                    .get(record.shard())
                    .replayRecord(record, position, advanceUncompressedPosition(record));
              }
            });
    Map.Entry<Long, Long> padding = paddingsByRequiredPosition.higherEntry(scan.endPosition());
    if (padding == null) {
      return scan;
    }
    // The records that replaced the overwritten ones are lost too, so the valid prefix ends here.
    long segment = requireNonNull(scan.segmentNonces().floorKey(padding.getValue()));
    bounds.invalidateBounds();
    store.truncate(segment, padding.getValue() - segment);
    return replaySegments(shardCount);
  }

  // Must precede the first write, which removes the evidence of a loss.
  private void validateMarker(LogScan scan) throws IOException {
    Marker.SyncPoint syncPoint = marker.readSyncPoint(shardLogs.size());
    boolean isDamaged = scan.corrupt() || !bounds.isCoveredBy(scan);
    if (isDamaged || (syncPoint != null && !scan.containsSyncPoint(syncPoint))) {
      if (syncPoint != null || !store.listSegments().isEmpty()) {
        logger.warn(
            "The log has lost its records before position={} or after position={}. Every shard catches up from its peers before it votes.",
            segments.isEmpty() ? scan.endPosition() : segments.first(),
            scan.endPosition());
      }
      bounds.invalidateBounds();
      // A disk that is put back lacks nothing of the shards that have not joined in its absence.
      boolean isPutBack = !isDamaged && marker.matchesReplacedLog(scan, shardLogs.size());
      for (ShardLog shardLog : shardLogs) {
        if (!isPutBack || marker.readStatus(shardLog.getShard()) != Marker.ShardStatus.REPLACED) {
          shardLog.markRecordsLost();
        }
      }
      marker.detachFile();
    }
  }

  /**
   * Returns a position after the deleted segments, so that a new log reuses none of their names.
   */
  private long deleteAllSegments() throws IOException {
    long position = 0;
    for (long segment : store.listSegments()) {
      store.deleteSegment(segment);
      position = segment + 1;
    }
    return position;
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
    writeMeter.recordRequest(startNanos, startNanos);
    try {
      appendRecords(records);
      writes.forEach(write -> write.completion().complete(null));
    } catch (IOException | RuntimeException e) {
      writes.forEach(write -> write.completion().completeExceptionally(e));
    } finally {
      writeStartNanos = null;
      writeMeter.recordReply(startNanos, System.nanoTime());
    }
    Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
    if (duration.toMillis() > 60) dev.baton.protocol.StageTrace.note("ls:" + (records.stream().mapToLong(LogRecord::getSizeBytes).sum() >> 20) + ":" + duration.toMillis());
    lastWriteSlow = duration.compareTo(SLOW_WRITE_THRESHOLD) > 0;
    if (duration.toMillis() > 200) {
      logger.warn(
          "The disk took duration_ms={} for one write and sync of the log", duration.toMillis());
    }
  }

  // Each segment repeats every vote and snapshot, so that only entries keep old segments alive.
  // Runs on the writer thread, or during recovery.
  void startSegment() throws IOException {
    long segment = appender.getSyncedPosition();
    appender.startSegment(
        shardLogs.stream().flatMap(log -> log.getStateRecords().stream()).toList());
    segments.add(segment);
  }
}
