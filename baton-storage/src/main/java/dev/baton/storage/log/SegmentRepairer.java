package dev.baton.storage.log;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds damage in the segments of an open log, and overwrites it with padding. Recovery would
 * otherwise cut the log there, and delete writes that were acknowledged after the damage.
 *
 * <p>Only retained entries cannot be restated from memory, so their shards discard them first.
 */
public final class SegmentRepairer {
  private static final Logger logger = LoggerFactory.getLogger(SegmentRepairer.class);
  private static final int BLOCK_BYTES = 4096;

  private record RetainedEntry(ShardLog log, long index, EntryLocation location) {}

  private final SharedLog sharedLog;
  private final SegmentStore store;
  private final NavigableSet<Long> segments;
  private final List<ShardLog> shardLogs;
  private final Set<Long> damagedSegments = ConcurrentHashMap.newKeySet();
  private long lastVerifiedSegment = -1;

  SegmentRepairer(
      SharedLog sharedLog,
      SegmentStore store,
      NavigableSet<Long> segments,
      List<ShardLog> shardLogs) {
    this.sharedLog = sharedLog;
    this.store = store;
    this.segments = segments;
    this.shardLogs = shardLogs;
  }

  /** Verifies the checksums of one segment, in round-robin order, and starts its repair. */
  public synchronized void verifyNextSegment() throws IOException {
    lastVerifiedSegment =
        Objects.requireNonNullElse(segments.higher(lastVerifiedSegment), segments.first());
    ByteBuffer contents = readSegment(lastVerifiedSegment);
    skipValidRecords(lastVerifiedSegment, contents);
    if (contents.hasRemaining()) {
      damagedSegments.add(lastVerifiedSegment);
    }
    repairSegments();
  }

  void reportDamage(long position) {
    Long segment = segments.floor(position);
    if (segment != null) {
      damagedSegments.add(segment);
    }
  }

  /** Does nothing while a shard has yet to discard a corrupt entry. That shard calls it again. */
  synchronized void repairSegments() throws IOException {
    damagedSegments.retainAll(segments);
    for (long segment : List.copyOf(damagedSegments)) {
      if (shardLogs.stream().noneMatch(ShardLog::hasCorruptEntry) && tryRepairSegment(segment)) {
        damagedSegments.remove(segment);
      }
    }
  }

  private boolean tryRepairSegment(long segment) throws IOException {
    var entriesByPosition = new TreeMap<Long, RetainedEntry>();
    long requiredPosition =
        sharedLog.callOnWriterThread(() -> supersedeRecords(segment, entriesByPosition));
    ByteBuffer contents = readSegment(segment);
    if (markCorruptEntries(segment, contents, entriesByPosition.values())) {
      return false;
    }
    for (skipValidRecords(segment, contents);
        contents.hasRemaining();
        skipValidRecords(segment, contents)) {
      long position = segment + contents.position();
      long endPosition =
          Objects.requireNonNullElse(
              entriesByPosition.higherKey(position), segment + contents.limit());
      logger.warn("Overwriting damaged log records from position={} to {}", position, endPosition);
      byte[] payload = new byte[(int) (endPosition - position) - LogRecord.HEADER_BYTES];
      new LogRecord(
              RecordType.PADDING, 0, requiredPosition, 0, UnsafeByteOperations.unsafeWrap(payload))
          .encode(contents, position);
    }
    // Whole blocks, because a partial write of an unreadable block fails.
    store.write(segment, 0, contents.flip());
    store.sync(segment);
    return true;
  }

  /**
   * Collects the retained entries of {@code segment}, and returns the position from which recovery
   * needs none of its other records.
   */
  private long supersedeRecords(long segment, Map<Long, RetainedEntry> entriesByPosition)
      throws IOException {
    sharedLog.startSegment();
    var records = new ArrayList<LogRecord>();
    for (ShardLog log : shardLogs) {
      log.listEntriesBetween(segment, getEndPosition(segment))
          .forEach(
              (index, location) ->
                  entriesByPosition.put(
                      location.position(), new RetainedEntry(log, index, location)));
      records.addAll(log.getRangeRecords());
    }
    return sharedLog.appendRecords(records);
  }

  private static boolean markCorruptEntries(
      long segment, ByteBuffer contents, Collection<RetainedEntry> entries) {
    boolean hasCorruptEntry = false;
    for (RetainedEntry entry : entries) {
      long position = entry.location().position();
      if (LogRecord.decode(contents.duplicate().position((int) (position - segment)), position)
          == null) {
        entry.log().markCorrupt(entry.index(), entry.location());
        hasCorruptEntry = true;
      }
    }
    return hasCorruptEntry;
  }

  private static void skipValidRecords(long segment, ByteBuffer contents) {
    while (LogRecord.decode(contents, segment + contents.position()) != null) {
      // Each call consumes one record.
    }
  }

  /** Returns random bytes for an unreadable block, so that its records fail their checksums. */
  private ByteBuffer readSegment(long segment) {
    ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(getEndPosition(segment) - segment));
    for (int offset = 0; offset < contents.limit(); offset += BLOCK_BYTES) {
      int sizeBytes = Math.min(BLOCK_BYTES, contents.limit() - offset);
      try {
        store.read(segment, offset, contents.slice(offset, sizeBytes));
      } catch (IOException _) {
        byte[] randomBytes = new byte[sizeBytes];
        ThreadLocalRandom.current().nextBytes(randomBytes);
        contents.put(offset, randomBytes);
      }
    }
    return contents;
  }

  private long getEndPosition(long segment) {
    long syncedPosition = sharedLog.getSyncedPosition();
    return Objects.requireNonNullElse(segments.higher(segment), syncedPosition);
  }
}
