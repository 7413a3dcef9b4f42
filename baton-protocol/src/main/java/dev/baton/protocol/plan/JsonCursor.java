package dev.baton.protocol.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Utf8;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.baton.protocol.StepRules;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/**
 * Reads the JSON value at the parser's current token as an expected type, or throws {@link
 * IllegalArgumentException}. It builds no tree, because most of a plan is bodies that are only
 * copied.
 */
final class JsonCursor {
  /** Consumes the value of one field. */
  interface FieldReader {
    void readField(String fieldName) throws IOException;
  }

  /** Consumes one array element. */
  interface ElementReader {
    void readElement() throws IOException;
  }

  private final JsonParser parser;
  private final ByteString source;

  JsonCursor(JsonParser parser, ByteString source) {
    this.parser = parser;
    this.source = source;
  }

  static IllegalArgumentException rejectField(String fieldName, String expectedNames) {
    return new IllegalArgumentException(
        "unknown field \"%s\"; expected %s".formatted(fieldName, expectedNames));
  }

  /** Returns the names of the object's fields. */
  @CanIgnoreReturnValue
  Set<String> readObject(FieldReader reader) throws IOException {
    checkArgument(parser.hasToken(JsonToken.START_OBJECT), "expected an object");
    Set<String> fieldNames = new HashSet<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      checkArgument(fieldNames.add(name), "duplicate field \"%s\"", name);
      parser.nextToken();
      reader.readField(name);
    }
    return fieldNames;
  }

  void readArray(ElementReader reader) throws IOException {
    checkArgument(parser.hasToken(JsonToken.START_ARRAY), "expected an array");
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      reader.readElement();
    }
  }

  String readString() throws IOException {
    checkArgument(parser.hasToken(JsonToken.VALUE_STRING), "expected a string");
    return checkText(parser.getText());
  }

  /** Throws for an unpaired surrogate, which Protobuf would replace with a question mark. */
  static String checkText(String text) {
    var unused = Utf8.encodedLength(text);
    return text;
  }

  String readName() throws IOException {
    String name = readString();
    StepRules.checkName(name);
    return name;
  }

  boolean readBoolean() throws IOException {
    checkArgument(parser.currentToken().isBoolean(), "expected true or false");
    return parser.getBooleanValue();
  }

  int readPositiveInt() throws IOException {
    checkArgument(
        parser.hasToken(JsonToken.VALUE_NUMBER_INT)
            && parser.getNumberType() == JsonParser.NumberType.INT
            && parser.getIntValue() > 0,
        "expected a positive integer");
    return parser.getIntValue();
  }

  long readMillis() throws IOException {
    long maxMillis = StepRules.MAX_DURATION.toMillis();
    checkArgument(
        parser.hasToken(JsonToken.VALUE_NUMBER_INT)
            && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER
            && parser.getLongValue() >= 0
            && parser.getLongValue() <= maxMillis,
        "expected an integer from 0 to %s",
        maxMillis);
    return parser.getLongValue();
  }

  /** Returns the offset of the value in the document. */
  int getValueOffset() {
    return (int) parser.currentTokenLocation().getByteOffset();
  }

  /** Returns the value's source bytes, which retain the whole document. */
  ByteString readRawValue() throws IOException {
    int startOffset = getValueOffset();
    parser.skipChildren().finishToken();
    int endOffset = (int) parser.currentLocation().getByteOffset();
    return source.substring(startOffset, endOffset);
  }
}
