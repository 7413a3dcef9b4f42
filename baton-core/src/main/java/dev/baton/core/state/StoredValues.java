package dev.baton.core.state;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Decodes values of the state store. */
public final class StoredValues {
  private StoredValues() {}

  public static <T> T parseValue(Parser<T> parser, byte[] value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "A stored value of length=" + value.length + " is corrupt", e);
    }
  }
}
