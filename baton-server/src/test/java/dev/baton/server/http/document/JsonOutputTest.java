package dev.baton.server.http.document;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.vertx.core.buffer.Buffer;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonOutputTest {
  @ParameterizedTest
  @ValueSource(
      longs = {
        1_800_000_000_000L,
        1_800_000_000_001L,
        1_800_000_000_120L,
        1_800_000_007_000L,
        1_800_000_059_999L,
        -1,
        -60_000,
        253_402_300_800_000L,
        Long.MAX_VALUE
      })
  void formatsTimeAsInstantDoes(long epochMillis) {
    assertThat(new String(Timestamps.formatTime(epochMillis), US_ASCII))
        .isEqualTo(Instant.ofEpochMilli(epochMillis).toString());
  }

  @Test
  void embedsSubstringThatExceedsInitialCapacity() {
    ByteString value = ByteString.copyFromUtf8("[1,[2,3],4]").substring(3, 8);

    Buffer document =
        JsonOutput.renderObject(
            1,
            json -> {
              json.writeValidatedJson("a", value);
              json.writeValidatedJson("b", value);
            });

    assertThat(document.toString()).isEqualTo("{\"a\":[2,3],\"b\":[2,3]}");
  }
}
