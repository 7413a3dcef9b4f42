package dev.baton.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A range of an array. It is valid only until the array's owner reuses that range. */
public final class Slice {
  public static final Slice EMPTY = wrapArray(new byte[0]);

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] array;
  private final int offset;
  private final int length;

  public Slice(byte[] array, int offset, int length) {
    this.array = array;
    this.offset = offset;
    this.length = length;
  }

  public static Slice wrapArray(byte[] array) {
    return new Slice(array, 0, array.length);
  }

  public static Slice encodeText(String text) {
    return wrapArray(text.getBytes(UTF_8));
  }

  public static Slice encodeMessage(MessageLite message) {
    return wrapArray(message.toByteArray());
  }

  public byte[] getArray() {
    return array;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  public boolean isEmpty() {
    return length == 0;
  }

  public boolean hasSameBytes(Slice other) {
    return Arrays.equals(
        array, offset, offset + length, other.array, other.offset, other.offset + other.length);
  }

  /** Overwrites the first {@code count} bytes of {@code target}, which may overlap this range. */
  public void copyTo(Slice target, int count) {
    System.arraycopy(array, offset, target.array, target.offset, count);
  }

  public byte[] copyBytes() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  public ByteString copyByteString() {
    return ByteString.copyFrom(array, offset, length);
  }

  /** Returns the fixed64 at {@code index}, which counts bytes. */
  public long getLong(int index) {
    return (long) LONG.get(array, offset + index);
  }

  /** Returns the length of {@link #decodeText}, without decoding ASCII. */
  public int countChars() {
    long bits = 0;
    int index = 0;
    for (; index + Long.BYTES <= length; index += Long.BYTES) {
      bits |= getLong(index);
    }
    for (; index < length; index++) {
      bits |= array[offset + index];
    }
    return (bits & 0x8080808080808080L) == 0 ? length : decodeText().length();
  }

  public String decodeText() {
    return new String(array, offset, length, UTF_8);
  }

  /**
   * Returns a message that shares no memory with this range.
   *
   * @throws UncheckedIOException if the bytes are malformed
   */
  public <M> M parseMessage(Parser<M> parser) {
    try {
      return parser.parseFrom(array, offset, length);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
