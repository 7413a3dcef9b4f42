package dev.baton.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A secret value, which a reply can contain as it is or with JSON, URL or XML escapes. */
final class Credential {
  /**
   * A shorter value would occur by chance inside words and IDs, so it must be a word of its own.
   */
  static final int MIN_SUBSTRING_LENGTH = 8;

  private static final int MAX_MASK_LENGTH = 8;
  private static final int MAX_LABEL_DISTANCE = 128;
  private static final String WORD_START = "(?:(?<!\\p{Alnum})|(?<=%\\p{XDigit}{2}|\\\\[nrt]))";
  private static final String WORD_END = "(?!\\p{Alnum})";
  private static final CharMatcher ESCAPABLE =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(CharMatcher.inRange('0', '9'))
          .negate()
          .precomputed();
  private static final ImmutableMap<Character, String> NAMED_ESCAPES =
      ImmutableMap.of(
          ' ', "|\\+", '&', "|&amp;", '<', "|&lt;", '>', "|&gt;", '"', "|&quot;", '\'', "|&apos;");

  // One character for each byte of UTF-8, like the text that is searched.
  private final String value;
  // The longest part that no encoding changes. Most replies need only a search for it.
  private final String invariantPart;
  private final Supplier<Pattern> pattern = Suppliers.memoize(this::compilePattern);

  Credential(String value) {
    this.value = ByteString.copyFromUtf8(value).toString(ISO_8859_1);
    invariantPart =
        Splitter.on(ESCAPABLE)
            .splitToStream(this.value)
            .max(Comparator.comparingInt(String::length))
            .orElseThrow();
  }

  int getLength() {
    return value.length();
  }

  boolean mayOccurIn(String text) {
    return text.contains(invariantPart);
  }

  /** {@code text} holds one character for each byte, and does not become longer. */
  String maskOccurrences(String text) {
    return mayOccurIn(text) ? pattern.get().matcher(text).replaceAll(getMask()) : text;
  }

  /** Masks only the occurrences that directly follow a match of {@code label}. */
  String maskLabelledOccurrences(String text, Pattern label) {
    if (!mayOccurIn(text)) {
      return text;
    }
    Matcher labels = label.matcher(text).useTransparentBounds(true);
    return pattern
        .get()
        .matcher(text)
        .replaceAll(
            match ->
                labels.region(Math.max(0, match.start() - MAX_LABEL_DISTANCE), match.start()).find()
                    ? getMask()
                    : Matcher.quoteReplacement(match.group()));
  }

  private String getMask() {
    return "*".repeat(Math.min(value.length(), MAX_MASK_LENGTH));
  }

  private Pattern compilePattern() {
    var regex = new StringBuilder();
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      if (ESCAPABLE.matches(character)) {
        regex.append(
            "(?i:\\\\u%1$04x|%%%1$02x|&#0*%1$d;|&#x0*%1$x;%2$s|\\\\?\\x%1$02x)"
                .formatted((int) character, NAMED_ESCAPES.getOrDefault(character, "")));
      } else {
        regex.append(character);
      }
    }
    return Pattern.compile(
        value.length() < MIN_SUBSTRING_LENGTH ? WORD_START + regex + WORD_END : regex.toString());
  }
}
