package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.LocalStep;
import dev.baton.sdk.RetryPolicy;
import dev.baton.sdk.WorkerMetric;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RuntimeMetricsTest extends RuntimeFixture {
  @Test
  void countsCachedTasksAndReplays() {
    openSession(RuntimeFixture::sleepTwice);
    startTask(createId("task-2"));
    wakeTask(ID);
    sendHistory(createHistory(ID, "first"));
    takeMessages();

    assertThat(readMetrics())
        .containsEntry("cached_tasks", 2.0)
        .containsEntry("running_tasks", 0.0)
        .containsEntry("replays", 1.0);
    assertThat(readMetrics().get("load_seconds")).isPositive();

    session.close();
    assertThat(readMetrics()).containsEntry("cached_tasks", 0.0).containsEntry("cache_bytes", 0.0);
  }

  @Test
  void countsFailedAttemptsAndFailedSteps() {
    LocalStep<Void> step =
        LocalStep.ofAction(
                attempt -> {
                  throw new IOException("connection refused");
                })
            .withRetryPolicy(RetryPolicy.DEFAULT.withMaxAttempts(2));
    openSession((context, input) -> context.runLocalStep("save", step));
    startTask(ID);
    takeMessages();
    grantPermit(0);
    takeMessages();
    assertThat(readMetrics())
        .containsEntry("local_attempt_failures", 1.0)
        .containsEntry("local_step_failures", 0.0);

    completeStep(ID, 2);
    takeMessages();
    grantPermit(0);
    takeMessages();

    assertThat(readMetrics())
        .containsEntry("local_attempts", 2.0)
        .containsEntry("local_attempt_failures", 2.0)
        .containsEntry("local_step_failures", 1.0);
  }

  private Map<String, Double> readMetrics() {
    return runtime.createMetrics(() -> 0).stream()
        .collect(
            Collectors.toMap(
                metric -> metric.name().replace("baton_worker_", ""), WorkerMetric::readValue));
  }
}
