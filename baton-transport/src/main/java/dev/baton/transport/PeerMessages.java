package dev.baton.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;

/** Parses the payloads of a {@link PeerTransport} inside handlers and future stages. */
public final class PeerMessages {
  private PeerMessages() {}

  /** Throws {@link UncheckedIOException} if {@code payload} is malformed. */
  public static <T> T parseMessage(Parser<T> parser, ByteString payload) {
    try {
      return parser.parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
