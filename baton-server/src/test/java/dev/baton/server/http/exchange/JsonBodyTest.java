package dev.baton.server.http.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class JsonBodyTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Provide
  Arbitrary<Object> generateValues() {
    Arbitrary<String> strings = Arbitraries.strings().ofMaxLength(5);
    return Arbitraries.recursive(
        () ->
            Arbitraries.<Object>oneOf(
                strings, Arbitraries.bigDecimals(), Arbitraries.of(true, false)),
        child ->
            Arbitraries.oneOf(
                child, child.list().ofMaxSize(3), Arbitraries.maps(strings, child).ofMaxSize(3)),
        3);
  }

  @Property(seed = "1", tries = 500)
  void digestIgnoresWhitespaceKeyOrderAndEscapes(@ForAll("generateValues") Object value)
      throws JsonProcessingException {
    String reformatted =
        MAPPER
            .writerWithDefaultPrettyPrinter()
            .with(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .with(JsonWriteFeature.ESCAPE_NON_ASCII)
            .writeValueAsString(value);

    JsonPayload payload = parsePayload("\uFEFF " + reformatted + "\r\n");

    assertThat(payload.source().toStringUtf8()).isEqualTo(reformatted);
    assertThat(payload.digest()).isEqualTo(parsePayload(MAPPER.writeValueAsString(value)).digest());
  }

  @Example
  void digestDistinguishesSimilarValues() {
    Stream<String> values =
        Stream.of(
            "19.9",
            "19.90",
            "\"19.9\"",
            "\"?\"",
            "\"\\ud83c\"",
            "\"\\ud83d\"",
            "[1,2]",
            "[2,1]",
            "[12]",
            "[[1],2]",
            "{}",
            "[]",
            "[\"a\",\"b\"]",
            "[\"ab\"]",
            "{\"a\":\"b\"}",
            "{\"a\":1,\"b\":2}",
            "{\"a\":2,\"b\":1}",
            "{\"a\":1,\"a\":\"b\",\"a\":2}");

    assertThat(values.map(value -> parsePayload(value).digest())).doesNotHaveDuplicates();
  }

  @Property(seed = "1", tries = 3000)
  void mutatedBodyIsRefusedOrCanBeEmbedded(
      @ForAll("generateValues") Object value, @ForAll int offset, @ForAll byte replacement)
      throws JsonProcessingException {
    byte[] body = MAPPER.writeValueAsBytes(value);
    body[Math.floorMod(offset, body.length)] = replacement;
    try {
      String source = JsonBody.parsePayload(body).source().toStringUtf8();
      assertThat(MAPPER.readTree("[" + source + "]").get(0))
          .isEqualTo(MAPPER.readTree(new String(body, UTF_8)));
    } catch (ApiException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
    }
  }

  private static JsonPayload parsePayload(String text) {
    return JsonBody.parsePayload(text.getBytes(UTF_8));
  }
}
