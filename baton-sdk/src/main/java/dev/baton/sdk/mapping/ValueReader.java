package dev.baton.sdk.mapping;

import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.ByteString;
import java.util.function.UnaryOperator;

/** Maps JSON to the values of one task. Every replay of a task uses the same rules. */
public interface ValueReader {
  /** Throws {@link dev.baton.protocol.json.InvalidJsonException} if {@code json} does not map. */
  <T> T readValue(ByteString json, Class<T> type, UnaryOperator<JsonParser> parserWrapper);

  default <T> T readValue(ByteString json, Class<T> type) {
    return readValue(json, type, UnaryOperator.identity());
  }

  /** Throws {@link IllegalArgumentException} if no JSON may be mapped to {@code type}. */
  default void checkType(Class<?> type) {}

  /** Returns whether a {@code JsonPayload} represents an omitted reply body, or is just empty. */
  default boolean marksOmittedPayloads() {
    return true;
  }
}
