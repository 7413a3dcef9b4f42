package dev.baton.gateway;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.baton.gateway.config.ResponseCondition;
import dev.baton.gateway.spi.ProviderReply;
import java.math.BigDecimal;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Evaluates conditions against one reply. It parses the body only if needed, and at most once. */
final class ReplyMatcher {
  /** Where a reply comes from, which determines the conditions that can be decided. */
  enum Source {
    DIRECT,
    /** A stored reply has no headers. Its body is the direct reply's, byte for byte. */
    STORED_TEXT,
    /** The body is the direct reply's JSON value, possibly with other white space and escapes. */
    STORED_JSON
  }

  // JSON serializers write these characters alike. One letter can be the exponent of a number.
  private static final Pattern WORD = Pattern.compile("[A-Za-z_]{2,}");
  private static final Pattern PHRASE = Pattern.compile("[A-Za-z_]{2}[\\w ]*(?<! )");

  // The configuration keeps the text of each scalar.
  private static final Pattern YAML_TRUE = Pattern.compile("(?i)true|yes|y|on");
  private static final Pattern YAML_FALSE = Pattern.compile("(?i)false|no|n|off");

  private final ProviderReply reply;
  private final Source source;
  private @Nullable JsonNode tree;

  ReplyMatcher(ProviderReply reply, Source source) {
    this.reply = reply;
    this.source = source;
  }

  static boolean isNoContentStatus(int statusCode) {
    return statusCode == 204 || statusCode == 205;
  }

  Match matchCondition(ResponseCondition condition) {
    if (!condition.statusCodes().contains(reply.statusCode())) {
      return Match.NO;
    }
    Match match = matchHeaders(condition.headers());
    if (match != Match.NO && condition.bodyContains() != null) {
      match = match.and(matchText(condition.bodyContains()));
    }
    if (match != Match.NO && !condition.json().isEmpty()) {
      match = match.and(matchJson(condition.json()));
    }
    return match;
  }

  private Match matchHeaders(Map<String, String> expectedValues) {
    if (expectedValues.isEmpty()) {
      return Match.YES;
    }
    return source == Source.DIRECT
        ? matchValues(expectedValues, this::hasHeader)
        : Match.UNDECIDABLE;
  }

  private Match matchText(String expectedText) {
    if (reply.bodyOmitted()) {
      return Match.UNDECIDABLE;
    }
    String text = reply.body().toStringUtf8();
    // A stored reply cannot distinguish a text body from a JSON string, so both match alike.
    if (text.startsWith("\"") && getTree().asText().contains(expectedText)) {
      return Match.YES;
    }
    if (source == Source.STORED_JSON) {
      return matchAnySerialization(text, expectedText);
    }
    if (text.contains(expectedText)) {
      return Match.YES;
    }
    // ASCII text in UTF-16 or UTF-32 is valid UTF-8 with NUL characters.
    return reply.body().isValidUtf8() && text.indexOf(0) < 0 ? Match.NO : Match.UNDECIDABLE;
  }

  /** Decides only if every serialization of {@code json}, or none, has {@code expectedText}. */
  private static Match matchAnySerialization(String json, String expectedText) {
    if (PHRASE.matcher(expectedText).matches()) {
      return Match.of(json.contains(expectedText));
    }
    boolean lacksWord =
        !expectedText.contains("\\")
            && WORD.matcher(expectedText).results().anyMatch(word -> !json.contains(word.group()));
    return lacksWord ? Match.NO : Match.UNDECIDABLE;
  }

  private Match matchJson(Map<String, String> expectedValues) {
    if (!reply.bodyOmitted() && reply.body().isEmpty() && isNoContentStatus(reply.statusCode())) {
      return Match.NO;
    }
    boolean isUnreadable =
        reply.bodyOmitted()
            || getTree().isMissingNode()
            || expectedValues.keySet().stream()
                .anyMatch(
                    pointer -> JsonBodies.isAmbiguous(getTree(), JsonPointer.compile(pointer)));
    return isUnreadable ? Match.UNDECIDABLE : matchValues(expectedValues, this::hasJsonValue);
  }

  private static Match matchValues(
      Map<String, String> expectedValues, BiPredicate<String, String> hasValue) {
    for (Map.Entry<String, String> expected : expectedValues.entrySet()) {
      if (!hasValue.test(expected.getKey(), expected.getValue())) {
        return Match.NO;
      }
    }
    return Match.YES;
  }

  private boolean hasHeader(String name, String expectedValue) {
    String value = reply.headers().get(Ascii.toLowerCase(name));
    return value != null
        && (expectedValue.equals(ResponseCondition.ANY_VALUE) || expectedValue.equals(value));
  }

  private boolean hasJsonValue(String pointer, String expectedValue) {
    JsonNode node = getTree().at(pointer);
    if (node.isMissingNode() || node.isNull()) {
      return false;
    }
    if (expectedValue.equals(ResponseCondition.ANY_VALUE)) {
      return true;
    }
    if (node.isBoolean()) {
      return (node.booleanValue() ? YAML_TRUE : YAML_FALSE).matcher(expectedValue).matches();
    }
    if (!node.isNumber()) {
      return expectedValue.equals(node.isValueNode() ? node.asText() : node.toString());
    }
    // The tree holds a double, which can have fewer digits than the body.
    ByteString literal =
        node.isFloatingPointNumber()
            ? JsonBodies.findValue(reply.body(), JsonPointer.compile(pointer))
            : null;
    return isSameNumber(literal == null ? node.asText() : literal.toStringUtf8(), expectedValue);
  }

  private static boolean isSameNumber(String actual, String expected) {
    try {
      return new BigDecimal(actual).compareTo(new BigDecimal(expected)) == 0;
    } catch (NumberFormatException _) {
      return false;
    }
  }

  private JsonNode getTree() {
    if (tree == null) {
      tree = JsonBodies.parseTree(reply.body());
    }
    return tree;
  }
}
