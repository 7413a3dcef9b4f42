package dev.baton.harness.check;

import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The timings of a run, before they are reduced to figures. One thread fills an instance. */
public final class Measurements {
  private static final int MAX_DELAYED_TASK_COUNT = 5;

  /** The time series are cumulative. */
  public record ProviderMeasurements(
      LatencySamples callDelays,
      TimeSeries appliedCalls,
      TimeSeries answeredQueries,
      TimeSeries queriesOverCap) {}

  public final TimeSeries liveTasks;
  public final TimeSeries overdueTasks;
  public final LatencySamples startLatencies = new LatencySamples();
  public final LatencySamples readLatencies = new LatencySamples();
  public final List<ProviderMeasurements> providers;

  /** When each task of a signal burst reached a provider or was listed. */
  public final LongSummaryStatistics burstRecoveryNanos = new LongSummaryStatistics();

  private final Map<FaultEvent, FaultEffects> effectsByFault = new HashMap<>();
  private final NavigableMap<Long, TaskExample> tasksByDelayNanos = new TreeMap<>();

  Measurements(RunDescription run) {
    long originNanos = run.measurementStartNanos();
    liveTasks = new TimeSeries(originNanos);
    overdueTasks = new TimeSeries(originNanos);
    providers =
        run.providers().stream()
            .map(
                _ ->
                    new ProviderMeasurements(
                        new LatencySamples(),
                        new TimeSeries(originNanos),
                        new TimeSeries(originNanos),
                        new TimeSeries(originNanos)))
            .toList();
  }

  public FaultEffects getEffects(FaultEvent fault) {
    return effectsByFault.getOrDefault(fault, FaultEffects.NONE);
  }

  /** Returns the tasks whose calls were overdue the longest. */
  public List<TaskExample> listMostDelayedTasks() {
    return List.copyOf(tasksByDelayNanos.reversed().values());
  }

  void addDelayedTask(long delayNanos, Supplier<TaskExample> task) {
    if (tasksByDelayNanos.size() < MAX_DELAYED_TASK_COUNT
        || delayNanos > tasksByDelayNanos.firstKey()) {
      tasksByDelayNanos.put(delayNanos, task.get());
    }
    if (tasksByDelayNanos.size() > MAX_DELAYED_TASK_COUNT) {
      tasksByDelayNanos.pollFirstEntry();
    }
  }

  void addEffects(FaultEvent fault, FaultEffects effects) {
    effectsByFault.merge(fault, effects, FaultEffects::add);
  }

  void addAll(Measurements other) {
    liveTasks.addAll(other.liveTasks);
    overdueTasks.addAll(other.overdueTasks);
    startLatencies.addAll(other.startLatencies);
    readLatencies.addAll(other.readLatencies);
    burstRecoveryNanos.combine(other.burstRecoveryNanos);
    other.effectsByFault.forEach(this::addEffects);
    other.tasksByDelayNanos.forEach((delayNanos, task) -> addDelayedTask(delayNanos, () -> task));
    for (int index = 0; index < providers.size(); index++) {
      ProviderMeasurements target = providers.get(index);
      ProviderMeasurements source = other.providers.get(index);
      target.callDelays().addAll(source.callDelays());
      target.appliedCalls().addAll(source.appliedCalls());
      target.answeredQueries().addAll(source.answeredQueries());
      target.queriesOverCap().addAll(source.queriesOverCap());
    }
  }
}
