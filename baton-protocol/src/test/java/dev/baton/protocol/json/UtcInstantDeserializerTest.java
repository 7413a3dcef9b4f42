package dev.baton.protocol.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UtcInstantDeserializerTest {
  private static final ObjectMapper REFERENCE_MAPPER =
      new ObjectMapper().registerModule(new JavaTimeModule());

  record Departure(
      @JsonFormat(pattern = "yyyy-dd-MM'T'HH:mm:ssX", timezone = "UTC") Instant time) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2028-02-29T23:59:50Z",
        "0000-01-01T20:00:00.0Z",
        "1969-12-31T10:20:30.012345678Z"
      })
  void agreesWithJacksonAfterAnySingleEdit(String text) {
    for (int index = 0; index < text.length(); index++) {
      String prefix = text.substring(0, index);
      assertSameAsJackson(prefix + "Z");
      assertSameAsJackson(prefix + "+0000");
      for (char character : "0123456789+-:. tzZ".toCharArray()) {
        assertSameAsJackson(prefix + character + text.substring(index));
        assertSameAsJackson(prefix + character + text.substring(index + 1));
      }
    }
  }

  @Test
  void appliesAFormatAnnotation() {
    var json = ByteString.copyFromUtf8("{\"time\":\"2027-08-01T10:00:00Z\"}");

    assertThat(JsonCodec.PAYLOAD.readValue(json, Departure.class).time())
        .isEqualTo("2027-01-08T10:00:00Z");
  }

  @Test
  void writesWithoutAFormatterUnlessAnnotated() throws IOException {
    var time = Instant.parse("2027-01-08T10:00:00Z");
    SerializerProvider provider =
        JsonCodec.PAYLOAD.createMapperBuilder().build().getSerializerProviderInstance();

    assertThat(provider.findValueSerializer(Instant.class, /* property= */ null))
        .isInstanceOf(UtcInstantSerializer.class);
    assertThat(JsonCodec.PAYLOAD.writeValue(new Departure(time)).toStringUtf8())
        .isEqualTo("{\"time\":\"2027-08-01T10:00:00Z\"}");
  }

  private static void assertSameAsJackson(String text) {
    ByteString json = JsonCodec.PAYLOAD.writeValue(text);
    try {
      Instant expected = REFERENCE_MAPPER.readValue(json.toByteArray(), Instant.class);
      assertThat(JsonCodec.PAYLOAD.readValue(json, Instant.class)).as(text).isEqualTo(expected);
    } catch (IOException e) {
      assertThatThrownBy(() -> JsonCodec.PAYLOAD.readValue(json, Instant.class), text)
          .isInstanceOf(InvalidJsonException.class);
    }
  }

  @Test
  void writesTheTextOfToString() {
    var random = new SplittableRandom(1);
    for (int index = 0; index < 5_000; index++) {
      Instant time =
          Instant.ofEpochSecond(
              random.nextLong(-(1L << 36), 1L << 39), random.nextInt(1_000_000_000));
      for (ChronoUnit unit :
          List.of(
              ChronoUnit.NANOS,
              ChronoUnit.MICROS,
              ChronoUnit.MILLIS,
              ChronoUnit.SECONDS,
              ChronoUnit.MINUTES)) {
        assertThat(JsonCodec.PAYLOAD.writeValue(time.truncatedTo(unit)).toStringUtf8())
            .isEqualTo("\"" + time.truncatedTo(unit) + "\"");
      }
    }
  }
}
