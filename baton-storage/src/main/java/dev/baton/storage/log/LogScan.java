package dev.baton.storage.log;

import static dev.baton.storage.file.FileOperations.SECTOR_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The longest valid prefix of the shared log. A torn tail and a corrupt record both end it: either
 * way the prefix is a state that the disk once had, and the rejoin rules make an old disk safe.
 *
 * @param segmentNonces the nonce of each segment of the prefix, by start position
 * @param corrupt whether synced records are known to follow the prefix
 * @param invalidRecordFollows whether a record of full length follows the prefix. It may have been
 *     synced and damaged later, or its sectors may have reached the disk out of order.
 */
record LogScan(
    NavigableMap<Long, Long> segmentNonces,
    long endPosition,
    boolean corrupt,
    boolean invalidRecordFollows) {
  private static final Logger logger = LoggerFactory.getLogger(LogScan.class);

  /** Passes each record of the prefix and its position to {@code visitor}. */
  static LogScan scanSegments(SegmentStore store, ObjLongConsumer<LogRecord> visitor)
      throws IOException {
    var segmentNonces = new TreeMap<Long, Long>();
    List<Long> segments = store.listSegments();
    long position = segments.isEmpty() ? 0 : segments.getFirst();
    ByteBuffer buffer = ByteBuffer.allocate(0);
    for (long segment : segments) {
      // Invariant: a segment is created only after its predecessor is complete and synced.
      if (segment != position) {
        return new LogScan(segmentNonces, position, true, false);
      }
      try {
        int sizeBytes = Math.toIntExact(store.getSizeBytes(segment));
        if (buffer.capacity() < sizeBytes) {
          buffer = ByteBuffer.allocate(sizeBytes);
        }
        store.read(segment, 0, buffer.clear().limit(sizeBytes));
      } catch (IOException e) {
        logger.warn("Cannot read the log's segment={}: {}", segment, e.toString());
        return new LogScan(segmentNonces, position, true, false);
      }
      buffer.flip();
      for (LogRecord record; (record = LogRecord.decode(buffer, position)) != null; ) {
        if (record.type() == RecordType.SEGMENT_HEADER) {
          segmentNonces.put(segment, record.term());
        } else {
          // A repair may have overwritten the header.
          segmentNonces.putIfAbsent(segment, 0L);
          visitor.accept(record, position);
        }
        position += record.getSizeBytes();
      }
    }
    return new LogScan(segmentNonces, position, false, !isTornWrite(buffer));
  }

  /**
   * Returns whether the rest of {@code segmentBuffer} is less than one record, apart from sectors
   * of zeros. A file system can save a file's new size before its data.
   */
  private static boolean isTornWrite(ByteBuffer segmentBuffer) {
    int dataEnd = segmentBuffer.limit();
    while (dataEnd > segmentBuffer.position() && segmentBuffer.get(dataEnd - 1) == 0) {
      dataEnd--;
    }
    int sectorEnd = Math.ceilDiv(dataEnd, SECTOR_BYTES) * SECTOR_BYTES;
    return dataEnd == segmentBuffer.position()
        || LogRecord.isIncomplete(segmentBuffer.limit(Math.min(sectorEnd, segmentBuffer.limit())));
  }

  boolean containsSyncPoint(Marker.SyncPoint point) {
    return point.position() <= endPosition && segmentNonces.containsValue(point.segmentNonce());
  }
}
