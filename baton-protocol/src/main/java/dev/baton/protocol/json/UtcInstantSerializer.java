package dev.baton.protocol.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.datatype.jsr310.ser.InstantSerializer;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Writes the text of {@link Instant#toString} without the cost of a {@code DateTimeFormatter}. */
final class UtcInstantSerializer extends InstantSerializer {
  private static final long serialVersionUID = 1;
  private static final Instant END = Instant.parse("9999-01-01T00:00:00Z");

  /** Jackson would give every property a plain copy, also one without a format of its own. */
  @Override
  public JsonSerializer<?> createContextual(
      SerializerProvider provider, @Nullable BeanProperty property) throws JsonMappingException {
    return JsonFormat.Value.empty().equals(findFormatOverrides(provider, property, Instant.class))
        ? this
        : super.createContextual(provider, property);
  }

  @Override
  protected String formatValue(Instant value, SerializerProvider provider) {
    if (value.isBefore(Instant.EPOCH) || value.isAfter(END)) {
      return super.formatValue(value, provider);
    }
    var time = LocalDateTime.ofEpochSecond(value.getEpochSecond(), value.getNano(), ZoneOffset.UTC);
    return time + (time.getSecond() == 0 && time.getNano() == 0 ? ":00Z" : "Z");
  }
}
