package dev.baton.server.worker;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.baton.server.config.NameChecks.checkName;

import com.google.common.base.CharMatcher;
import dev.baton.protocol.FormatRange;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.Hello;
import dev.baton.protocol.TaskType;

/** Checks a worker's {@link Hello}, whose values reach the journal, logs and other servers. */
final class HelloValidator {
  private static final int MAX_TASK_TYPE_COUNT = 1_000;
  private static final int MAX_RELEASE_LENGTH = 64;
  private static final CharMatcher RELEASE_CHARACTERS = CharMatcher.inRange(' ', '~');

  private HelloValidator() {}

  /** Returns the version of the session, or throws as {@link #checkHello} does. */
  static int negotiateVersion(Hello hello) {
    var range = FormatRange.fromHello(hello.getOldestFormatVersion(), hello.getFormatVersion());
    return FormatVersions.WORKER_PROTOCOL
        .negotiateVersion(range)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "format_version=%s, expected %s"
                        .formatted(range, FormatVersions.WORKER_PROTOCOL)));
  }

  /** Throws {@link IllegalArgumentException} with a message for the worker. */
  static void checkHello(Hello hello) {
    var _ = negotiateVersion(hello);
    checkArgument(
        hello.getRelease().length() <= MAX_RELEASE_LENGTH
            && RELEASE_CHARACTERS.matchesAllOf(hello.getRelease()),
        "release must have at most %s printable ASCII characters",
        MAX_RELEASE_LENGTH);
    checkName("worker_name", hello.getWorkerName());
    checkName("region", hello.getRegion());
    checkArgument(
        hello.getTaskTypesCount() <= MAX_TASK_TYPE_COUNT,
        "task_types has %s entries, limit %s",
        hello.getTaskTypesCount(),
        MAX_TASK_TYPE_COUNT);
    for (TaskType type : hello.getTaskTypesList()) {
      checkName("task_types.name", type.getName());
      checkArgument(type.getVersion() >= 1, "task_types.version must be at least 1");
    }
  }
}
