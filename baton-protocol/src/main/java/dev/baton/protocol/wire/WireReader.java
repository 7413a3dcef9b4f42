package dev.baton.protocol.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.UncheckedIOException;

/**
 * A cursor over the fields of a serialized message. It copies nothing and validates no text. The
 * message must come from a Protobuf serializer, which writes each singular field once.
 */
public final class WireReader {
  private final byte[] bytes;
  private final int endOffset;
  private int offset;
  private int fieldOffset;
  private int tag;

  /** The current field's number, or the length of its bytes, which end at {@link #offset}. */
  private long value;

  public WireReader(Slice message) {
    this(message.getArray(), message.getOffset(), message.getOffset() + message.getLength());
  }

  private WireReader(byte[] bytes, int offset, int endOffset) {
    this.bytes = bytes;
    this.offset = offset;
    this.endOffset = endOffset;
  }

  /** Returns a cursor at the first field with this number. An absent field is 0, or empty. */
  public static WireReader findField(Slice message, int fieldNumber) {
    var field = new WireReader(message);
    while (field.readField()) {
      if (field.getFieldNumber() == fieldNumber) {
        return field;
      }
    }
    field.tag = 0;
    field.value = 0;
    return field;
  }

  /**
   * Moves to the next field, and returns false if there is none.
   *
   * @throws UncheckedIOException if the field is malformed
   */
  public boolean readField() {
    if (offset >= endOffset) {
      return false;
    }
    fieldOffset = offset;
    tag = (int) readVarint();
    int wireType = WireFormat.getTagWireType(tag);
    if (wireType == WireFormat.WIRETYPE_VARINT) {
      value = readVarint();
    } else {
      value = wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED ? readVarint() : getFixedBytes();
      if (value < 0 || value > endOffset - offset) {
        throw reportMalformedField();
      }
      offset += (int) value;
    }
    return true;
  }

  /** Moves past the next fields with a lower number, and returns them with their tags. */
  public Slice readFieldsBefore(int fieldNumber) {
    int startOffset = offset;
    while (readField()) {
      if (getFieldNumber() >= fieldNumber) {
        offset = fieldOffset;
        break;
      }
    }
    return new Slice(bytes, startOffset, offset - startOffset);
  }

  /** Returns false if {@link #findField} has found no field. */
  public boolean isPresent() {
    return tag != 0;
  }

  public int getTag() {
    return tag;
  }

  public int getFieldNumber() {
    return WireFormat.getTagFieldNumber(tag);
  }

  /** For int64 and uint64. */
  public long getLong() {
    return value;
  }

  /** For sint64. */
  public long getSignedLong() {
    return CodedInputStream.decodeZigZag64(value);
  }

  /** For uint32 and enums. */
  public int getInt() {
    return (int) value;
  }

  public boolean getBoolean() {
    return value != 0;
  }

  /** For bytes, strings and messages. */
  public Slice getSlice() {
    return new Slice(bytes, offset - (int) value, (int) value);
  }

  /** Returns the length of {@link #getSlice}. */
  public int getLength() {
    return (int) value;
  }

  /** Returns a cursor over the current field, which must be a message. */
  public WireReader openMessage() {
    return new WireReader(bytes, offset - (int) value, offset);
  }

  /** Returns the current field with its tag, for {@link WireWriter#writeFields}. */
  public Slice getField() {
    return new Slice(bytes, fieldOffset, offset - fieldOffset);
  }

  private int getFixedBytes() {
    return switch (WireFormat.getTagWireType(tag)) {
      case WireFormat.WIRETYPE_FIXED64 -> Long.BYTES;
      case WireFormat.WIRETYPE_FIXED32 -> Integer.BYTES;
      default -> throw reportMalformedField();
    };
  }

  private long readVarint() {
    // Most tags and lengths have one byte.
    return offset < endOffset && bytes[offset] >= 0 ? bytes[offset++] : readLongVarint();
  }

  private long readLongVarint() {
    long result = 0;
    for (int shift = 0, index = offset; index < endOffset && shift < Long.SIZE; shift += 7) {
      byte next = bytes[index++];
      result |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        offset = index;
        return result;
      }
    }
    throw reportMalformedField();
  }

  private UncheckedIOException reportMalformedField() {
    return new UncheckedIOException(
        new InvalidProtocolBufferException("The field at offset=" + fieldOffset + " is malformed"));
  }
}
