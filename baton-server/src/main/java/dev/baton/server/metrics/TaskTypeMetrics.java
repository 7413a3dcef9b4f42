package dev.baton.server.metrics;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.baton.core.state.Task;
import dev.baton.protocol.TaskState;
import dev.baton.server.http.document.EnumNames;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Counts starts and outcomes by task type. A client can start a task of any type, so a type gets
 * its own series only once a worker offers it, and only up to a limit.
 */
final class TaskTypeMetrics {
  static final int MAX_TYPE_COUNT = 100;
  static final String OTHER_TYPES = "(other)";

  private static final List<TaskState> OUTCOMES =
      List.of(
          TASK_STATE_COMPLETED,
          TASK_STATE_FAILED,
          TASK_STATE_CANCELLED,
          TASK_STATE_SUSPENDED,
          TASK_STATE_COMPENSATION_FAILED);
  private static final List<Duration> DURATION_BUCKETS =
      IntStream.of(1, 5, 15, 60, 120, 300, 600, 1_200, 2_400, 3_600, 21_600, 86_400)
          .mapToObj(Duration::ofSeconds)
          .toList();

  private final MeterRegistry registry;
  private final Map<String, Meters> metersByType = new ConcurrentHashMap<>();
  private final Meters otherMeters;

  private record Meters(Counter starts, Map<TaskState, Counter> outcomes, Timer duration) {}

  TaskTypeMetrics(MeterRegistry registry) {
    this.registry = registry;
    otherMeters = registerMeters(OTHER_TYPES);
  }

  /** The series start at 0, so that {@code increase} includes the first tasks. */
  synchronized void registerType(String type) {
    if (metersByType.size() < MAX_TYPE_COUNT) {
      metersByType.computeIfAbsent(type, this::registerMeters);
    }
  }

  void recordStart(String type) {
    metersByType.getOrDefault(type, otherMeters).starts().increment();
  }

  void recordOutcome(String type, TaskState state, long ageMillis) {
    Meters meters = metersByType.getOrDefault(type, otherMeters);
    requireNonNull(meters.outcomes().get(state)).increment();
    if (Task.isFinalState(state)) {
      // A correction of the calendar time can make the age negative.
      meters.duration().record(Duration.ofMillis(Math.max(0, ageMillis)));
    }
  }

  private Meters registerMeters(String type) {
    return new Meters(
        Counter.builder("baton.task.starts")
            .description("Tasks that were started.")
            .tag("type", type)
            .register(registry),
        Maps.toMap(
            OUTCOMES,
            state ->
                Counter.builder("baton.task.outcomes")
                    .description("Tasks that finished, or stopped to wait for an operator.")
                    .tags("type", type, "state", EnumNames.TASK_STATES.getName(state))
                    .register(registry)),
        Timer.builder("baton.task.duration")
            .description("Time from a task's start until it finished.")
            .tag("type", type)
            .serviceLevelObjectives(DURATION_BUCKETS.toArray(Duration[]::new))
            .register(registry));
  }
}
