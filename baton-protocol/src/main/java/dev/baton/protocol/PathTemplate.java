package dev.baton.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Request paths with {@code {name}} placeholders. */
public final class PathTemplate {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}]*)}");
  private static final Escaper ESCAPER = new PercentEscaper("-._~", /* plusForSpace= */ false);

  /** These values would address another resource, however they are encoded. */
  private static final Set<String> REFUSED_VALUES = Set.of("", ".", "..");

  private PathTemplate() {}

  public static List<String> listPlaceholders(String template) {
    return PLACEHOLDER.matcher(template).results().map(match -> match.group(1)).toList();
  }

  /** Replaces the placeholders, from left to right, with their percent-encoded values. */
  public static String expandPath(String template, UnaryOperator<String> valueByName) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            match -> {
              String value = valueByName.apply(match.group(1));
              checkArgument(
                  !REFUSED_VALUES.contains(value),
                  "\"%s\" is not a valid value for %s in path %s",
                  value,
                  match.group(),
                  template);
              return ESCAPER.escape(value);
            });
  }
}
