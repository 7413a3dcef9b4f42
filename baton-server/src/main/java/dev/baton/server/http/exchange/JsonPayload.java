package dev.baton.server.http.exchange;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/**
 * A JSON value within the payload limits.
 *
 * @param source the bytes as the client wrote them
 * @param digest independent of whitespace, key order and string escapes, but not of how a number is
 *     written. Digests are journaled, so the canonical form must never change.
 */
public record JsonPayload(ByteString source, ByteString digest) {
  /** Consumes the value at the current token of {@code parser}, which reads {@code document}. */
  static JsonPayload readPayload(String name, JsonParser parser, ByteString document)
      throws IOException {
    int startOffset = (int) parser.currentTokenLocation().getByteOffset();
    // After a top-level number the parser has also consumed the following whitespace.
    int numberLength = parser.currentToken().isNumeric() ? parser.getTextLength() : 0;
    var canonicalForm = new StringBuilder();
    appendCanonicalForm(parser, canonicalForm, 0);
    int byteCount =
        numberLength > 0
            ? numberLength
            : (int) parser.currentLocation().getByteOffset() - startOffset;
    if (byteCount > Limits.MAX_PAYLOAD_BYTES) {
      throw new ApiException(
          ErrorCode.PAYLOAD_TOO_LARGE,
          "%s has %d bytes, and the limit of a payload is %d bytes"
              .formatted(name, byteCount, Limits.MAX_PAYLOAD_BYTES));
    }
    // A charset's encoder would give every unpaired surrogate the same replacement.
    ByteBuffer codeUnits = ByteBuffer.allocate(canonicalForm.length() * Character.BYTES);
    codeUnits.asCharBuffer().put(canonicalForm.toString().toCharArray());
    byte[] digest = Hashing.sha256().hashBytes(codeUnits).asBytes();
    return new JsonPayload(
        document.substring(startOffset, startOffset + byteCount),
        UnsafeByteOperations.unsafeWrap(digest));
  }

  /** Strings have a length prefix instead of escapes, which keeps the form unambiguous. */
  private static void appendCanonicalForm(JsonParser parser, StringBuilder output, int depth)
      throws IOException {
    JsonToken token = parser.currentToken();
    if (token.isStructStart() && depth == Limits.MAX_JSON_DEPTH) {
      throw new ApiException(
          ErrorCode.LIMIT_EXCEEDED,
          "The JSON depth of a payload exceeds the limit of " + Limits.MAX_JSON_DEPTH);
    }
    switch (token) {
      case START_OBJECT -> appendMembers(parser, output, depth + 1);
      case START_ARRAY -> {
        output.append('[');
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          appendCanonicalForm(parser, output, depth + 1);
        }
        output.append(']');
      }
      case VALUE_STRING -> appendString(parser.getText(), output);
      default -> output.append(parser.getText()).append(',');
    }
  }

  private static void appendMembers(JsonParser parser, StringBuilder output, int depth)
      throws IOException {
    Map<String, StringBuilder> members = new TreeMap<>();
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      parser.nextToken();
      appendCanonicalForm(parser, members.computeIfAbsent(key, _ -> new StringBuilder()), depth);
    }
    output.append('{');
    members.forEach(
        (key, value) -> {
          appendString(key, output.append(':'));
          output.append(value);
        });
    output.append('}');
  }

  private static void appendString(String text, StringBuilder output) {
    output.append('"').append(text.length()).append('"').append(text);
  }
}
