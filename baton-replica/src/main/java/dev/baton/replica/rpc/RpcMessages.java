package dev.baton.replica.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import dev.baton.protocol.Messages;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;

/**
 * Parses what peers send. SOFAJRaft's parsers copy an embedded message each time that its field
 * recurs, which takes quadratic time (CVE-2022-3171). No serializer repeats such a field, and the
 * library's embedded messages contain no further ones.
 */
final class RpcMessages {
  private RpcMessages() {}

  /** As {@link Messages#parseWithoutCopy}, but refuses a singular message field that recurs. */
  static <M extends Message> M parseMessage(Parser<M> parser, ByteString bytes) {
    try {
      checkFields(parser.parsePartialFrom(ByteString.EMPTY).getDescriptorForType(), bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Messages.parseWithoutCopy(parser, bytes);
  }

  private static void checkFields(Descriptor type, ByteString bytes) throws IOException {
    CodedInputStream input = bytes.newCodedInput();
    var seenIndexes = new BitSet();
    for (int tag = input.readTag(); tag != 0 && input.skipField(tag); tag = input.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field != null && !field.isRepeated() && field.getType() == FieldDescriptor.Type.MESSAGE) {
        if (seenIndexes.get(field.getIndex())) {
          throw new InvalidProtocolBufferException(
              "field=%s occurs more than once".formatted(field.getFullName()));
        }
        seenIndexes.set(field.getIndex());
      }
    }
  }
}
