package dev.baton.storage.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The files of the shared log. A segment is identified by its start position: the number of bytes
 * in all earlier segments, deleted ones included. Methods are thread-safe.
 */
public interface SegmentStore extends Closeable {
  /** Returns the start positions in ascending order. */
  List<Long> listSegments();

  /** Durably creates an empty segment. */
  void createSegment(long segment) throws IOException;

  /** Durably deletes a segment. */
  void deleteSegment(long segment) throws IOException;

  long getSizeBytes(long segment) throws IOException;

  /** Fills {@code target}. */
  void read(long segment, long offset, ByteBuffer target) throws IOException;

  /** Writes all of {@code source}. Any part of it may be lost until {@link #sync} returns. */
  void write(long segment, long offset, ByteBuffer source) throws IOException;

  /** Shortens a segment. The change may be lost until {@link #sync} returns. */
  void truncate(long segment, long sizeBytes) throws IOException;

  void sync(long segment) throws IOException;

  /** Fills {@code target} with the encoded {@link LogBounds}. */
  void readBounds(ByteBuffer target) throws IOException;

  /** Overwrites the bounds. The change may be lost until {@link #syncBounds} returns. */
  void writeBounds(ByteBuffer source) throws IOException;

  void syncBounds() throws IOException;
}
