package dev.baton.sdk.runtime;

import dev.baton.protocol.Messages;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.json.JsonCodec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Suspends tasks whose code cannot continue. */
final class Suspensions {
  private static final Logger logger = LoggerFactory.getLogger(Suspensions.class);

  private Suspensions() {}

  /**
   * Appends {@code cause} to {@code summary} without its messages, which are saved as a payload.
   * Does nothing if the execution has already ended.
   */
  static void suspendTask(Execution execution, String summary, @Nullable Throwable cause) {
    suspendTask(execution, summary, cause, /* isResumable= */ false);
  }

  /**
   * As {@link #suspendTask}, for deterministic code. Running it again repeats no effect, so the
   * server retries the task on another worker, and at its timeout.
   */
  static void suspendResumably(Execution execution, String summary, @Nullable Throwable cause) {
    suspendTask(execution, summary, cause, /* isResumable= */ true);
  }

  private static void suspendTask(
      Execution execution, String summary, @Nullable Throwable cause, boolean isResumable) {
    if (!execution.isEnded()) {
      String reason =
          cause == null ? summary : summary + " " + RedactedException.describeException(cause);
      StateChanged.Builder change =
          StateChanges.createChange(TaskState.TASK_STATE_SUSPENDED, reason).toBuilder();
      if (cause != null) {
        change.setResult(JsonCodec.PAYLOAD.writeValue(RedactedException.describeUnredacted(cause)));
      }
      execution.finish(change.setResumable(isResumable).build());
      if (Messages.isSample(execution.getId())) {
        return;
      }
      execution.getMetrics().suspensionCount.increment();
      logger.warn(
          "Suspended task {}: {}",
          quoteText(execution.getId().getTaskId()),
          quoteText(reason),
          cause == null ? null : RedactedException.copyException(cause));
    }
  }

  /** Escapes line breaks, with which a task ID could forge a log record. */
  static String quoteText(String text) {
    return JsonCodec.PAYLOAD.writeValue(text).toStringUtf8();
  }
}
