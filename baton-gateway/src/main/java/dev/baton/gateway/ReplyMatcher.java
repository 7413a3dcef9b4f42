package dev.baton.gateway;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.baton.gateway.config.ResponseCondition;
import dev.baton.gateway.spi.ProviderReply;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates conditions against one reply, whose body it parses at most once. */
final class ReplyMatcher {
  private final ProviderReply reply;
  private final boolean hasHeaders;
  private final Supplier<JsonNode> tree;

  /** {@code hasHeaders} is false for a stored reply, of which a status query returns none. */
  ReplyMatcher(ProviderReply reply, boolean hasHeaders) {
    this.reply = reply;
    this.hasHeaders = hasHeaders;
    tree = Suppliers.memoize(() -> JsonBodies.parseTree(reply.body()));
  }

  Match matchCondition(ResponseCondition condition) {
    if (!condition.statusCodes().contains(reply.statusCode())) {
      return Match.NO;
    }
    return matchHeaders(condition.headers())
        .and(matchText(condition.bodyContains()))
        .and(matchJson(condition.json()));
  }

  private Match matchHeaders(Map<String, String> expectedValues) {
    return hasHeaders || expectedValues.isEmpty()
        ? Match.of(
            matchesValues(expectedValues, name -> reply.headers().get(Ascii.toLowerCase(name))))
        : Match.UNDECIDABLE;
  }

  private Match matchText(@Nullable String expectedText) {
    if (expectedText == null || reply.body().toStringUtf8().contains(expectedText)) {
      return Match.YES;
    }
    return reply.bodyOmitted() || !reply.body().isValidUtf8() ? Match.UNDECIDABLE : Match.NO;
  }

  private Match matchJson(Map<String, String> expectedValues) {
    if (expectedValues.isEmpty()) {
      return Match.YES;
    }
    boolean isMalformed = !reply.body().isEmpty() && tree.get().isMissingNode();
    return reply.bodyOmitted() || isMalformed
        ? Match.UNDECIDABLE
        : Match.of(matchesValues(expectedValues, this::findJsonText));
  }

  private static boolean matchesValues(
      Map<String, String> expectedValues, Function<String, @Nullable String> lookup) {
    return expectedValues.entrySet().stream()
        .allMatch(
            expected -> {
              String actual = lookup.apply(expected.getKey());
              return actual != null
                  && (expected.getValue().equals(ResponseCondition.ANY_VALUE)
                      || expected.getValue().equals(actual));
            });
  }

  private @Nullable String findJsonText(String pointer) {
    JsonNode node = tree.get().at(pointer);
    if (node.isMissingNode() || node.isNull()) {
      return null;
    }
    // The tree holds a double, whose text for 0.00 would be 0.0.
    ByteString literal =
        node.isFloatingPointNumber()
            ? JsonBodies.findValue(reply.body(), JsonPointer.compile(pointer))
            : null;
    if (literal != null) {
      return literal.toStringUtf8();
    }
    return node.isValueNode() ? node.asText() : node.toString();
  }
}
