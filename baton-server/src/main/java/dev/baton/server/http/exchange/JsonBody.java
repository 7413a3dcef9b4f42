package dev.baton.server.http.exchange;

import static dev.baton.server.http.exchange.ApiException.rejectRequest;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.server.http.document.EmbeddableJson;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The fields of a request's JSON object. A null field counts as absent. Methods throw {@link
 * ApiException} for invalid values.
 */
public final class JsonBody {
  private static final int MAX_TEXT_BYTES = 4096;
  private static final ByteString BYTE_ORDER_MARK = ByteString.copyFromUtf8("\uFEFF");
  private static final JsonPayload NULL_PAYLOAD = parsePayload("null".getBytes(UTF_8));

  private final Map<String, JsonPayload> fields;

  private interface DocumentReader<T> {
    T readDocument(JsonParser parser, ByteString document) throws IOException;
  }

  private JsonBody(Map<String, JsonPayload> fields) {
    this.fields = fields;
  }

  static JsonPayload parsePayload(byte[] body) {
    return parseDocument(
        body, (parser, document) -> JsonPayload.readPayload("The body", parser, document));
  }

  static JsonBody parseFields(byte[] body, List<String> fieldNames) {
    return new JsonBody(
        body.length == 0
            ? Map.of()
            : parseDocument(body, (parser, document) -> readFields(parser, document, fieldNames)));
  }

  public boolean hasField(String name) {
    return !getPayload(name).equals(NULL_PAYLOAD);
  }

  public JsonPayload getPayload(String name) {
    return fields.getOrDefault(name, NULL_PAYLOAD);
  }

  /** Returns the empty string for an absent field. */
  public String getOptionalText(String name) {
    return hasField(name) ? convertText(name, getTree(name)) : "";
  }

  /** Like {@link #getOptionalText}, for a page token, which can exceed the limit of other texts. */
  public String getOptionalToken(String name) {
    JsonNode value = getTree(name);
    return value.isTextual() ? value.textValue() : getOptionalText(name);
  }

  public String getText(String name) {
    String text = getOptionalText(name);
    if (text.isBlank()) {
      throw rejectRequest(name + " is required");
    }
    return text;
  }

  public String getName(String name) {
    return ApiException.checkNameLength(name, getText(name));
  }

  /** Returns 0 for an absent field. */
  public int getOptionalInteger(String name, int minimum, int maximum) {
    return hasField(name)
        ? ApiRequest.parseInteger(name, getPayload(name).source().toStringUtf8(), minimum, maximum)
        : 0;
  }

  /** Returns false for an absent field. */
  public boolean getOptionalBoolean(String name) {
    JsonNode value = getTree(name);
    if (!value.isBoolean() && !value.isNull()) {
      throw rejectRequest(name + " must be true or false");
    }
    return value.booleanValue();
  }

  /** Returns an object with no other fields than {@code fieldNames}, and no null or empty value. */
  public JsonBody getNonEmptyFields(String name, List<String> fieldNames) {
    JsonNode object = getTree(name);
    if (!object.isObject()) {
      throw rejectRequest(name + " must be an object with the fields " + fieldNames);
    }
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      JsonNode value = field.getValue();
      if (value.isNull() || (value.isEmpty() && value.asText().isEmpty())) {
        throw rejectRequest("%s.%s must not be null or empty".formatted(name, field.getKey()));
      }
    }
    return parseFields(getPayload(name).source().toByteArray(), fieldNames);
  }

  /** Unlike {@link #hasField}, returns true for a null value too. */
  public boolean containsName(String name) {
    return fields.containsKey(name);
  }

  public List<String> getTextList(String name, int maxCount) {
    JsonNode array = getTree(name);
    if (!array.isArray() || array.isEmpty()) {
      throw rejectRequest(name + " must be a non-empty array of strings");
    }
    checkCount(name, array, maxCount);
    return array.valueStream().map(item -> convertText("An element of " + name, item)).toList();
  }

  /** Returns an object whose keys and values are within the length limit of names. */
  public Map<String, String> getOptionalNameMap(String name, int maxCount) {
    if (!hasField(name)) {
      return Map.of();
    }
    JsonNode object = getTree(name);
    if (!object.isObject()) {
      throw rejectRequest(name + " must be an object with string values");
    }
    checkCount(name, object, maxCount);
    Map<String, String> entries = new HashMap<>();
    for (Map.Entry<String, JsonNode> entry : object.properties()) {
      String key = ApiException.checkNameLength("A key of " + name, entry.getKey());
      String path = name + "." + key;
      entries.put(key, ApiException.checkNameLength(path, convertText(path, entry.getValue())));
    }
    return entries;
  }

  private JsonNode getTree(String name) {
    try {
      return JsonCodec.PAYLOAD.readTree(getPayload(name).source());
    } catch (InvalidJsonException e) {
      throw rejectRequest(name + " is invalid: " + e.getMessage());
    }
  }

  private static String convertText(String name, JsonNode value) {
    if (!value.isTextual()) {
      throw rejectRequest(name + " must be a string");
    }
    return ApiException.checkLength(name, value.textValue(), MAX_TEXT_BYTES);
  }

  private static void checkCount(String name, JsonNode container, int maxCount) {
    if (container.size() > maxCount) {
      throw new ApiException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s has %d entries, and the limit is %d".formatted(name, container.size(), maxCount));
    }
  }

  private static <T> T parseDocument(byte[] body, DocumentReader<T> reader) {
    ByteString document = UnsafeByteOperations.unsafeWrap(body);
    if (!document.isValidUtf8()) {
      throw rejectRequest("The body is not encoded in UTF-8");
    }
    if (document.startsWith(BYTE_ORDER_MARK)) {
      document = document.substring(BYTE_ORDER_MARK.size());
    }
    try (JsonParser parser = EmbeddableJson.createParser(document)) {
      if (parser.nextToken() == null) {
        throw rejectRequest("The body is empty, expected a JSON value");
      }
      T value = reader.readDocument(parser, document);
      if (parser.nextToken() != null) {
        throw rejectRequest("The body has content after its JSON value");
      }
      return value;
    } catch (IOException e) {
      throw rejectRequest(
          "The body is not valid JSON: " + new InvalidJsonException(e).getMessage());
    }
  }

  private static Map<String, JsonPayload> readFields(
      JsonParser parser, ByteString document, List<String> fieldNames) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      throw rejectRequest("The body must be a JSON object with the fields " + fieldNames);
    }
    Map<String, JsonPayload> fields = new HashMap<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (!fieldNames.contains(name)) {
        throw rejectRequest("Unknown field '%s', expected one of %s".formatted(name, fieldNames));
      }
      parser.nextToken();
      if (fields.put(name, JsonPayload.readPayload(name, parser, document)) != null) {
        throw rejectRequest("Field '%s' is repeated".formatted(name));
      }
    }
    return fields;
  }
}
