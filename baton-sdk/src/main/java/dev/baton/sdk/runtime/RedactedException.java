package dev.baton.sdk.runtime;

import com.fasterxml.jackson.core.JacksonException;
import com.google.common.base.Ascii;
import com.google.common.base.Preconditions;
import com.google.common.collect.Sets;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.sdk.TaskCancelledException;
import dev.baton.sdk.TaskFailedException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A copy of an exception from task code, for a log or a task's reason. Any message may quote a
 * payload, so only those of the SDK, of the JVM and of a {@link TaskFailedException} are kept. The
 * types, the stack traces and a database's error codes remain.
 */
final class RedactedException extends Exception {
  private static final long serialVersionUID = 1;
  private static final String PLACEHOLDER = "[redacted]";
  private static final int MAX_CAUSE_COUNT = 8;
  private static final int MAX_MESSAGE_LENGTH = 2_000;
  private static final Pattern SQL_STATE = Pattern.compile("[0-9A-Z]{5}");
  private static final List<String> SDK_PACKAGE_PREFIXES =
      List.of("dev.baton.sdk.", "dev.baton.protocol.");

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
    for (Throwable copy : listCauses(copyException(original))) {
      description.append(description.isEmpty() ? "" : "; caused by ").append(copy);
      if (copy.getMessage() == null || copy.getMessage().startsWith(PLACEHOLDER)) {
        findThrowingFrame(copy).ifPresent(frame -> description.append(" at ").append(frame));
      }
    }
    return description.toString();
  }

  /** Returns a line for {@code original} and each of its causes. The text is a payload. */
  static String describeUnredacted(Throwable original) {
    return listCauses(original).stream()
        .limit(MAX_CAUSE_COUNT)
        .map(cause -> Ascii.truncate(cause.toString(), MAX_MESSAGE_LENGTH, "..."))
        .collect(Collectors.joining("\nCaused by: "));
  }

  static String redactMessage(Throwable original) {
    if (!hasPublicMessage(original)) {
      return original instanceof SQLException failure
              && SQL_STATE.matcher(String.valueOf(failure.getSQLState())).matches()
          ? "%s (SQLState %s, error code %d)"
              .formatted(PLACEHOLDER, failure.getSQLState(), failure.getErrorCode())
          : PLACEHOLDER;
    }
    String message = String.valueOf(original.getMessage());
    for (Throwable cause : listCauses(original)) {
      if (!hasPublicMessage(cause)) {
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

  /** Returns {@code failure} and its causes, which may form a cycle. */
  private static List<Throwable> listCauses(Throwable failure) {
    Set<Throwable> visited = Sets.newIdentityHashSet();
    return Stream.iterate(
            failure, cause -> cause != null && visited.add(cause), Throwable::getCause)
        .toList();
  }

  /** The message of a {@link TaskFailedException} is the reason that the code declares. */
  private static boolean hasPublicMessage(Throwable failure) {
    if (failure instanceof TaskFailedException
        || failure instanceof TaskCancelledException
        || failure instanceof VirtualMachineError
        || failure instanceof NoSuchMethodError
        || failure instanceof InvalidJsonException) {
      return true;
    }
    return Arrays.stream(failure.getStackTrace())
        .filter(frame -> !frame.getClassName().equals(Preconditions.class.getName()))
        .findFirst()
        .filter(frame -> SDK_PACKAGE_PREFIXES.stream().anyMatch(frame.getClassName()::startsWith))
        .isPresent();
  }

  private static Optional<StackTraceElement> findThrowingFrame(Throwable failure) {
    return Arrays.stream(failure.getStackTrace())
        .filter(frame -> !isLibraryFrame(frame))
        .findFirst();
  }

  private static boolean isLibraryFrame(StackTraceElement frame) {
    String module = String.valueOf(frame.getModuleName());
    return module.startsWith("java.")
        || module.startsWith("jdk.")
        || frame.getClassName().startsWith("com.fasterxml.jackson.")
        || frame.getClassName().startsWith("com.google.common.");
  }
}
