package dev.baton.server.metrics;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TaskTypeMetricsTest {
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final TaskTypeMetrics metrics = new TaskTypeMetrics(registry);

  @Test
  void typesThatNoWorkerOffersAddNoSeries() {
    int meterCount = registry.getMeters().size();

    for (int index = 0; index < 1_000; index++) {
      metrics.recordStart("type-" + index);
      metrics.recordOutcome("type-" + index, TASK_STATE_CANCELLED, 1);
    }

    assertThat(registry.getMeters()).hasSize(meterCount);
    assertThat(getStartCount(TaskTypeMetrics.OTHER_TYPES)).isEqualTo(1_000);
  }

  @Test
  void offeredTypesOverTheLimitShareOneLabel() {
    for (int index = 0; index < TaskTypeMetrics.MAX_TYPE_COUNT + 7; index++) {
      metrics.registerType("type-" + index);
      metrics.recordStart("type-" + index);
    }

    assertThat(getStartCount("type-0")).isEqualTo(1);
    assertThat(getStartCount(TaskTypeMetrics.OTHER_TYPES)).isEqualTo(7);
  }

  @Test
  void onlyAFinishedTaskHasADuration() {
    metrics.registerType("booking");

    metrics.recordOutcome("booking", TASK_STATE_SUSPENDED, 1_000);
    metrics.recordOutcome("booking", TASK_STATE_COMPLETED, 3_000);

    var duration = registry.get("baton.task.duration").tag("type", "booking").timer();
    assertThat(duration.count()).isEqualTo(1);
    assertThat(duration.totalTime(TimeUnit.SECONDS)).isEqualTo(3);
  }

  private double getStartCount(String type) {
    return registry.get("baton.task.starts").tag("type", type).counter().count();
  }
}
