package dev.baton.sdk.mapping;

import static com.google.common.base.Preconditions.checkArgument;
import static java.time.format.DateTimeFormatter.ISO_ZONED_DATE_TIME;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.AbstractTypeResolver;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.datatype.jsr310.ser.ZonedDateTimeSerializer;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.JsonCodec;
import java.io.IOException;
import java.time.ZonedDateTime;
import java.util.AbstractSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The mapping of new tasks and of clients. A missing or null primitive is an error, sets and maps
 * keep the order of their JSON, and a {@code ZonedDateTime} is written with its zone.
 */
public final class ValueMapping implements ValueReader {
  /** Recorded in a task's first step. A change that could alter a replay needs a new version. */
  public static final int VERSION = 1;

  public static final ValueMapping INSTANCE = new ValueMapping();

  private static final Map<Class<?>, Class<?>> ORDERED_TYPES =
      Map.of(
          Set.class, LinkedHashSet.class,
          AbstractSet.class, LinkedHashSet.class,
          HashSet.class, LinkedHashSet.class,
          HashMap.class, LinkedHashMap.class);

  private final JsonCodec codec =
      JsonCodec.PAYLOAD
          .withSharedKeys()
          .withSettings(
              mapper ->
                  mapper
                      .addModule(new MappingModule())
                      .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES));

  private final ClassValue<Optional<String>> refusalsByType =
      new ClassValue<>() {
        @Override
        protected Optional<String> computeValue(Class<?> type) {
          return TypeRule.findRefusal(type);
        }
      };

  private ValueMapping() {}

  @Override
  public <T> T readValue(ByteString json, Class<T> type, UnaryOperator<JsonParser> parserWrapper) {
    checkType(type);
    return codec.readValue(json, type, parserWrapper);
  }

  @Override
  public void checkType(Class<?> type) {
    Optional<String> refusal = refusalsByType.get(type);
    checkArgument(refusal.isEmpty(), "Cannot map %s: %s", type.getName(), refusal.orElse(""));
  }

  public ByteString writeValue(@Nullable Object value) {
    return codec.writeValue(value);
  }

  /** The keys of mapped documents may be data, so a worker calls this regularly. */
  public void clearSharedKeys() {
    codec.clearSharedKeys();
  }

  @SuppressWarnings("serial") // A mapper is never serialized.
  private static final class MappingModule extends SimpleModule {
    MappingModule() {
      super("value-mapping");
      setDeserializerModifier(new PrimitiveModifier());
      // Unlike WRITE_DATES_WITH_ZONE_ID, a default format yields to a property's own pattern.
      addSerializer(ZonedDateTime.class, new ZonedDateTimeSerializer(ISO_ZONED_DATE_TIME));
      addKeySerializer(
          ZonedDateTime.class,
          new JsonSerializer<ZonedDateTime>() {
            @Override
            public void serialize(
                ZonedDateTime key, JsonGenerator generator, SerializerProvider provider)
                throws IOException {
              generator.writeFieldName(ISO_ZONED_DATE_TIME.format(key));
            }
          });
    }

    @Override
    public void setupModule(SetupContext context) {
      super.setupModule(context);
      context.addAbstractTypeResolver(
          new AbstractTypeResolver() {
            @Override
            public @Nullable JavaType findTypeMapping(DeserializationConfig config, JavaType type) {
              Class<?> orderedType = ORDERED_TYPES.get(type.getRawClass());
              return orderedType == null
                  ? null
                  : config.constructSpecializedType(type, orderedType);
            }
          });
    }
  }
}
