package dev.baton.gateway;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.baton.gateway.config.ResponseCondition;
import dev.baton.gateway.spi.ProviderReply;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Evaluates conditions against one reply, whose body it parses at most once. */
final class ReplyMatcher {
  private final ProviderReply reply;
  private @Nullable JsonNode tree;

  ReplyMatcher(ProviderReply reply) {
    this.reply = reply;
  }

  /** Returns whether the reply satisfies {@code condition}, or could if its body were known. */
  boolean mayMatch(ResponseCondition condition) {
    return matchesHead(condition) && (reply.bodyOmitted() || matchesBody(condition));
  }

  boolean needsOmittedBody(ResponseCondition condition) {
    return reply.bodyOmitted() && (!condition.json().isEmpty() || condition.bodyContains() != null);
  }

  private boolean matchesHead(ResponseCondition condition) {
    return condition.statusCodes().contains(reply.statusCode())
        && matchesValues(condition.headers(), name -> reply.headers().get(Ascii.toLowerCase(name)));
  }

  private boolean matchesBody(ResponseCondition condition) {
    return (condition.bodyContains() == null
            || reply.body().toStringUtf8().contains(condition.bodyContains()))
        && matchesValues(condition.json(), this::findJsonText);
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
    if (tree == null) {
      tree = JsonBodies.parseTree(reply.body());
    }
    JsonNode node = tree.at(pointer);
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
