package dev.baton.sdk.runtime;

import com.fasterxml.jackson.core.JacksonException;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A copy of an exception from task code, for a log or a task's reason. The JDK and Jackson quote
 * the value that they refuse, so their messages are removed, also where a wrapping exception
 * repeats them. The types and the stack traces remain.
 */
final class RedactedException extends Exception {
  private static final long serialVersionUID = 1;
  private static final String PLACEHOLDER = "[redacted]";

  private final String typeName;

  private RedactedException(Throwable original, Set<Throwable> visited) {
    super(original.getMessage() == null ? null : redactMessage(original));
    typeName = original.getClass().getName();
    setStackTrace(original.getStackTrace());
    visited.add(original);
    Throwable cause = original.getCause();
    if (cause != null && !visited.contains(cause)) {
      initCause(new RedactedException(cause, visited));
    }
    for (Throwable suppressed : original.getSuppressed()) {
      if (!visited.contains(suppressed)) {
        addSuppressed(new RedactedException(suppressed, visited));
      }
    }
  }

  static RedactedException copyException(Throwable original) {
    return new RedactedException(original, Sets.newIdentityHashSet());
  }

  /** Returns the types and the redacted messages of {@code original} and its causes. */
  static String describeException(Throwable original) {
    var description = new StringBuilder();
    for (Throwable copy = copyException(original); copy != null; copy = copy.getCause()) {
      description.append(description.isEmpty() ? "" : "; caused by ").append(copy);
      if (PLACEHOLDER.equals(copy.getMessage())) {
        Arrays.stream(copy.getStackTrace())
            .filter(frame -> !isLibraryFrame(frame))
            .findFirst()
            .ifPresent(frame -> description.append(" at ").append(frame));
      }
    }
    return description.toString();
  }

  static String redactMessage(Throwable original) {
    if (mayQuoteValue(original)) {
      return PLACEHOLDER;
    }
    String message = String.valueOf(original.getMessage());
    Set<Throwable> visited = Sets.newIdentityHashSet();
    for (Throwable cause = original.getCause();
        cause != null && visited.add(cause);
        cause = cause.getCause()) {
      if (mayQuoteValue(cause)) {
        message = removeText(message, cause.getMessage());
        if (cause instanceof JacksonException jacksonFailure) {
          message = removeText(message, jacksonFailure.getOriginalMessage());
        }
      }
    }
    return message;
  }

  /** Escapes line breaks, with which a message could forge a log record. */
  @Override
  @SuppressWarnings("OverrideThrowableToString") // A stack trace must show the original type.
  public String toString() {
    String message = getMessage();
    return message == null ? typeName : typeName + ": " + message.replaceAll("\\R", "\\\\n");
  }

  private static String removeText(String message, @Nullable String text) {
    return text == null || text.isEmpty() ? message : message.replace(text, PLACEHOLDER);
  }

  private static boolean mayQuoteValue(Throwable failure) {
    if (failure instanceof JacksonException) {
      return true;
    }
    // These describe a connection, a file, a variable or the JVM.
    if (failure instanceof IOException
        || failure instanceof NullPointerException
        || failure instanceof Error) {
      return false;
    }
    StackTraceElement[] frames = failure.getStackTrace();
    return frames.length > 0 && isLibraryFrame(frames[0]);
  }

  private static boolean isLibraryFrame(StackTraceElement frame) {
    String module = String.valueOf(frame.getModuleName());
    return module.startsWith("java.")
        || module.startsWith("jdk.")
        || frame.getClassName().startsWith("com.fasterxml.jackson.");
  }
}
