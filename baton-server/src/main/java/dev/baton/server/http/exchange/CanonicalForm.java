package dev.baton.server.http.exchange;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.Comparators;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Chars;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * A text for a JSON value that is independent of whitespace, key order and string escapes, but not
 * of how a number is written. Its digests are journaled, so the form must never change.
 */
final class CanonicalForm {
  private static final int HASH_CHUNK_LENGTH = 1 << 10;

  /** Reused, so that it stays in the processor's cache. A longer text gets its own array. */
  private static final ThreadLocal<char[]> INITIAL_TEXT =
      ThreadLocal.withInitial(() -> new char[128 << 10]);

  private final JsonParser parser;

  // Starts carry most of the API's bytes, so the text is built without a string for each token.
  private char[] text = INITIAL_TEXT.get();
  private int length;

  private record Member(String key, int startOffset, int endOffset) implements Comparable<Member> {
    @Override
    public int compareTo(Member other) {
      return key.compareTo(other.key);
    }
  }

  private CanonicalForm(JsonParser parser) {
    this.parser = parser;
  }

  /** Consumes the value at the current token of {@code parser}. */
  static ByteString computeDigest(JsonParser parser) throws IOException {
    var form = new CanonicalForm(parser);
    form.appendValue(0);
    return UnsafeByteOperations.unsafeWrap(form.hashText());
  }

  // Hashes UTF-16 code units. A charset's encoder would give every unpaired surrogate the same
  // replacement.
  private byte[] hashText() {
    Hasher hasher = Hashing.sha256().newHasher();
    byte[] chunk = new byte[Math.min(length, HASH_CHUNK_LENGTH) * Character.BYTES];
    for (int offset = 0; offset < length; offset += HASH_CHUNK_LENGTH) {
      int count = Math.min(length - offset, HASH_CHUNK_LENGTH);
      ByteBuffer.wrap(chunk).asCharBuffer().put(text, offset, count);
      hasher.putBytes(chunk, 0, count * Character.BYTES);
    }
    return hasher.hash().asBytes();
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
        appendCharacter('[');
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          appendValue(depth + 1);
        }
        appendCharacter(']');
      }
      case VALUE_STRING -> {
        appendLengthPrefix(parser.getTextLength());
        appendTokenText();
      }
      default -> {
        appendTokenText();
        appendCharacter(',');
      }
    }
  }

  private void appendObject(int depth) throws IOException {
    appendCharacter('{');
    int objectOffset = length;
    List<Member> members = new ArrayList<>();
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      int startOffset = length;
      appendCharacter(':');
      appendLengthPrefix(key.length());
      int keyOffset = extendText(key.length());
      key.getChars(0, key.length(), text, keyOffset);
      parser.nextToken();
      appendValue(depth);
      members.add(new Member(key, startOffset, length));
    }
    if (!Comparators.isInOrder(members, Comparator.naturalOrder())) {
      Collections.sort(members);
      int endOffset = length;
      for (Member member : members) {
        appendCharacters(text, member.startOffset(), member.endOffset() - member.startOffset());
      }
      System.arraycopy(text, endOffset, text, objectOffset, endOffset - objectOffset);
      length = endOffset;
    }
    appendCharacter('}');
  }

  private void appendLengthPrefix(int stringLength) {
    appendCharacter('"');
    appendDigits(stringLength);
    appendCharacter('"');
  }

  private void appendDigits(int number) {
    if (number >= 10) {
      appendDigits(number / 10);
    }
    appendCharacter((char) ('0' + number % 10));
  }

  private void appendTokenText() throws IOException {
    appendCharacters(parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
  }

  private void appendCharacters(char[] source, int sourceOffset, int count) {
    int offset = extendText(count);
    System.arraycopy(source, sourceOffset, text, offset, count);
  }

  private void appendCharacter(char character) {
    int offset = extendText(1);
    text[offset] = character;
  }

  /** Returns the offset of the {@code count} new characters. */
  private int extendText(int count) {
    text = Chars.ensureCapacity(text, length + count, length);
    length += count;
    return length - count;
  }
}
