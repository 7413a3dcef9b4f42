package dev.baton.gateway;

import org.jspecify.annotations.Nullable;

/**
 * The types and stack traces of a plug-in's exception and its causes, for the log. It has none of
 * their messages, which can quote a request's credentials or a reply's body.
 */
final class RedactedException extends Exception {
  private static final long serialVersionUID = 1;
  private static final int MAX_CAUSE_COUNT = 8;

  RedactedException(Throwable original) {
    this(original, MAX_CAUSE_COUNT);
  }

  private RedactedException(Throwable original, int maxCauseCount) {
    super(original.getClass().getName(), redactCause(original.getCause(), maxCauseCount));
    setStackTrace(original.getStackTrace());
  }

  private static @Nullable Throwable redactCause(@Nullable Throwable cause, int maxCauseCount) {
    return cause == null || maxCauseCount == 0
        ? null
        : new RedactedException(cause, maxCauseCount - 1);
  }
}
