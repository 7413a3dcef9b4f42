package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Limits;
import dev.baton.protocol.json.AbridgedJson;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.protocol.plan.Plan;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.ProviderReply;
import dev.baton.sdk.mapping.ValueMapping;
import dev.baton.sdk.mapping.ValueReader;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts between task code's values and payload bytes. */
public final class Payloads {

  /** Records of short strings measured 1.8 times the size of their JSON. */
  private static final long MAPPED_SIZE_FACTOR = 2;

  /** The end of a time's offset, and the start of the zone ID that follows it. */
  private static final Pattern ZONE_ID_START = Pattern.compile("[0-9Z]\\[[A-Za-z]");

  /** Thread-local, because task code also maps values without its context, in a reply's body. */
  private static final ThreadLocal<ValueReader> threadReader =
      ThreadLocal.withInitial(() -> ValueMapping.INSTANCE);

  private Payloads() {}

  /** For a task's thread, which must map values as the recorded steps have. */
  static void setThreadReader(ValueReader reader) {
    threadReader.set(reader);
  }

  static ValueReader getThreadReader() {
    return threadReader.get();
  }

  /** Refuses a type before a step that could have an effect produces a value of it. */
  static void checkType(Class<?> type) {
    if (type != JsonPayload.class && type != ProviderReply.class && type != Void.class) {
      threadReader.get().checkType(type);
    }
  }

  /** Drops zone IDs if {@code type} reads one as text, which would carry it into requests. */
  static ByteString encodeLocalValue(@Nullable Object value, Class<?> type) {
    ByteString zonedJson = encodeValue(value);
    if (countZoneIds(zonedJson) == 0) {
      return zonedJson;
    }
    ByteString plainJson = encodeBody(value);
    try {
      return type != JsonPayload.class
              && countZoneIds(encodeBody(decodeValue(zonedJson, type))) <= countZoneIds(plainJson)
          ? zonedJson
          : plainJson;
    } catch (InvalidJsonException e) {
      return plainJson;
    }
  }

  private static long countZoneIds(ByteString json) {
    return ZONE_ID_START.matcher(json.toStringUtf8()).results().count();
  }

  /** For a signal or a result. A {@code ZonedDateTime} keeps its zone. */
  public static ByteString encodeValue(@Nullable Object value) {
    return encodeValue(value, ValueMapping.INSTANCE::writeValue);
  }

  /** A plan's input holds request bodies. */
  public static ByteString encodeInput(String taskType, @Nullable Object input) {
    return taskType.equals(Plan.TASK_TYPE) ? encodeBody(input) : encodeValue(input);
  }

  /** Writes times as RFC 3339, which providers expect and which has no zone IDs. */
  public static ByteString encodeBody(@Nullable Object value) {
    return encodeValue(value, JsonCodec.PAYLOAD::writeValue);
  }

  private static ByteString encodeValue(
      @Nullable Object value, Function<@Nullable Object, ByteString> writer) {
    ByteString json = value instanceof JsonPayload payload ? payload.bytes() : writer.apply(value);
    checkSize(json);
    return json;
  }

  public static <T> T decodeValue(ByteString json, Class<T> type) {
    return decodeValue(json, type, UnaryOperator.identity());
  }

  /** Throws if {@code type} reads a value that was omitted from {@code json}. */
  public static <T> T decodeAbridgedValue(ByteString json, Class<T> type) {
    checkState(type != JsonPayload.class, "The reply body exceeded the payload limit");
    T value = decodeValue(json, type);
    // Only a property that accepts text can have received the marker.
    checkState(
        !AbridgedJson.hasMarker(JsonCodec.PAYLOAD.writeValue(value)),
        "%s has a property whose value was omitted, because the reply exceeded the payload limit",
        type.getName());
    return value;
  }

  @SuppressWarnings("NullAway") // Null is the only value of Void.
  static <T> T decodeValue(
      ByteString json, Class<T> type, UnaryOperator<JsonParser> parserWrapper) {
    if (type == JsonPayload.class) {
      return type.cast(new JsonPayload(json));
    }
    return type == Void.class
        ? type.cast(null)
        : threadReader.get().readValue(json, type, parserWrapper);
  }

  /** Estimates the heap that the result of {@link #decodeValue} retains. */
  static long estimateDecodedBytes(ByteString json, Class<?> type) {
    return type == JsonPayload.class ? json.size() : MAPPED_SIZE_FACTOR * json.size();
  }

  public static void checkSize(ByteString payload) {
    checkArgument(
        payload.size() <= Limits.MAX_PAYLOAD_BYTES,
        "A payload of %s bytes exceeds the limit of %s bytes",
        payload.size(),
        Limits.MAX_PAYLOAD_BYTES);
  }
}
