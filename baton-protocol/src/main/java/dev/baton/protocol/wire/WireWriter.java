package dev.baton.protocol.wire;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/**
 * Serializes fields into a reusable array that grows. Like the generated classes, it omits a field
 * that has its default value, unless the method says otherwise, and writes the shortest varints.
 */
public final class WireWriter {
  /** A tag, and a varint or a fixed64. */
  private static final int MAX_SCALAR_FIELD_BYTES = 15;

  /** Fits 128 to 16,383 bytes. A shorter message is cheap to move, and a longer one is rare. */
  private static final int RESERVED_LENGTH_BYTES = 2;

  private byte[] bytes;
  private int sizeBytes;

  public WireWriter() {
    this(0);
  }

  public WireWriter(int capacityBytes) {
    bytes = new byte[capacityBytes];
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the bytes that have been written. Further fields do not change them. */
  public Slice getSlice() {
    return new Slice(bytes, 0, sizeBytes);
  }

  /** Empties this writer, and halves its array if nearly all of that was unused. */
  public WireWriter clear() {
    if (sizeBytes < bytes.length / 64 && bytes.length > 4096) {
      bytes = new byte[bytes.length / 2];
    }
    sizeBytes = 0;
    return this;
  }

  /** For int64 and uint64. */
  public WireWriter writeLong(int fieldNumber, long value) {
    return value == 0 ? this : writePresentLong(fieldNumber, value);
  }

  /** For an optional int64 or uint64, which is written even if it is 0. */
  public WireWriter writePresentLong(int fieldNumber, long value) {
    reserveBytes(MAX_SCALAR_FIELD_BYTES);
    sizeBytes = putVarint(putTag(fieldNumber, WireFormat.WIRETYPE_VARINT), value);
    return this;
  }

  /** For sint64. */
  public WireWriter writeSignedLong(int fieldNumber, long value) {
    return writeLong(fieldNumber, CodedOutputStream.encodeZigZag64(value));
  }

  /** For uint32, and enums without negative values. */
  public WireWriter writeInt(int fieldNumber, int value) {
    return writeLong(fieldNumber, Integer.toUnsignedLong(value));
  }

  public WireWriter writeBoolean(int fieldNumber, boolean value) {
    return writeLong(fieldNumber, value ? 1 : 0);
  }

  /** For bytes and strings. */
  public WireWriter writeBytes(int fieldNumber, Slice value) {
    return value.isEmpty() ? this : writeMessage(fieldNumber, value);
  }

  /** Writes a serialized message, even if it is empty. */
  public WireWriter writeMessage(int fieldNumber, Slice message) {
    writeLength(fieldNumber, message.getLength());
    return writeFields(message);
  }

  /** Writes {@code message}, even if it is empty. */
  public WireWriter writeMessage(int fieldNumber, MessageLite message) {
    writeLength(fieldNumber, message.getSerializedSize());
    return writeFields(message);
  }

  /** Copies serialized fields. */
  public WireWriter writeFields(Slice fields) {
    reserveBytes(fields.getLength());
    System.arraycopy(fields.getArray(), fields.getOffset(), bytes, sizeBytes, fields.getLength());
    sizeBytes += fields.getLength();
    return this;
  }

  /** Writes the fields of {@code message}, without a tag and a length before them. */
  public WireWriter writeFields(MessageLite message) {
    int messageBytes = message.getSerializedSize();
    reserveBytes(messageBytes);
    try {
      message.writeTo(CodedOutputStream.newInstance(bytes, sizeBytes, messageBytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    sizeBytes += messageBytes;
    return this;
  }

  /** Starts a nested message, and returns the argument of {@link #finishMessage}. */
  public int startMessage(int fieldNumber) {
    reserveBytes(MAX_SCALAR_FIELD_BYTES);
    sizeBytes = putTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED) + RESERVED_LENGTH_BYTES;
    return sizeBytes;
  }

  public WireWriter finishMessage(int startOffset) {
    int messageBytes = sizeBytes - startOffset;
    int shiftBytes = CodedOutputStream.computeUInt32SizeNoTag(messageBytes) - RESERVED_LENGTH_BYTES;
    if (shiftBytes != 0) {
      reserveBytes(shiftBytes);
      System.arraycopy(bytes, startOffset, bytes, startOffset + shiftBytes, messageBytes);
      sizeBytes += shiftBytes;
    }
    putVarint(startOffset - RESERVED_LENGTH_BYTES, messageBytes);
    return this;
  }

  private void writeLength(int fieldNumber, int length) {
    reserveBytes(MAX_SCALAR_FIELD_BYTES);
    sizeBytes = putVarint(putTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED), length);
  }

  private int putTag(int fieldNumber, int wireType) {
    return putVarint(sizeBytes, fieldNumber << 3 | wireType);
  }

  /** Returns the offset that follows the varint. */
  private int putVarint(int offset, long value) {
    for (; (value & ~0x7fL) != 0; value >>>= 7) {
      bytes[offset++] = (byte) (value | 0x80);
    }
    bytes[offset] = (byte) value;
    return offset + 1;
  }

  private void reserveBytes(int count) {
    if (count > bytes.length - sizeBytes) {
      growArray(sizeBytes + count);
    }
  }

  private void growArray(int requiredBytes) {
    bytes = Arrays.copyOf(bytes, requiredBytes + Math.max(64, requiredBytes / 4));
  }
}
