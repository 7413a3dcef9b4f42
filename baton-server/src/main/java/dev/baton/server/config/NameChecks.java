package dev.baton.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import dev.baton.protocol.Limits;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Validation of the names in a configuration. Every message starts with the key. */
final class NameChecks {
  private NameChecks() {}

  static void checkName(String key, @Nullable String name) {
    checkArgument(name != null && !name.isBlank(), "%s is required", key);
    checkArgument(
        Utf8.encodedLength(name) <= Limits.MAX_NAME_BYTES
            && CharMatcher.javaIsoControl().matchesNoneOf(name),
        "%s: '%s' must have at most %s bytes and no control characters",
        key,
        name,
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
