package dev.baton.protocol;

import java.util.regex.Pattern;

/** The {@code traceparent} header of W3C Trace Context, version 00. */
public final class TraceParents {
  public static final String HEADER_NAME = "traceparent";

  private static final Pattern VALUE =
      Pattern.compile("00-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}");

  private TraceParents() {}

  public static boolean isValid(String value) {
    return VALUE.matcher(value).matches();
  }
}
