package dev.baton.gateway;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.std.JsonNodeDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.JsonParserFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Reads and edits JSON by byte offsets, so that every other byte stays as it was written. */
final class JsonBodies {
  private static final JsonParserFactory FACTORY =
      new JsonParserFactory(
          JsonFactory.builder()
              .disable(JsonFactory.Feature.CHARSET_DETECTION)
              // A provider's parser could prefer the duplicate to the member that holds the key.
              .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION));
  private static final JsonParserFactory TREE_FACTORY =
      new JsonParserFactory(JsonFactory.builder());
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .registerModule(
              new SimpleModule()
                  .addDeserializer(JsonNode.class, new DuplicateMarkingDeserializer()));
  private static final ByteString BYTE_ORDER_MARK = ByteString.fromHex("efbbbf");

  /** Replaces a member that is repeated with another value by a POJO node. */
  private static final class DuplicateMarkingDeserializer extends JsonNodeDeserializer {
    private static final long serialVersionUID = 1;

    @Override
    protected void _handleDuplicateField(
        JsonParser parser,
        DeserializationContext context,
        JsonNodeFactory nodeFactory,
        String name,
        ObjectNode parent,
        JsonNode oldValue,
        JsonNode newValue) {
      // A container is still empty here, so it cannot be compared.
      if (newValue.isContainerNode() || !newValue.equals(oldValue)) {
        parent.putPOJO(name, "ambiguous");
      }
    }
  }

  private JsonBodies() {}

  /** Returns a missing node if {@code json} is not exactly one JSON value. */
  static JsonNode parseTree(ByteString json) {
    try (JsonParser parser = TREE_FACTORY.createParser(json.toByteArray())) {
      return MAPPER.readValue(parser, JsonNode.class);
    } catch (IOException _) {
      return MissingNode.getInstance();
    }
  }

  /** Returns whether the member at {@code pointer}, or a parent, is repeated with another value. */
  static boolean isAmbiguous(JsonNode tree, JsonPointer pointer) {
    return !pointer.matches() && (tree.at(pointer).isPojo() || isAmbiguous(tree, pointer.head()));
  }

  /**
   * Returns the bytes of the value at {@code pointer}, or null if it is absent, ambiguous or
   * malformed.
   */
  static @Nullable ByteString findValue(ByteString body, JsonPointer pointer) {
    JsonNode tree = parseTree(body);
    if (tree.isMissingNode() || isAmbiguous(tree, pointer)) {
      return null;
    }
    ByteString json =
        body.startsWith(BYTE_ORDER_MARK) ? body.substring(BYTE_ORDER_MARK.size()) : body;
    try (JsonParser parser = FACTORY.createParser(json.toByteArray())) {
      parser.disable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
      if (parser.nextToken() == null || !seekValue(parser, pointer).matches()) {
        return null;
      }
      int startOffset = getTokenOffset(parser);
      parser.skipChildren().finishToken();
      return json.substring(startOffset, (int) parser.currentLocation().getByteOffset());
    } catch (IOException _) {
      return null;
    }
  }

  /**
   * Adds the string {@code value} at {@code pointer}, with any missing parent objects. Throws
   * IllegalArgumentException if {@code json} is malformed or cannot take that member.
   */
  static ByteString insertMember(ByteString json, JsonPointer pointer, String value) {
    try (JsonParser parser = FACTORY.createParser(json.toByteArray())) {
      parser.nextToken();
      JsonPointer missingPath = seekValue(parser, pointer);
      checkArgument(
          !missingPath.matches(),
          "body must not set %s, which carries the idempotency key",
          pointer);
      checkArgument(
          parser.hasToken(JsonToken.END_OBJECT),
          "body has no JSON object for the idempotency key at %s",
          pointer);
      int endOffset = getTokenOffset(parser);
      skipRemainingTokens(parser);
      checkArgument(parser.nextToken() == null, "body must be a single JSON value");
      ByteString prefix = json.substring(0, endOffset);
      String separator = prefix.toStringUtf8().stripTrailing().endsWith("{") ? "" : ",";
      return prefix
          .concat(ByteString.copyFromUtf8(separator + formatMember(missingPath, value)))
          .concat(json.substring(endOffset));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          "body must be JSON to carry the idempotency key at %s: %s"
              .formatted(pointer, e.getOriginalMessage()),
          e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Descends as far as {@code pointer} exists, and returns the rest of it. */
  private static JsonPointer seekValue(JsonParser parser, JsonPointer pointer) throws IOException {
    JsonPointer remaining = pointer;
    while (!remaining.matches() && seekChild(parser, remaining)) {
      remaining = remaining.tail();
    }
    return remaining;
  }

  private static boolean seekChild(JsonParser parser, JsonPointer pointer) throws IOException {
    boolean isObject = parser.hasToken(JsonToken.START_OBJECT);
    if (!isObject && !parser.hasToken(JsonToken.START_ARRAY)) {
      return false;
    }
    for (int index = 0; !parser.nextValue().isStructEnd(); index++) {
      if (isObject
          ? pointer.matchesProperty(parser.currentName())
          : pointer.matchesElement(index)) {
        return true;
      }
      parser.skipChildren();
    }
    return false;
  }

  /** Throws if the rest of the root value is malformed or repeats a key. */
  private static void skipRemainingTokens(JsonParser parser) throws IOException {
    while (!parser.getParsingContext().inRoot()) {
      parser.nextToken();
    }
  }

  private static String formatMember(JsonPointer path, String value) {
    String valueJson =
        path.tail().matches()
            ? TextNode.valueOf(value).toString()
            : "{" + formatMember(path.tail(), value) + "}";
    return TextNode.valueOf(path.getMatchingProperty()) + ":" + valueJson;
  }

  private static int getTokenOffset(JsonParser parser) {
    return (int) parser.currentTokenLocation().getByteOffset();
  }
}
