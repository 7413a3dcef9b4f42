package dev.baton.server.worker;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.baton.server.config.NameChecks.checkName;

import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.Hello;
import dev.baton.protocol.TaskType;

/** Checks a worker's {@link Hello}, whose values reach the journal, logs and other servers. */
final class HelloValidator {
  private static final int MAX_TASK_TYPE_COUNT = 1_000;

  private HelloValidator() {}

  /** Throws {@link IllegalArgumentException} with a message for the worker. */
  static void checkHello(Hello hello) {
    checkArgument(
        hello.getFormatVersion() == FormatVersions.WORKER_PROTOCOL,
        "format_version=%s, expected %s",
        hello.getFormatVersion(),
        FormatVersions.WORKER_PROTOCOL);
    checkName("worker_name", hello.getWorkerName());
    checkName("region", hello.getRegion());
    checkArgument(
        hello.getTaskTypesCount() <= MAX_TASK_TYPE_COUNT,
        "task_types has %s entries, limit %s",
        hello.getTaskTypesCount(),
        MAX_TASK_TYPE_COUNT);
    checkArgument(
        hello.getCompactPlanTypesCount() <= hello.getTaskTypesCount()
            && hello.getTaskTypesList().containsAll(hello.getCompactPlanTypesList()),
        "compact_plan_types must be a subset of task_types");
    for (TaskType type : hello.getTaskTypesList()) {
      checkName("task_types.name", type.getName());
      checkArgument(type.getVersion() >= 1, "task_types.version must be at least 1");
    }
  }
}
