package dev.baton.sdk;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.protocol.TraceParents;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The optional parts of a start request.
 *
 * @param timeout after which the task is compensated and fails, unless no step is left to stop
 * @param typeVersion 0 selects the highest version that a worker offers
 * @param traceParent a W3C Trace Context header value, which all of the task's provider calls carry
 */
public record StartOptions(
    Map<String, String> labels,
    @Nullable Duration timeout,
    int typeVersion,
    @Nullable String traceParent) {
  public static final StartOptions DEFAULT = new StartOptions(Map.of(), null, 0);

  public StartOptions {
    checkArgument(
        traceParent == null || TraceParents.isValid(traceParent),
        "traceParent must be 00-TRACE_ID-PARENT_ID-FLAGS in lower-case hex, with non-zero IDs");
  }

  /** Creates options without a {@code traceParent}. */
  public StartOptions(Map<String, String> labels, @Nullable Duration timeout, int typeVersion) {
    this(labels, timeout, typeVersion, null);
  }

  public StartOptions withLabels(Map<String, String> labels) {
    return new StartOptions(Map.copyOf(labels), timeout, typeVersion, traceParent);
  }

  public StartOptions withTimeout(Duration timeout) {
    return new StartOptions(labels, timeout, typeVersion, traceParent);
  }

  public StartOptions withTraceParent(@Nullable String traceParent) {
    return new StartOptions(labels, timeout, typeVersion, traceParent);
  }

  public StartOptions withTypeVersion(int typeVersion) {
    return new StartOptions(labels, timeout, typeVersion, traceParent);
  }
}
