package dev.baton.protocol.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.protocol.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;

class AbridgedJsonTest {
  private static final String LARGE_TEXT = "é".repeat(AbridgedJson.MAX_STRING_BYTES);

  private static ByteString encodeJson(String json) {
    return ByteString.copyFromUtf8(json.replace('\'', '"'));
  }

  @Test
  void replacesLargeValuesAndKeepsTheOtherBytes() {
    String template =
        "{'fare': 19.90, 'legs': [{'pdf': %s, 'id': 'l\\u0031'}], 'seats': %s, 'id': 'r1'}";
    String seats = "['" + LARGE_TEXT + "'" + ",1".repeat(AbridgedJson.MAX_CONTAINER_BYTES) + "]";

    assertThat(
            AbridgedJson.abridgeDocument(
                encodeJson(template.formatted("'" + LARGE_TEXT + "'", seats))))
        .isEqualTo(encodeJson(template.formatted("'baton:omitted'", "'baton:omitted'")));
  }

  @Test
  void keepsNothingOfADocumentThatIsMalformedOrStaysTooLarge() {
    String longArray = "[1" + ",1".repeat(Limits.MAX_PAYLOAD_BYTES / 2) + "]";
    for (String json : List.of("", "<xml/>", "'text'", "{'id':1", "{'id':['a", "{}{}", longArray)) {
      assertThat(AbridgedJson.abridgeDocument(encodeJson(json))).isEmpty();
    }
  }
}
