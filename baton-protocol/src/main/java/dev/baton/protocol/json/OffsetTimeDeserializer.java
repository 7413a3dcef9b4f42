package dev.baton.protocol.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.datatype.jsr310.deser.InstantDeserializer;
import java.io.IOException;
import java.time.format.DateTimeFormatter;
import java.time.temporal.Temporal;

/** Reads a type without a zone ID. It ignores one that follows the offset, as in RFC 9557. */
class OffsetTimeDeserializer<T extends Temporal> extends InstantDeserializer<T> {
  private static final long serialVersionUID = 1;

  OffsetTimeDeserializer(InstantDeserializer<T> base, DateTimeFormatter formatter) {
    super(base, formatter);
  }

  @Override
  protected T _fromString(JsonParser parser, DeserializationContext context, String text)
      throws IOException {
    int zoneIndex = text.endsWith("]") ? text.indexOf('[') : -1;
    return super._fromString(parser, context, zoneIndex > 0 ? text.substring(0, zoneIndex) : text);
  }
}
