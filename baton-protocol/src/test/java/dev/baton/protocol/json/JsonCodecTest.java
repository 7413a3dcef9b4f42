package dev.baton.protocol.json;

import static com.google.common.base.Preconditions.checkArgument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonCodecTest {
  record Price(BigDecimal amount, long id, LocalDate date) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes(@JsonSubTypes.Type(value = Transfer.class, name = "transfer"))
  interface Payment {}

  record Transfer(List<BigDecimal> amounts, JsonNode details, double rate) implements Payment {}

  record Card(
      Integer number,
      LocalDate expiry,
      Map<String, List<Integer>> limits,
      Holder holder,
      Runnable callback,
      Price price) {}

  record Holder(String name) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Holder {
      checkArgument(name.contains(" "), "%s is not a full name", name);
    }
  }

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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"number":4111111111111111}              | out of range for int at /number
      {"number":"4111111111111111"}            | java.lang.Integer at /number
      {"number":4111111111111111.5}            | java.lang.Integer at /number
      {"expiry":"4111111111111111"}            | java.time.LocalDate at /expiry
      {"limits":{"4111111111111111":[1,true]}} | java.lang.Integer at /limits/*/1
      {"holder":"4111111111111111"}            | constructor of
      {"callback":"4111111111111111"}          | java.lang.Runnable
      {"price":"4111111111111111"}             | Price at /price
      {"price":{"amount":4111111111111111e99999999999}} | at /price/amount
      {"unknown":x4111111111111111}            | Unrecognized token
      x4111111111111111                        | line 1
      """)
  void describesAFailureWithoutTheValue(String json, String expectedMessage) {
    Throwable failure = catchThrowable(() -> rewriteJson(json, Card.class));

    assertThat(failure)
        .isInstanceOf(InvalidJsonException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(Throwables.getStackTraceAsString(failure)).doesNotContain("4111");
  }

  @Test
  void preservesNumbersThatPrecedeATypeProperty() {
    String numbers = "[19.90,0.00000010,0.00000000,1e3,-0.0]";
    String fields = "\"amounts\":%1$s,\"details\":[-0,%1$s],\"rate\":-0.0".formatted(numbers);

    assertThat(rewriteJson("{" + fields + ",\"kind\":\"transfer\"}", Payment.class))
        .isEqualTo("{\"kind\":\"transfer\"," + fields + "}");
  }
}
