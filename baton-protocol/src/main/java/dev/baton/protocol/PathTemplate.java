package dev.baton.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Request paths with {@code {name}} placeholders. A path is a payload, so no error quotes it. */
public final class PathTemplate {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}]*)}");
  private static final Escaper ESCAPER = new PercentEscaper("-._~", /* plusForSpace= */ false);

  /** These values would address another resource, however they are encoded. */
  private static final Set<String> REFUSED_VALUES = Set.of("", ".", "..");

  private PathTemplate() {}

  /** Replaces each placeholder with the next of {@code values}, percent-encoded. */
  public static String expandPath(String template, List<?> values) {
    Iterator<?> iterator = values.iterator();
    String path =
        expandPath(
            template,
            name -> {
              Object value = iterator.hasNext() ? iterator.next() : null;
              checkArgument(value != null, "The path value for {%s} is missing or null", name);
              return value.toString();
            });
    checkArgument(!iterator.hasNext(), "The path has fewer than %s placeholders", values.size());
    return path;
  }

  /** Replaces the placeholders, from left to right, with their percent-encoded values. */
  public static String expandPath(String template, UnaryOperator<String> valueByName) {
    if (template.indexOf('{') < 0) {
      return template;
    }
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            match -> {
              String value = valueByName.apply(match.group(1));
              checkArgument(
                  !REFUSED_VALUES.contains(value),
                  "\"%s\" is not a valid value for %s in a path",
                  value,
                  match.group());
              return ESCAPER.escape(value);
            });
  }

  /** Expands a path of Baton's own API, which takes "%2E" and "%2E%2E" as IDs. */
  public static String expandApiPath(String template, List<String> values) {
    Iterator<String> iterator = values.iterator();
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            match -> {
              String value = iterator.next();
              checkArgument(
                  !value.isEmpty(),
                  "The value for %s in path %s is empty",
                  match.group(),
                  template);
              return REFUSED_VALUES.contains(value)
                  ? value.replace(".", "%2E")
                  : ESCAPER.escape(value);
            });
  }
}
