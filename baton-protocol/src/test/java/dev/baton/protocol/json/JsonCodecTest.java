package dev.baton.protocol.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonCodecTest {
  record Price(BigDecimal amount, long id, LocalDate date) {}

  private static String rewriteJson(String json, Class<?> type) {
    Object value = JsonCodec.PAYLOAD.readValue(ByteString.copyFromUtf8(json), type);
    return JsonCodec.PAYLOAD.writeValue(value).toStringUtf8();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "19.90",
        "-0.50",
        "0.00",
        "1e3",
        "1E+400",
        "0.00000001",
        "-0",
        "-0.0",
        "9223372036854775807",
        "123456789012345678901234567890",
        "null",
        "\"Zürich 🛫\"",
        "\"\\uD800x\""
      })
  void preservesValuesInTrees(String literal) {
    String json = "{\"values\":[" + literal + "]}";

    assertThat(rewriteJson(json, JsonNode.class)).isEqualTo(json);
    assertThat(rewriteJson(literal, JsonNode.class)).isEqualTo(literal);
  }

  @Test
  void preservesValuesInRecordsAndMaps() {
    String json = "{\"amount\":19.90,\"id\":9007199254740993,\"date\":\"2027-01-08\"}";

    assertThat(rewriteJson(json, Price.class)).isEqualTo(json);
    assertThat(rewriteJson(json, Map.class)).isEqualTo(json);
  }

  @Test
  void refusesToTruncateAFraction() {
    assertThatThrownBy(() -> rewriteJson("{\"id\":19.90}", Price.class))
        .isInstanceOf(InvalidJsonException.class);
  }

  @Test
  void enforcesTheDepthLimit() {
    String deepest = "[".repeat(128) + "]".repeat(128);

    assertThat(rewriteJson(deepest, JsonNode.class)).isEqualTo(deepest);
    assertThatThrownBy(() -> rewriteJson("[" + deepest + "]", JsonNode.class))
        .isInstanceOf(InvalidJsonException.class)
        .hasMessageContaining("128");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ", "{", "{} {}", "NaN", "1e99999999999"})
  void refusesMalformedDocuments(String json) {
    assertThatThrownBy(() -> rewriteJson(json, JsonNode.class))
        .isInstanceOf(InvalidJsonException.class);
  }
}
