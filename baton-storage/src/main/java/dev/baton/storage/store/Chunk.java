package dev.baton.storage.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The location of consecutive events of one task in a history file. The chunk holds the events
 * without their payloads, and then the payloads. See {@link ChunkFormat}.
 */
record Chunk(
    int firstSequence,
    int eventCount,
    int fileNumber,
    int offset,
    int outlineBytes,
    int payloadBytes) {
  static final int ENCODED_BYTES = 6 * Integer.BYTES;

  int getEndSequence() {
    return firstSequence + eventCount;
  }

  int getSizeBytes() {
    return outlineBytes + payloadBytes;
  }

  /** The concatenation of two encoded lists is an encoded list. */
  static byte[] encodeList(List<Chunk> chunks) {
    ByteBuffer buffer = ByteBuffer.allocate(chunks.size() * ENCODED_BYTES);
    for (Chunk chunk : chunks) {
      buffer.putInt(chunk.firstSequence).putInt(chunk.eventCount).putInt(chunk.fileNumber);
      buffer.putInt(chunk.offset).putInt(chunk.outlineBytes).putInt(chunk.payloadBytes);
    }
    return buffer.array();
  }

  static List<Chunk> decodeList(byte @Nullable [] value) {
    var chunks = new ArrayList<Chunk>();
    for (ByteBuffer buffer = ByteBuffer.wrap(value == null ? new byte[0] : value);
        buffer.hasRemaining(); ) {
      chunks.add(
          new Chunk(
              buffer.getInt(),
              buffer.getInt(),
              buffer.getInt(),
              buffer.getInt(),
              buffer.getInt(),
              buffer.getInt()));
    }
    return chunks;
  }

  /**
   * Returns the chunk of each sequence number, or null for a gap. A later chunk takes precedence.
   */
  static @Nullable Chunk[] indexBySequence(List<Chunk> chunks) {
    int endSequence = 0;
    for (Chunk chunk : chunks) {
      endSequence = Math.max(endSequence, chunk.getEndSequence());
    }
    @Nullable Chunk[] index = new Chunk[endSequence];
    for (Chunk chunk : chunks) {
      Arrays.fill(index, chunk.firstSequence, chunk.getEndSequence(), chunk);
    }
    return index;
  }
}
