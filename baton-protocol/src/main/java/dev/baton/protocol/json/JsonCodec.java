package dev.baton.protocol.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.Limits;
import java.io.IOException;
import java.time.Instant;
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

  /**
   * For the values of task code. A missing or null primitive is an error, sets and maps have the
   * same order in every JVM, and a {@code ZonedDateTime} is written with its zone.
   */
  public static final JsonCodec TYPED_VALUE = createStrictCodec(/* checksHiddenPrimitives= */ true);

  /** For the tasks that began without {@link MissingPropertyProbe}. */
  public static final JsonCodec PATH_CHECKED_VALUE = TYPED_VALUE.withoutProbe();

  /** For the tasks that began without a check of builders and of setters that have no getter. */
  public static final JsonCodec GETTER_CHECKED_VALUE =
      createStrictCodec(/* checksHiddenPrimitives= */ false).withoutProbe();

  /** For the tasks that began with the rules of {@link #PAYLOAD}. */
  public static final JsonCodec LENIENT_VALUE =
      new JsonCodec(
          PAYLOAD.parsers, PAYLOAD.mapper.rebuild().addModule(new SetOrderModule()).build(), null);

  private final JsonParserFactory parsers;
  private final JsonMapper mapper;
  private final @Nullable PrimitiveChecker primitiveChecker;

  private JsonCodec(
      JsonParserFactory parsers, JsonMapper mapper, @Nullable PrimitiveChecker primitiveChecker) {
    this.primitiveChecker = primitiveChecker;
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
    primitiveChecker = null;
    parsers = new JsonParserFactory(settings);
    mapper =
        JsonMapper.builder(settings.build())
            .addModule(new JavaTimeModule())
            .addModule(
                new SimpleModule().addDeserializer(Instant.class, new UtcInstantDeserializer()))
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

  private static JsonCodec createStrictCodec(boolean checksHiddenPrimitives) {
    JsonMapper checkingMapper =
        PAYLOAD
            .mapper
            .rebuild()
            .addModule(
                new SimpleModule("required-primitives")
                    .setDeserializerModifier(
                        new RequiredPrimitivesModifier(checksHiddenPrimitives)))
            .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .build();
    JsonMapper.Builder valueMapper =
        PAYLOAD
            .mapper
            .rebuild()
            .addModule(new OrderedCollectionsModule())
            .addModule(new SetOrderModule())
            .enable(SerializationFeature.WRITE_DATES_WITH_ZONE_ID);
    if (!checksHiddenPrimitives) {
      // These tasks have read an absent optional parameter as 0 even if it has its own
      // deserializer.
      valueMapper.addModule(
          new SimpleModule("optional-parameters")
              .setDeserializerModifier(RequiredPrimitivesModifier.createParameterModifier()));
    }
    return new JsonCodec(
        PAYLOAD.parsers,
        valueMapper.build(),
        new PrimitiveChecker(
            new JsonCodec(PAYLOAD.parsers, checkingMapper, null),
            /* probesMissingProperties= */ true));
  }

  private JsonCodec withoutProbe() {
    return new JsonCodec(parsers, mapper, requireNonNull(primitiveChecker).withoutProbe());
  }

  /** Parses exactly one JSON value. */
  public JsonNode readTree(ByteString json) {
    return readValue(json, JsonNode.class);
  }

  /** Maps exactly one JSON value to {@code type}, ignoring properties that the type lacks. */
  public <T> T readValue(ByteString json, Class<T> type) {
    return readValue(json, type, null);
  }

  /** As {@link #readValue(ByteString, Class)}. The codecs for task code apply {@code setOrder}. */
  public <T> T readValue(ByteString json, Class<T> type, @Nullable SetOrder setOrder) {
    return readValue(json, type, setOrder, null);
  }

  /**
   * As {@link #readValue(ByteString, Class, SetOrder)}, but shares the strings in {@code strings}.
   */
  public <T> T readValue(
      ByteString json, Class<T> type, @Nullable SetOrder setOrder, @Nullable StringCache strings) {
    if (primitiveChecker != null) {
      primitiveChecker.checkPrimitives(json, type);
    }
    try {
      return mapValue(json, type, setOrder, strings);
    } catch (IOException | RuntimeException e) {
      // Jackson does not wrap the exception of a root value's deserializer.
      throw new InvalidJsonException(e);
    }
  }

  <T> T mapValue(
      ByteString json, Class<T> type, @Nullable SetOrder setOrder, @Nullable StringCache strings)
      throws IOException {
    JsonParser exactParser =
        new ExactNumberParser(
            createParser(json.toByteArray()), /* acceptsAnyExponent= */ equals(ENVELOPE));
    try (JsonParser parser = strings == null ? exactParser : strings.wrapParser(exactParser)) {
      return setOrder == null
          ? mapper.readValue(parser, type)
          : mapper.reader().withAttribute(SetOrder.class, setOrder).readValue(parser, type);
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
