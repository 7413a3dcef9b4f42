package dev.baton.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The range of positions that the segments must cover. Without it, a log that has lost its first or
 * last records looks intact. Unlike the {@link Marker}, it survives a reboot.
 *
 * <p>The file holds the start (8 bytes), the end (8) and their CRC32C (4). It is overwritten in
 * place, within one sector. The end is never after the synced position, but may lag behind it after
 * a power loss.
 */
public final class LogBounds {
  private static final int CHECKSUM_OFFSET = 2 * Long.BYTES;
  private static final int SIZE_BYTES = CHECKSUM_OFFSET + Integer.BYTES;
  private static final long UNREACHABLE_POSITION = Long.MAX_VALUE;

  private final SegmentStore store;
  private long startPosition;
  private long endPosition;

  /** Reads the bounds. If they are missing or damaged, no log covers them. */
  LogBounds(SegmentStore store) {
    this.store = store;
    ByteBuffer buffer = ByteBuffer.allocate(SIZE_BYTES);
    try {
      store.readBounds(buffer);
      startPosition = buffer.getLong(0);
      endPosition = buffer.getLong(Long.BYTES);
      if (!encodeBounds(startPosition, endPosition).equals(buffer.rewind())) {
        endPosition = UNREACHABLE_POSITION;
      }
    } catch (IOException _) {
      endPosition = UNREACHABLE_POSITION;
    }
  }

  /** Durably writes bounds that every log covers, for a log of a format that had none. */
  public static void writeEmptyBounds(SegmentStore store) throws IOException {
    store.writeBounds(encodeBounds(UNREACHABLE_POSITION, 0));
    store.syncBounds();
  }

  synchronized boolean isCoveredBy(LogScan scan) {
    return !scan.segmentNonces().isEmpty()
        && scan.segmentNonces().firstKey() <= startPosition
        && scan.endPosition() >= endPosition;
  }

  /** Durably makes every recovery report a loss, until the next {@link #writeEndPosition}. */
  void invalidateBounds() throws IOException {
    writeEndPosition(UNREACHABLE_POSITION);
    store.syncBounds();
  }

  /** Returns once the segments before {@code position} may be deleted. */
  void saveStartPosition(long position) throws IOException {
    synchronized (this) {
      startPosition = position;
      store.writeBounds(encodeBounds(startPosition, endPosition));
    }
    store.syncBounds();
  }

  synchronized void writeEndPosition(long position) throws IOException {
    store.writeBounds(encodeBounds(startPosition, position));
    endPosition = position;
  }

  private static ByteBuffer encodeBounds(long startPosition, long endPosition) {
    ByteBuffer buffer = ByteBuffer.allocate(SIZE_BYTES).putLong(startPosition).putLong(endPosition);
    var checksum = new CRC32C();
    checksum.update(buffer.slice(0, CHECKSUM_OFFSET));
    return buffer.putInt((int) checksum.getValue()).flip();
  }
}
