package dev.baton.protocol.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

class StringCacheTest {
  record Fare(String currency, BigDecimal amount) {}

  private final StringCache cache = new StringCache();

  @Test
  void sharesAShortStringUntilItIsCleared() {
    String first = readFare("EUR").currency();

    assertThat(readFare("EUR").currency()).isEqualTo("EUR").isSameAs(first);
    cache.clear();
    assertThat(readFare("EUR").currency()).isEqualTo("EUR").isNotSameAs(first);
  }

  @Test
  void retainsNoLongString() {
    String text = "x".repeat(StringCache.MAX_STRING_LENGTH + 1);

    assertThat(readFare(text).currency()).isEqualTo(text).isNotSameAs(readFare(text).currency());
  }

  @Test
  void distinguishesStringsWithEqualHashCodes() {
    assertThat(List.of(readFare("Aa"), readFare("BB"), readFare("Aa")))
        .extracting(Fare::currency)
        .containsExactly("Aa", "BB", "Aa");
  }

  @Test
  void preservesTheSourceTextOfNumbers() {
    assertThat(readFare("EUR").amount()).hasToString("1e3");
  }

  private Fare readFare(String currency) {
    var json = ByteString.copyFromUtf8("{\"currency\":\"" + currency + "\",\"amount\":1e3}");
    return JsonCodec.PAYLOAD.readValue(json, Fare.class, cache::wrapParser);
  }
}
