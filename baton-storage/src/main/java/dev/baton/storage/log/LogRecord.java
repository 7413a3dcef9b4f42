package dev.baton.storage.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The unit of the shared log. On disk: CRC32C of the remainder combined with the position in the
 * log (4 bytes), record size (4), type (1), shard (4), index (8), term (8) and the payload.
 */
public record LogRecord(RecordType type, int shard, long index, long term, ByteString payload) {
  private static final int CHECKSUM_BYTES = Integer.BYTES;
  static final int HEADER_BYTES = 29;

  int getSizeBytes() {
    return HEADER_BYTES + payload.size();
  }

  int getUncompressedBytes() {
    return type == RecordType.DATA || type == RecordType.RELOCATED_DATA
        ? HEADER_BYTES + EntryCompression.getUncompressedBytes(payload)
        : getSizeBytes();
  }

  <M> M parsePayload(Parser<M> parser) {
    try {
      return parser.parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  void encode(ByteBuffer target, long position) {
    int offset = target.position();
    target
        .putInt(0)
        .putInt(getSizeBytes())
        .put(type.code)
        .putInt(shard)
        .putLong(index)
        .putLong(term);
    payload.copyTo(target);
    target.putInt(offset, computeChecksum(target, offset, getSizeBytes(), position));
  }

  /**
   * Consumes the next record of {@code source}, whose memory the payload shares. Returns null and
   * consumes nothing if the record is incomplete or fails its checksum.
   */
  static @Nullable LogRecord decode(ByteBuffer source, long position) {
    if (source.remaining() < HEADER_BYTES) {
      return null;
    }
    int offset = source.position();
    ByteBuffer fields = source.slice();
    int checksum = fields.getInt();
    int sizeBytes = fields.getInt();
    if (sizeBytes < HEADER_BYTES
        || sizeBytes > source.remaining()
        || checksum != computeChecksum(source, offset, sizeBytes, position)) {
      return null;
    }
    source.position(offset + sizeBytes);
    return new LogRecord(
        RecordType.fromCode(fields.get()),
        fields.getInt(),
        fields.getLong(),
        fields.getLong(),
        UnsafeByteOperations.unsafeWrap(fields.limit(sizeBytes)));
  }

  /** Returns whether {@code source} ends before the end of its next record. */
  static boolean isIncomplete(ByteBuffer source) {
    return source.remaining() < HEADER_BYTES
        || source.getInt(source.position() + CHECKSUM_BYTES) > source.remaining();
  }

  private static int computeChecksum(
      ByteBuffer buffer, int recordOffset, int sizeBytes, long position) {
    var checksum = new CRC32C();
    checksum.update(buffer.slice(recordOffset + CHECKSUM_BYTES, sizeBytes - CHECKSUM_BYTES));
    return (int) checksum.getValue() ^ Long.hashCode(position);
  }
}
