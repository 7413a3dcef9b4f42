package dev.baton.protocol;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.context.Context;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The {@code traceparent} header of W3C Trace Context, version 00. */
public final class TraceParents {
  public static final String HEADER_NAME = "traceparent";

  private static final Pattern VALUE =
      Pattern.compile("00-((?!0{32})[0-9a-f]{32})-((?!0{16})[0-9a-f]{16})-([0-9a-f]{2})");

  private TraceParents() {}

  public static boolean isValid(String value) {
    return VALUE.matcher(value).matches();
  }

  /** {@code value} must be valid or empty. */
  public static boolean isSampled(String value) {
    return !value.isEmpty() && TraceFlags.fromHex(value, value.length() - 2).isSampled();
  }

  /** Returns the root context unless {@code value} is valid. */
  public static Context parseContext(String value) {
    Matcher matcher = VALUE.matcher(value);
    if (!matcher.matches()) {
      return Context.root();
    }
    TraceFlags flags = TraceFlags.fromHex(matcher.group(3), 0);
    return Context.root()
        .with(
            Span.wrap(
                SpanContext.createFromRemoteParent(
                    matcher.group(1), matcher.group(2), flags, TraceState.getDefault())));
  }

  /** Returns the empty string if {@code span} belongs to no trace. */
  public static String formatHeader(Span span) {
    SpanContext context = span.getSpanContext();
    return context.isValid()
        ? String.join(
            "-", "00", context.getTraceId(), context.getSpanId(), context.getTraceFlags().asHex())
        : "";
  }
}
