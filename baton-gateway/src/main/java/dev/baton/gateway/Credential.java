package dev.baton.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.regex.Pattern;

/** A secret value, which a reply can contain as it is or with JSON, URL or XML escapes. */
final class Credential {
  /** A shorter value is likely to occur by chance, and masking it would lengthen the reply. */
  static final int MIN_LENGTH = 8;

  /** A shorter value can be an account's ID, which the IDs of its objects start with. */
  private static final int MIN_PREFIX_LENGTH = 16;

  private static final String MASK = "*".repeat(MIN_LENGTH);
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
  private final boolean isUnambiguous;

  Credential(String value, boolean isUnambiguous) {
    this.isUnambiguous = isUnambiguous;
    this.value = ByteString.copyFromUtf8(value).toString(ISO_8859_1);
    invariantPart =
        Splitter.on(ESCAPABLE)
            .splitToStream(this.value)
            .max(Comparator.comparingInt(String::length))
            .orElseThrow();
  }

  /** A short number is far more likely to be an account's ID, or an amount, than a secret. */
  static boolean canBeSecret(String value) {
    boolean isNumber = CharMatcher.inRange('0', '9').matchesAllOf(value);
    return value.length() >= (isNumber ? MIN_PREFIX_LENGTH : MIN_LENGTH);
  }

  /** Returns false if the value can also be ordinary data, such as an account ID. */
  boolean isUnambiguous() {
    return isUnambiguous;
  }

  /** {@code text} holds one character for each byte. */
  String maskOccurrences(String text) {
    return text.contains(invariantPart) ? compilePattern().matcher(text).replaceAll(MASK) : text;
  }

  private Pattern compilePattern() {
    var pattern = new StringBuilder();
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      if (ESCAPABLE.matches(character)) {
        pattern.append(
            "(?i:\\\\u%1$04x|%%%1$02x|&#0*%1$d;|&#x0*%1$x;%2$s|\\\\?\\x%1$02x)"
                .formatted((int) character, NAMED_ESCAPES.getOrDefault(character, "")));
      } else {
        pattern.append(character);
      }
    }
    if (value.length() < MIN_PREFIX_LENGTH) {
      pattern.append("(?![\\w-])");
    }
    return Pattern.compile(pattern.toString());
  }
}
