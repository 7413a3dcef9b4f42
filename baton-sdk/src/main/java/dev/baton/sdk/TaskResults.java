package dev.baton.sdk;

import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import java.io.IOException;

/** Restores the bytes of a task's result from its status document. */
final class TaskResults {
  private TaskResults() {}

  static ByteString extractResult(byte[] status) {
    ByteString result = ByteString.EMPTY;
    String encoding = "";
    try (JsonParser parser = JsonCodec.ENVELOPE.createParser(status)) {
      parser.nextToken();
      for (String name; (name = parser.nextFieldName()) != null; ) {
        parser.nextToken();
        switch (name) {
          case "result" -> result = readSource(parser, status);
          case "result_encoding" -> encoding = parser.getText();
          default -> parser.skipChildren();
        }
      }
    } catch (IOException e) {
      throw new InvalidJsonException(e);
    }
    return switch (encoding) {
      case "text" -> ByteString.copyFromUtf8(JsonCodec.PAYLOAD.readValue(result, String.class));
      case "base64" -> ByteString.copyFrom(JsonCodec.PAYLOAD.readValue(result, byte[].class));
      default -> result;
    };
  }

  /** The server adds no whitespace, so that around the value belongs to the payload. */
  private static ByteString readSource(JsonParser parser, byte[] status) throws IOException {
    int startOffset = (int) parser.currentTokenLocation().getByteOffset();
    parser.skipChildren().finishToken();
    int endOffset = (int) parser.currentLocation().getByteOffset();
    while (Character.isWhitespace(status[startOffset - 1])) {
      startOffset--;
    }
    while (endOffset < status.length && Character.isWhitespace(status[endOffset])) {
      endOffset++;
    }
    return ByteString.copyFrom(status, startOffset, endOffset - startOffset);
  }
}
