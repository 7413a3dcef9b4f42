package dev.baton.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import dev.baton.protocol.Limits;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Validation of the names of a cluster's parts. Every message starts with the key. */
public final class NameChecks {
  private static final int MAX_QUOTED_LENGTH = 40;

  private NameChecks() {}

  public static void checkName(String key, @Nullable String name) {
    checkArgument(name != null && !name.isBlank(), "%s is required", key);
    checkArgument(
        Utf8.encodedLength(name) <= Limits.MAX_NAME_BYTES
            && CharMatcher.javaIsoControl().matchesNoneOf(name),
        "%s: '%s' must have at most %s bytes and no control characters",
        key,
        TextFormat.escapeBytes(
            ByteString.copyFromUtf8(Ascii.truncate(name, MAX_QUOTED_LENGTH, "..."))),
        Limits.MAX_NAME_BYTES);
  }

  static <T> void checkUnique(
      String listKey, String elementKey, List<T> elements, Function<T, String> getValue) {
    Set<String> values = new HashSet<>();
    for (int index = 0; index < elements.size(); index++) {
      String value = getValue.apply(elements.get(index));
      checkArgument(
          values.add(value), "%s.%s.%s=%s is not unique", listKey, index, elementKey, value);
    }
  }
}
