package dev.baton.protocol.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.datatype.jsr310.deser.InstantDeserializer;
import com.google.common.math.IntMath;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;

/**
 * Reads the form {@code 2027-01-08T10:00:00.123Z} without a {@link DateTimeFormatter}, which takes
 * a fifth of the time of mapping a typical payload. Jackson handles all other forms, errors and
 * format annotations.
 */
final class UtcInstantDeserializer extends OffsetTimeDeserializer<Instant> {
  private static final long serialVersionUID = 1;

  /** The longest text before the final {@code Z}. A zero stands for any digit. */
  private static final String LAYOUT = "0000-00-00T00:00:00.000000000";

  private static final int POINT_INDEX = LAYOUT.indexOf('.');

  UtcInstantDeserializer() {
    super(InstantDeserializer.INSTANT, DateTimeFormatter.ISO_INSTANT);
  }

  @Override
  protected Instant _fromString(JsonParser parser, DeserializationContext context, String text)
      throws IOException {
    try {
      if (matchesLayout(text)) {
        return parseInstant(text);
      }
    } catch (DateTimeException e) {
      // Jackson accepts a leap second and 24:00, and reports the other values that are out of
      // range.
    }
    return super._fromString(parser, context, text);
  }

  private static boolean matchesLayout(String text) {
    int zoneIndex = text.length() - 1;
    if (zoneIndex < POINT_INDEX || zoneIndex > LAYOUT.length() || !text.endsWith("Z")) {
      return false;
    }
    for (int index = 0; index < zoneIndex; index++) {
      char character = text.charAt(index);
      if (LAYOUT.charAt(index) != (character >= '0' && character <= '9' ? '0' : character)) {
        return false;
      }
    }
    return true;
  }

  private static Instant parseInstant(String text) {
    int fractionLength = text.length() - POINT_INDEX - ".Z".length();
    int nanos =
        fractionLength <= 0
            ? 0
            : parseField(text, POINT_INDEX + 1, fractionLength)
                * IntMath.pow(10, 9 - fractionLength);
    return LocalDateTime.of(
            parseField(text, 0, 4),
            parseField(text, 5, 2),
            parseField(text, 8, 2),
            parseField(text, 11, 2),
            parseField(text, 14, 2),
            parseField(text, 17, 2),
            nanos)
        .toInstant(ZoneOffset.UTC);
  }

  private static int parseField(String text, int offset, int length) {
    return Integer.parseInt(text, offset, offset + length, 10);
  }
}
