package dev.baton.storage.store;

import dev.baton.protocol.EventPayload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The bytes of a {@link Chunk}. The outline section has its own CRC32C (4 bytes) and that of the
 * payload section (4). Then, for each event: the length of its remainder (4), the offset (4) and
 * length (4) of its payload, and the remainder. The payload section has the payloads, in order.
 */
final class ChunkFormat {
  private static final int CHUNK_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int EVENT_HEADER_BYTES = 3 * Integer.BYTES;

  private ChunkFormat() {}

  static Chunk appendChunk(
      HistoryAppender appender, long instance, int firstSequence, List<ByteBuffer> events)
      throws IOException {
    var payloads = new EventPayload[events.size()];
    int outlineBytes = CHUNK_HEADER_BYTES;
    int payloadBytes = 0;
    for (int index = 0; index < payloads.length; index++) {
      payloads[index] = EventPayload.findPayload(events.get(index));
      outlineBytes += EVENT_HEADER_BYTES + events.get(index).remaining() - payloads[index].length();
      payloadBytes += payloads[index].length();
    }
    ByteBuffer outline = ByteBuffer.allocate(outlineBytes).position(CHUNK_HEADER_BYTES);
    var payloadChecksum = new CRC32C();
    for (int index = 0; index < payloads.length; index++) {
      ByteBuffer event = events.get(index);
      int offset = payloads[index].offset();
      int length = payloads[index].length();
      int payloadStart = event.arrayOffset() + event.position() + offset;
      outline.putInt(event.remaining() - length).putInt(offset).putInt(length);
      outline.put(event.array(), payloadStart - offset, offset);
      outline.put(event.array(), payloadStart + length, event.remaining() - offset - length);
      payloadChecksum.update(event.array(), payloadStart, length);
    }
    outline.putInt(Integer.BYTES, (int) payloadChecksum.getValue());
    outline.putInt(
        0, computeOutlineChecksum(outline.array(), outlineBytes, instance, firstSequence));

    HistoryAppender.Position position = appender.startChunk();
    appender.appendBytes(outline.array(), 0, outlineBytes);
    for (int index = 0; index < payloads.length; index++) {
      ByteBuffer event = events.get(index);
      int payloadStart = event.arrayOffset() + event.position() + payloads[index].offset();
      appender.appendBytes(event.array(), payloadStart, payloads[index].length());
    }
    return new Chunk(
        firstSequence,
        events.size(),
        position.fileNumber(),
        position.offset(),
        outlineBytes,
        payloadBytes);
  }

  /** Returns the events of {@code chunk}, or their outlines unless {@code includePayloads}. */
  static byte[][] readChunk(HistoryFiles files, long instance, Chunk chunk, boolean includePayloads)
      throws IOException {
    byte[] bytes =
        files.readBytes(
            chunk.fileNumber(),
            chunk.offset(),
            includePayloads ? chunk.getSizeBytes() : chunk.outlineBytes());
    ByteBuffer outline = ByteBuffer.wrap(bytes);
    int outlineChecksum = outline.getInt();
    int payloadChecksum = outline.getInt();
    if (outlineChecksum
            != computeOutlineChecksum(bytes, chunk.outlineBytes(), instance, chunk.firstSequence())
        || (includePayloads
            && payloadChecksum != computeChecksum(bytes, chunk.outlineBytes(), bytes.length))) {
      throw new CorruptHistoryException(
          "Checksum mismatch in %s of instance=%d".formatted(chunk, instance));
    }
    ByteBuffer payloads = ByteBuffer.wrap(bytes).position(chunk.outlineBytes());
    byte[][] events = new byte[chunk.eventCount()][];
    for (int index = 0; index < events.length; index++) {
      int remainderBytes = outline.getInt();
      var payload = new EventPayload(outline.getInt(), outline.getInt());
      int readPayloadBytes = includePayloads ? payload.length() : 0;
      byte[] event = new byte[remainderBytes + readPayloadBytes];
      outline.get(event, 0, payload.offset());
      payloads.get(event, payload.offset(), readPayloadBytes);
      outline.get(event, payload.offset() + readPayloadBytes, remainderBytes - payload.offset());
      events[index] = includePayloads ? event : payload.convertToOutline(event);
    }
    return events;
  }

  /** Includes the chunk's identity, so that a read of another task's chunk fails. */
  private static int computeOutlineChecksum(
      byte[] bytes, int outlineBytes, long instance, int firstSequence) {
    return computeChecksum(bytes, Integer.BYTES, outlineBytes)
        ^ Long.hashCode(instance * 0x9e3779b97f4a7c15L + firstSequence + 1);
  }

  private static int computeChecksum(byte[] bytes, int startOffset, int endOffset) {
    var checksum = new CRC32C();
    checksum.update(bytes, startOffset, endOffset - startOffset);
    return (int) checksum.getValue();
  }
}
