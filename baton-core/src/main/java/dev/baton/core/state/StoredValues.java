package dev.baton.core.state;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.baton.protocol.Membership;
import org.jspecify.annotations.Nullable;

/** Decodes values of the state store. */
public final class StoredValues {
  private StoredValues() {}

  /** Returns the empty message for an absent value. */
  public static Membership parseMembership(byte @Nullable [] value) {
    return value == null ? Membership.getDefaultInstance() : parseValue(Membership.parser(), value);
  }

  public static <T> T parseValue(Parser<T> parser, byte[] value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "A stored value of length=" + value.length + " is corrupt", e);
    }
  }
}
