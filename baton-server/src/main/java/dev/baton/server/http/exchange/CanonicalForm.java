package dev.baton.server.http.exchange;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A text for a JSON value that is independent of whitespace, key order and string escapes, but not
 * of how a number is written. Its digests are journaled, so the form must never change.
 */
final class CanonicalForm {
  private static final Comparator<Member> KEY_ORDER = Comparator.comparing(Member::key);

  private final JsonParser parser;
  private final StringBuilder text = new StringBuilder();

  /** The offsets are relative to the object's first member. */
  private record Member(String key, int startOffset, int endOffset) {}

  private CanonicalForm(JsonParser parser) {
    this.parser = parser;
  }

  /** Consumes the value at the current token of {@code parser}. */
  static ByteString computeDigest(JsonParser parser) throws IOException {
    var form = new CanonicalForm(parser);
    form.appendValue(0);
    // A charset's encoder would give every unpaired surrogate the same replacement.
    ByteBuffer codeUnits = ByteBuffer.allocate(form.text.length() * Character.BYTES);
    codeUnits.asCharBuffer().put(form.text.toString().toCharArray());
    return UnsafeByteOperations.unsafeWrap(Hashing.sha256().hashBytes(codeUnits).asBytes());
  }

  /** Strings have a length prefix instead of escapes, which keeps the form unambiguous. */
  private void appendValue(int depth) throws IOException {
    JsonToken token = parser.currentToken();
    if (token.isStructStart() && depth == Limits.MAX_JSON_DEPTH) {
      throw new ApiException(
          ErrorCode.LIMIT_EXCEEDED,
          "The JSON depth of a payload exceeds the limit of " + Limits.MAX_JSON_DEPTH);
    }
    switch (token) {
      case START_OBJECT -> appendObject(depth + 1);
      case START_ARRAY -> {
        text.append('[');
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          appendValue(depth + 1);
        }
        text.append(']');
      }
      case VALUE_STRING -> appendString(parser.getText());
      default -> text.append(parser.getText()).append(',');
    }
  }

  private void appendObject(int depth) throws IOException {
    int objectOffset = text.append('{').length();
    List<Member> members = new ArrayList<>();
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      int startOffset = text.length() - objectOffset;
      text.append(':');
      appendString(key);
      parser.nextToken();
      appendValue(depth);
      members.add(new Member(key, startOffset, text.length() - objectOffset));
    }
    if (members.size() > 1) {
      String unsortedText = text.substring(objectOffset);
      text.setLength(objectOffset);
      members.sort(KEY_ORDER);
      for (Member member : members) {
        text.append(unsortedText, member.startOffset(), member.endOffset());
      }
    }
    text.append('}');
  }

  private void appendString(String value) {
    text.append('"').append(value.length()).append('"').append(value);
  }
}
