package dev.baton.sdk.runtime;

import dev.baton.protocol.Messages;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspends a task whose code cannot follow its history. If newer code may have run the task, it
 * first waits: a rolling deployment is about to replace this worker, which resumes the task without
 * an operator.
 */
record ReplayFailures(
    Execution execution,
    RecordedHistory history,
    Duration deploymentTimeout,
    long workerStartedAtMillis) {
  private static final Logger logger = LoggerFactory.getLogger(ReplayFailures.class);

  void suspendTask(String summary, @Nullable Throwable cause) {
    // A step that was recorded after this worker's start shows that other code runs beside it.
    if (history.hasUnmatchedVersionStep()
        || history.getLastStepAtMillis() > workerStartedAtMillis) {
      suspendAfterDeploymentTimeout(summary, cause);
    } else {
      Suspensions.suspendResumably(execution, summary, cause);
    }
  }

  void suspendAfterDeploymentTimeout(String summary, @Nullable Throwable cause) {
    // A sample's suspension is not saved, so no deployment is awaited.
    if (!execution.isEnded() && !Messages.isSample(execution.getId())) {
      logger.warn(
          "Task {} waits up to deploymentTimeout={} for newer code: {}",
          Suspensions.quoteText(execution.getId().getTaskId()),
          deploymentTimeout,
          Suspensions.quoteText(summary));
      execution.awaitEnd(deploymentTimeout);
    }
    Suspensions.suspendResumably(execution, summary, cause);
  }
}
