package dev.baton.sdk.runtime;

import dev.baton.sdk.WorkerMetric;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;

/** The counters of a runtime, and the metrics under which a worker publishes them. */
final class RuntimeMetrics {
  private static final String NAME_PREFIX = "baton_worker_";
  private static final double NANOS_PER_SECOND = 1e9;

  final LongAdder cachedTaskCount = new LongAdder();
  final LongAdder replayCount = new LongAdder();
  final LongAdder adoptionCount = new LongAdder();
  final LongAdder loadNanos = new LongAdder();
  final LongAdder evictionCount = new LongAdder();
  final LongAdder suspensionCount = new LongAdder();
  final LongAdder localAttemptCount = new LongAdder();
  final LongAdder failedLocalAttemptCount = new LongAdder();
  final LongAdder failedLocalStepCount = new LongAdder();

  /** The latest measurement of each open session. */
  final Map<RuntimeSession, Long> queueingDelayNanosBySession = new ConcurrentHashMap<>();

  List<WorkerMetric> createMetrics(RuntimeActivity activity, IntSupplier sessionCount) {
    return List.of(
        createGauge(
            "connections", "Servers with which the worker has a session.", sessionCount::getAsInt),
        createGauge("cached_tasks", "Tasks in memory, running or waiting.", cachedTaskCount::sum),
        createGauge(
            "running_tasks",
            "Tasks whose code or local step is running.",
            activity.runningExecutions::size),
        createGauge(
            "cache_bytes",
            "The estimated heap use of the cached tasks.",
            activity::estimateCacheBytes),
        createGauge(
            "queueing_delay_seconds",
            "How long tasks wait for a thread or for their load to be requested.",
            this::computeQueueingDelaySeconds),
        createCounter("replays", "Histories that were loaded and replayed.", replayCount::sum),
        createCounter(
            "adoptions",
            "Tasks that continued in a new epoch without a replay.",
            adoptionCount::sum),
        createCounter(
            "load_seconds",
            "The time from a task's wake-up to the start of its replay.",
            () -> loadNanos.sum() / NANOS_PER_SECOND),
        createCounter(
            "evictions", "Waiting tasks that were evicted from the cache.", evictionCount::sum),
        createCounter("suspensions", "Tasks that this worker suspended.", suspensionCount::sum),
        createCounter("local_attempts", "Runs of a local step's code.", localAttemptCount::sum),
        createCounter(
            "local_attempt_failures",
            "Runs of a local step's code that threw.",
            failedLocalAttemptCount::sum),
        createCounter(
            "local_step_failures",
            "Local steps that threw and were not retried.",
            failedLocalStepCount::sum));
  }

  private double computeQueueingDelaySeconds() {
    return queueingDelayNanosBySession.values().stream().reduce(0L, Math::max) / NANOS_PER_SECOND;
  }

  private static WorkerMetric createGauge(String name, String description, DoubleSupplier reader) {
    return new WorkerMetric(NAME_PREFIX + name, description, WorkerMetric.Kind.GAUGE, reader);
  }

  private static WorkerMetric createCounter(
      String name, String description, DoubleSupplier reader) {
    return new WorkerMetric(NAME_PREFIX + name, description, WorkerMetric.Kind.COUNTER, reader);
  }
}
