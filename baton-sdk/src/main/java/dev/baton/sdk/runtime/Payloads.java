package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.baton.protocol.Limits;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.protocol.json.SetOrder;
import dev.baton.protocol.json.StringCache;
import dev.baton.sdk.JsonPayload;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts between task code's values and payload bytes. */
public final class Payloads {

  /** Records of short strings measured 1.8 times the size of their JSON. */
  private static final long MAPPED_SIZE_FACTOR = 2;

  /** The end of a time's offset, and the start of the zone ID that follows it. */
  private static final Pattern ZONE_ID_START = Pattern.compile("[0-9Z]\\[[A-Za-z]");

  private record Mapping(JsonCodec codec, @Nullable SetOrder setOrder) {}

  /** Thread-local, because task code also maps values without its context, in a reply's body. */
  private static final ThreadLocal<Mapping> threadMapping =
      ThreadLocal.withInitial(() -> new Mapping(JsonCodec.TYPED_VALUE, null));

  private Payloads() {}

  /** For a task's thread, which must map values as the recorded steps have. */
  static void setThreadMapping(JsonCodec codec, SetOrder setOrder) {
    threadMapping.set(new Mapping(codec, setOrder));
  }

  static boolean usesStrictMapping() {
    return !threadMapping.get().codec().equals(JsonCodec.LENIENT_VALUE);
  }

  /**
   * Keeps zone IDs if {@code type} reads them as zones. A pattern would refuse them, and a string
   * would carry them into requests.
   */
  static ByteString encodeLocalValue(@Nullable Object value, Class<?> type) {
    JsonCodec codec = threadMapping.get().codec();
    ByteString plainJson = encodeValue(value);
    ByteString zonedJson = encodeValue(value, codec);
    if (zonedJson.equals(plainJson)) {
      return plainJson;
    }
    try {
      return type != JsonPayload.class
              && countZoneIds(rewriteJson(zonedJson, type, codec)) <= countZoneIds(plainJson)
          ? zonedJson
          : plainJson;
    } catch (InvalidJsonException e) {
      return plainJson;
    }
  }

  private static long countZoneIds(ByteString json) {
    return ZONE_ID_START.matcher(json.toStringUtf8()).results().count();
  }

  /** The result has only the zone IDs that a request with the mapped value would have. */
  private static ByteString rewriteJson(ByteString json, Class<?> type, JsonCodec codec) {
    return JsonCodec.PAYLOAD.writeValue(codec.readValue(json, type));
  }

  /** Writes times as RFC 3339, which other programs expect and which has no zone IDs. */
  public static ByteString encodeValue(@Nullable Object value) {
    return encodeValue(value, JsonCodec.PAYLOAD);
  }

  private static ByteString encodeValue(@Nullable Object value, JsonCodec codec) {
    ByteString json =
        value instanceof JsonPayload payload ? payload.bytes() : codec.writeValue(value);
    checkSize(json);
    return json;
  }

  public static <T> T decodeValue(ByteString json, Class<T> type) {
    return decodeValue(json, type, null);
  }

  /** {@code strings} repays its look-ups only for a value that is retained, such as an input. */
  @SuppressWarnings("NullAway") // Null is the only value of Void.
  static <T> T decodeValue(ByteString json, Class<T> type, @Nullable StringCache strings) {
    if (type == JsonPayload.class) {
      return type.cast(new JsonPayload(json));
    }
    Mapping mapping = threadMapping.get();
    return type == Void.class
        ? type.cast(null)
        : mapping.codec().readValue(json, type, mapping.setOrder(), strings);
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
