package dev.baton.protocol.json;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimilarKeysTest {
  private static final List<JsonCodec> CODECS =
      List.of(JsonCodec.PAYLOAD, JsonCodec.PAYLOAD.withSharedKeys());

  private static void assertKeysAreParsed(List<String> keys) {
    String json = keys.stream().map(key -> "\"" + key + "\":1").collect(joining(",", "{", "}"));
    for (JsonCodec codec : CODECS) {
      assertThat(codec.readTree(ByteString.copyFromUtf8(json)).toString()).isEqualTo(json);
    }
  }

  @Test
  void parsesDocumentsWhoseKeysAreData() {
    for (int index = 0; index < 120; index++) {
      String prefix = "hotel-%d/room-%d/2027-".formatted(12340 + index / 10, 100 + index % 10);
      assertKeysAreParsed(
          IntStream.range(0, 365)
              .mapToObj(day -> prefix + "%02d-%02d".formatted(1 + day / 31, 1 + day % 31))
              .toList());
    }
  }

  @Test
  void parsesKeysThatDifferOnlyInTheOrderOfTheirParts() {
    var parts = List.of("aaaa", "bbbb", "cccc", "dddd", "eeee", "ffff", "gggg");
    assertKeysAreParsed(
        Collections2.permutations(parts).stream()
            .map(permutation -> "common-start" + String.join("", permutation))
            .toList());
  }

  @Test
  void retainsNoKeyBetweenDocuments() {
    ByteString json = ByteString.copyFromUtf8("{\"retained-key\":1}");

    assertThat(JsonCodec.PAYLOAD.readTree(json).fieldNames().next())
        .isNotSameAs(JsonCodec.PAYLOAD.readTree(json).fieldNames().next());
  }

  @Test
  void sharesKeysUntilTheyAreClearedOrTheLimitIsRead() {
    JsonCodec codec = JsonCodec.PAYLOAD.withSharedKeys();
    ByteString json = ByteString.copyFromUtf8("{\"shared-key\":1}");
    Supplier<String> readKey = () -> codec.readTree(json).fieldNames().next();
    String firstKey = readKey.get();
    assertThat(readKey.get()).isSameAs(firstKey);

    codec.clearSharedKeys();
    String secondKey = readKey.get();
    codec.readTree(
        ByteString.copyFromUtf8("1" + " ".repeat(JsonParserFactory.MAX_SHARED_BYTES - 1)));

    assertThat(secondKey).isNotSameAs(firstKey).isNotSameAs(readKey.get());
  }
}
