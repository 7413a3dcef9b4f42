package dev.baton.server.http.document;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Limits;
import dev.baton.protocol.json.JsonParserFactory;
import java.io.IOException;

/** Decides which bytes can be copied into a JSON document unchanged. */
public final class EmbeddableJson {
  // With charset detection, UTF-16 would pass as JSON and then corrupt the enclosing document.
  private static final JsonParserFactory FACTORY =
      new JsonParserFactory(JsonFactory.builder().disable(JsonFactory.Feature.CHARSET_DETECTION));

  private EmbeddableJson() {}

  /** Returns a parser that accepts only UTF-8, so that what it accepts can be embedded. */
  public static JsonParser createParser(ByteString json) throws IOException {
    return FACTORY.createParser(json.toByteArray());
  }

  static boolean isOneValue(ByteString payload) {
    try (JsonParser parser = createParser(payload)) {
      int depth;
      do {
        JsonToken token = parser.nextToken();
        depth = parser.getParsingContext().getNestingDepth();
        if (token == null || depth > Limits.MAX_JSON_DEPTH) {
          return false;
        }
      } while (depth > 0);
      return parser.nextToken() == null;
    } catch (IOException e) {
      return false;
    }
  }
}
