package dev.baton.gateway.config;

import com.google.common.base.CharMatcher;

/** The characters that the parts of an HTTP request may contain. */
public final class HttpSyntax {
  private static final CharMatcher UPPER_CASE = CharMatcher.inRange('A', 'Z');
  private static final CharMatcher ALPHANUMERIC =
      UPPER_CASE.or(CharMatcher.inRange('a', 'z')).or(CharMatcher.inRange('0', '9'));
  private static final CharMatcher TOKEN =
      ALPHANUMERIC.or(CharMatcher.anyOf("!#$%&'*+-.^_`|~")).precomputed();
  private static final CharMatcher TARGET =
      ALPHANUMERIC.or(CharMatcher.anyOf("-._~!$&'()*+,;=:@/?%[]")).precomputed();
  private static final CharMatcher PRINTABLE = CharMatcher.inRange(' ', '~');

  private HttpSyntax() {}

  public static boolean isToken(String text) {
    return !text.isEmpty() && TOKEN.matchesAllOf(text);
  }

  public static boolean isMethod(String text) {
    return !text.isEmpty() && UPPER_CASE.matchesAllOf(text);
  }

  /** Returns whether {@code text} is printable ASCII without a leading or trailing space. */
  public static boolean isHeaderValue(String text) {
    return PRINTABLE.matchesAllOf(text) && !text.startsWith(" ") && !text.endsWith(" ");
  }

  /** Returns whether {@code text} is a percent-encoded absolute path with an optional query. */
  public static boolean isRequestTarget(String text) {
    return text.startsWith("/") && !text.startsWith("//") && TARGET.matchesAllOf(text);
  }

  public static String removeQuery(String target) {
    int queryIndex = target.indexOf('?');
    return queryIndex < 0 ? target : target.substring(0, queryIndex);
  }
}
