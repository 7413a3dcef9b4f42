package dev.baton.protocol.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What is saved of a JSON reply over the payload limit: the reply with {@link #MARKER} in place of
 * each large value. The identifiers that a compensation needs are small, and so remain.
 */
public final class AbridgedJson {
  public static final String MARKER = "baton:omitted";

  static final int MAX_STRING_BYTES = 16 << 10;
  static final int MAX_CONTAINER_BYTES = 512 << 10;

  private static final String MARKER_JSON = '"' + MARKER + '"';

  private record Range(int start, int end) {}

  private final JsonParser parser;
  private final List<Range> omittedRanges = new ArrayList<>();

  private AbridgedJson(JsonParser parser) {
    this.parser = parser;
  }

  /**
   * Returns no bytes unless {@code json} is an object or array whose abridged form is a payload.
   */
  public static ByteString abridgeDocument(ByteString json) {
    byte[] source = json.toByteArray();
    try (JsonParser parser = JsonCodec.PAYLOAD.createParser(source)) {
      JsonToken firstToken = parser.nextToken();
      // Jackson has no byte offsets for UTF-16 and UTF-32.
      if (firstToken == null
          || !firstToken.isStructStart()
          || parser.currentLocation().getByteOffset() < 0) {
        return ByteString.EMPTY;
      }
      var document = new AbridgedJson(parser);
      int savedBytes = document.abridgeElements();
      return parser.nextToken() == null && source.length - savedBytes <= Limits.MAX_PAYLOAD_BYTES
          ? document.copyRemainder(source)
          : ByteString.EMPTY;
    } catch (IOException e) {
      return ByteString.EMPTY;
    }
  }

  public static boolean hasMarker(ByteString json) {
    return json.toStringUtf8().contains(MARKER_JSON);
  }

  public static ByteString replaceMarkersWithNull(ByteString json) {
    return ByteString.copyFromUtf8(json.toStringUtf8().replace(MARKER_JSON, "null"));
  }

  /** Reads to the end of the current container, and returns the number of bytes saved. */
  private int abridgeElements() throws IOException {
    int savedBytes = 0;
    for (JsonToken token = parser.nextValue(); !token.isStructEnd(); token = parser.nextValue()) {
      if (token.isStructStart() || token == JsonToken.VALUE_STRING) {
        savedBytes += abridgeValue(token.isStructStart());
      }
    }
    return savedBytes;
  }

  private int abridgeValue(boolean isContainer) throws IOException {
    int start = (int) parser.currentTokenLocation().getByteOffset();
    int rangeCount = omittedRanges.size();
    int savedBytes = isContainer ? abridgeElements() : 0;
    parser.finishToken();
    int end = (int) parser.currentLocation().getByteOffset();
    if (end - start - savedBytes <= (isContainer ? MAX_CONTAINER_BYTES : MAX_STRING_BYTES)) {
      return savedBytes;
    }
    omittedRanges.subList(rangeCount, omittedRanges.size()).clear();
    omittedRanges.add(new Range(start, end));
    return end - start - MARKER_JSON.length();
  }

  private ByteString copyRemainder(byte[] source) throws IOException {
    ByteString.Output output = ByteString.newOutput();
    int offset = 0;
    for (Range range : omittedRanges) {
      output.write(source, offset, range.start() - offset);
      ByteString.copyFromUtf8(MARKER_JSON).writeTo(output);
      offset = range.end();
    }
    output.write(source, offset, source.length - offset);
    return output.toByteString();
  }
}
