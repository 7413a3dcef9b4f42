package dev.baton.protocol.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import com.fasterxml.jackson.datatype.jsr310.deser.InstantDeserializer;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.Limits;
import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The JSON setup for users' values. A number that is read into a tree or a {@code BigDecimal} is
 * written back as its source text. Failures are thrown as {@link InvalidJsonException}.
 */
public final class JsonCodec {
  private static final int MAX_ENVELOPE_DEPTH = 16;

  /** For one payload: an input, a body, a signal value or a result. */
  public static final JsonCodec PAYLOAD = new JsonCodec(Limits.MAX_JSON_DEPTH);

  /**
   * For a document that embeds payloads, such as a task status, and so may be deeper. No number in
   * a payload makes the document unreadable.
   */
  public static final JsonCodec ENVELOPE =
      new JsonCodec(Limits.MAX_JSON_DEPTH + MAX_ENVELOPE_DEPTH);

  private final JsonParserFactory parsers;
  private final JsonMapper mapper;

  /** A mapper would resolve the type and look up its deserializer for every value. */
  private final ClassValue<ObjectReader> readersByType =
      new ClassValue<>() {
        @Override
        protected ObjectReader computeValue(Class<?> type) {
          return mapper.readerFor(type);
        }
      };

  private JsonCodec(JsonParserFactory parsers, JsonMapper mapper) {
    this.parsers = parsers;
    this.mapper = mapper;
  }

  private JsonCodec(int maxDepth) {
    var settings =
        JsonFactory.builder()
            .streamReadConstraints(
                StreamReadConstraints.builder().maxNestingDepth(maxDepth).build())
            .streamWriteConstraints(
                StreamWriteConstraints.builder().maxNestingDepth(maxDepth).build())
            .recyclerPool(new BufferPool())
            .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8);
    parsers = new JsonParserFactory(settings);
    mapper =
        JsonMapper.builder(settings.build())
            .addModule(new JavaTimeModule())
            .addModule(
                new SimpleModule()
                    .addSerializer(Instant.class, new UtcInstantSerializer())
                    .addDeserializer(Instant.class, new UtcInstantDeserializer())
                    .addDeserializer(
                        OffsetDateTime.class,
                        new OffsetTimeDeserializer<>(
                            InstantDeserializer.OFFSET_DATE_TIME,
                            DateTimeFormatter.ISO_OFFSET_DATE_TIME)))
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
            .disable(SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
            .build();
  }

  public JsonMapper.Builder createMapperBuilder() {
    return mapper.rebuild();
  }

  public JsonCodec withSettings(UnaryOperator<JsonMapper.Builder> settings) {
    return new JsonCodec(parsers, settings.apply(createMapperBuilder()).build());
  }

  /** See {@link JsonParserFactory#withSharedKeys}. */
  public JsonCodec withSharedKeys() {
    return new JsonCodec(parsers.withSharedKeys(), mapper);
  }

  public void clearSharedKeys() {
    parsers.clearSharedKeys();
  }

  /** Parses exactly one JSON value. */
  public JsonNode readTree(ByteString json) {
    return readValue(json, JsonNode.class);
  }

  /** Maps exactly one JSON value to {@code type}, ignoring properties that the type lacks. */
  public <T> T readValue(ByteString json, Class<T> type) {
    return readValue(json, type, UnaryOperator.identity());
  }

  public <T> T readValue(ByteString json, Class<T> type, UnaryOperator<JsonParser> parserWrapper) {
    try {
      return mapValue(json, type, parserWrapper, Map.of());
    } catch (IOException | RuntimeException e) {
      // Jackson does not wrap the exception of a root value's deserializer.
      throw new InvalidJsonException(e);
    }
  }

  /** Deserializers can read {@code attributes}. Jackson's exceptions may quote the document. */
  public <T> T mapValue(
      ByteString json, Class<T> type, UnaryOperator<JsonParser> parserWrapper, Map<?, ?> attributes)
      throws IOException {
    JsonParser exactParser =
        new ExactNumberParser(
            createParser(json.toByteArray()), /* acceptsAnyExponent= */ equals(ENVELOPE));
    try (JsonParser parser = parserWrapper.apply(exactParser)) {
      ObjectReader reader = readersByType.get(type);
      return (attributes.isEmpty() ? reader : reader.withAttributes(attributes)).readValue(parser);
    }
  }

  public ByteString writeValue(@Nullable Object value) {
    try {
      return UnsafeByteOperations.unsafeWrap(mapper.writeValueAsBytes(value));
    } catch (JsonProcessingException e) {
      throw new InvalidJsonException(e);
    }
  }

  /** Returns a streaming parser that enforces the depth limit. */
  public JsonParser createParser(byte[] json) throws IOException {
    JsonParser parser = parsers.createParser(json);
    parser.setCodec(mapper);
    return parser;
  }
}
