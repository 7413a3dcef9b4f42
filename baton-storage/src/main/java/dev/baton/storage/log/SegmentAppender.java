package dev.baton.storage.log;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Writes and syncs records at the end of the shared log. One thread uses it at a time. */
final class SegmentAppender {
  private static final int MAX_BUFFER_BYTES = 1 << 20;

  private final SegmentStore store;
  private final Marker marker;
  private final LogBounds bounds;
  private final long maxSegmentBytes;
  private final ByteBuffer buffer;
  private final Random nonceGenerator = new SecureRandom();
  private long segment;
  private long segmentNonce;
  private boolean tailValid;
  private volatile long syncedPosition;
  private volatile long lastSyncNanos = System.nanoTime();

  SegmentAppender(
      SegmentStore store, Marker marker, LogBounds bounds, long maxSegmentBytes, long endPosition) {
    this.store = store;
    this.marker = marker;
    this.bounds = bounds;
    this.maxSegmentBytes = maxSegmentBytes;
    this.buffer = ByteBuffer.allocateDirect((int) Math.min(maxSegmentBytes, MAX_BUFFER_BYTES));
    this.syncedPosition = endPosition;
  }

  long getSyncedPosition() {
    return syncedPosition;
  }

  /** Returns the end of the last sync of a segment or of the directory. */
  long getLastSyncNanos() {
    return lastSyncNanos;
  }

  /** Returns false before the first segment, after a failure, and when the segment is full. */
  boolean canAppend() {
    return tailValid && syncedPosition - segment < maxSegmentBytes;
  }

  /**
   * Discards everything after the synced position, and starts a segment there with {@code
   * preamble}. A failed sync is never retried, because the kernel may have dropped the pages.
   */
  void startSegment(List<LogRecord> preamble) throws IOException {
    tailValid = false;
    for (long existingSegment : store.listSegments().reversed()) {
      if (existingSegment < syncedPosition) {
        // After a process crash this also syncs the records that recovery read from the page cache.
        store.truncate(existingSegment, syncedPosition - existingSegment);
        store.sync(existingSegment);
        lastSyncNanos = System.nanoTime();
        break;
      }
      store.deleteSegment(existingSegment);
    }
    segment = syncedPosition;
    segmentNonce = nonceGenerator.nextLong();
    store.createSegment(segment);
    lastSyncNanos = System.nanoTime();
    var records = new ArrayList<>(preamble);
    records.addFirst(
        new LogRecord(RecordType.SEGMENT_HEADER, 0, segment, segmentNonce, ByteString.EMPTY));
    appendRecords(records);
  }

  /** Returns after {@code records} are synced and the marker covers them. */
  void appendRecords(List<LogRecord> records) throws IOException {
    tailValid = false;
    long position = syncedPosition;
    buffer.clear();
    for (LogRecord record : records) {
      if (record.getSizeBytes() > buffer.remaining()) {
        position += drainBuffer(buffer, position);
      }
      if (record.getSizeBytes() <= buffer.capacity()) {
        record.encode(buffer, position + buffer.position());
      } else {
        ByteBuffer largeBuffer = ByteBuffer.allocate(record.getSizeBytes());
        record.encode(largeBuffer, position);
        position += drainBuffer(largeBuffer, position);
      }
    }
    position += drainBuffer(buffer, position);
    store.sync(segment);
    lastSyncNanos = System.nanoTime();
    bounds.writeEndPosition(position);
    marker.writeSyncPoint(new Marker.SyncPoint(segmentNonce, position));
    syncedPosition = position;
    tailValid = true;
  }

  private int drainBuffer(ByteBuffer source, long position) throws IOException {
    int sizeBytes = source.position();
    store.write(segment, position - segment, source.flip());
    source.clear();
    return sizeBytes;
  }
}
