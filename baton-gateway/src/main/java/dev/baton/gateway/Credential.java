package dev.baton.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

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

  private static final int MAX_LABEL_DISTANCE = 128;
  private static final Pattern GENERIC_LABEL =
      Pattern.compile(
          "(?i)(auth|authorization|credentials?|key|password|secret|token)(?![a-z_])[^,;/{}\\n]{0,32}\\z");

  /** How certain it is that the value is no ordinary data, in ascending order. */
  enum Certainty {
    /** It can be an account's ID or a field's name, so it is masked only after a label. */
    AMBIGUOUS,
    /** It is masked anywhere in a decline, and after its own name in a success. */
    PROBABLE,
    /** It is masked anywhere. */
    UNAMBIGUOUS
  }

  // One character for each byte of UTF-8, like the text that is searched.
  private final String value;
  // The longest part that no encoding changes. Most replies need only a search for it.
  private final String invariantPart;
  private final Certainty certainty;
  // The name that precedes an echo of the value. Null if ordinary data can have that name too.
  private final @Nullable String echoName;

  Credential(String value, Certainty certainty, @Nullable String echoName) {
    this.certainty = certainty;
    this.echoName = echoName;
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

  /** {@code text} holds one character for each byte. */
  String maskOccurrences(String text, boolean isSuccessful) {
    if (!text.contains(invariantPart)) {
      return text;
    }
    Matcher occurrences = compilePattern().matcher(text);
    if (certainty == Certainty.UNAMBIGUOUS || (certainty == Certainty.PROBABLE && !isSuccessful)) {
      return occurrences.replaceAll(MASK);
    }
    if (isSuccessful && echoName == null) {
      return text;
    }
    Matcher labels =
        (isSuccessful ? compileNameLabel(requireNonNull(echoName)) : GENERIC_LABEL)
            .matcher(text)
            .useTransparentBounds(true);
    return occurrences.replaceAll(
        match ->
            labels.region(Math.max(0, match.start() - MAX_LABEL_DISTANCE), match.start()).find()
                ? MASK
                : Matcher.quoteReplacement(match.group()));
  }

  /** Matches {@code name}, also in its CGI form, with punctuation and a scheme before the value. */
  private static Pattern compileNameLabel(String name) {
    String names = Pattern.quote(name) + "|" + Pattern.quote("http_" + name.replace('-', '_'));
    return Pattern.compile("(?i)((?<![\\w-])|\\\\n)(" + names + ")\\W{1,8}(\\w+ )?\\z");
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
