package dev.baton.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.baton.testsupport.Mutants;
import java.io.IOException;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class JsonBodiesFuzzTest {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  @Provide
  Arbitrary<byte[]> generateMutants() {
    return Mutants.mutateUtf8(
        List.of(
            "{\"a\": [19.90, {\"b\": \"é}\"}], \"meta\": {\"c\": null} }", "{\"meta\":{ }}", "17 "),
        "{}",
        "[]",
        "\"meta\"",
        "\"key\"",
        "\"{\"",
        "1e400",
        " ",
        "\uFEFF");
  }

  @Property(seed = "1", tries = 10_000)
  void refusesBodyOrAddsOnlyTheKey(@ForAll("generateMutants") byte[] body) throws IOException {
    ByteString edited;
    try {
      edited =
          JsonBodies.insertMember(ByteString.copyFrom(body), JsonPointer.compile("/meta/key"), "k");
    } catch (IllegalArgumentException e) {
      assertThat(e).hasMessageStartingWith("body ");
      return;
    }
    JsonNode expected = MAPPER.readTree(body);
    expected.withObjectProperty("meta").put("key", "k");
    assertThat(MAPPER.readTree(edited.toByteArray())).isEqualTo(expected);
  }

  @Property(seed = "1", tries = 10_000)
  void foundValueIsOneJsonValue(@ForAll("generateMutants") byte[] body) throws IOException {
    for (String pointer : List.of("", "/a/0", "/a/1/b", "/meta")) {
      ByteString value =
          JsonBodies.findValue(ByteString.copyFrom(body), JsonPointer.compile(pointer));
      if (value != null) {
        JsonNode parsedValue = MAPPER.readTree(value.toByteArray());
        assertThat(parsedValue).isEqualTo(MAPPER.readTree(body).at(pointer));
      }
    }
  }
}
