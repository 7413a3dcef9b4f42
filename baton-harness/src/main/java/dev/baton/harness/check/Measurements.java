package dev.baton.harness.check;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/** The timings of a run, before they are reduced to figures. One thread fills an instance. */
public final class Measurements {
  private static final long EXAMPLE_INTERVAL_NANOS = 2 * Times.SECOND;

  private record DelayedTask(long delayNanos, TaskExample example) {}

  private record ExposedCalls(FaultEvent fault, boolean areDeduplicated) {}

  /** The region that sent a call, and what made the call ready. */
  public record CallOrigin(int regionIndex, OverdueCall.Trigger trigger) {}

  /** The time series are cumulative. */
  public record ProviderMeasurements(
      LatencySamples callDelays,
      TimeSeries appliedCalls,
      TimeSeries answeredQueries,
      TimeSeries queriesOverCap) {}

  public final TimeSeries liveTasks;
  public final TimeSeries overdueTasks;
  public final List<OverdueCall> overdueCalls = new ArrayList<>();

  /** The delays of the calls that can be overdue, at all providers. */
  public final LatencySamples takeoverCallDelays = new LatencySamples();

  /** A partition of {@link #takeoverCallDelays}. */
  public final Map<CallOrigin, LatencySamples> takeoverCallDelaysByOrigin = new HashMap<>();

  /** The request and reply bytes of each applied call. */
  public final LongSummaryStatistics payloadBytes = new LongSummaryStatistics();

  public final LatencySamples startLatencies = new LatencySamples();
  public final LatencySamples readLatencies = new LatencySamples();
  public final List<ProviderMeasurements> providers;

  /** When each task of a signal burst reached a provider or was listed. */
  public final LongSummaryStatistics burstRecoveryNanos = new LongSummaryStatistics();

  private final Map<FaultEvent, FaultEffects> effectsByFault = new HashMap<>();
  private final Map<ExposedCalls, LatencySamples> exposedCallDelays = new HashMap<>();
  private final Map<Long, DelayedTask> mostDelayedTasksByInterval = new TreeMap<>();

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

  /** Returns the delays in microseconds, at the providers with or without deduplication. */
  public Histogram createExposedCallHistogram(FaultEvent fault, boolean areDeduplicated) {
    return getExposedCallDelays(new ExposedCalls(fault, areDeduplicated))
        .createHistogram(ImmutableRangeSet.of(Range.all()));
  }

  /** Returns the most delayed task of every two seconds in which a call was overdue. */
  public List<TaskExample> listMostDelayedTasks() {
    return mostDelayedTasksByInterval.values().stream().map(DelayedTask::example).toList();
  }

  void addDelayedTask(long timeNanos, long delayNanos, Supplier<TaskExample> example) {
    long intervalStartNanos = timeNanos - Math.floorMod(timeNanos, EXAMPLE_INTERVAL_NANOS);
    DelayedTask previous = mostDelayedTasksByInterval.get(intervalStartNanos);
    if (previous == null || delayNanos > previous.delayNanos()) {
      mostDelayedTasksByInterval.put(
          intervalStartNanos, new DelayedTask(delayNanos, example.get()));
    }
  }

  void addTakeoverCallDelay(CallOrigin origin, long readyNanos, long sentNanos) {
    takeoverCallDelays.addSample(readyNanos, sentNanos);
    getTakeoverCallDelays(origin).addSample(readyNanos, sentNanos);
  }

  private LatencySamples getTakeoverCallDelays(CallOrigin origin) {
    return takeoverCallDelaysByOrigin.computeIfAbsent(origin, _ -> new LatencySamples());
  }

  void addEffects(FaultEvent fault, FaultEffects effects) {
    effectsByFault.merge(fault, effects, FaultEffects::add);
  }

  void addExposedCallDelay(
      FaultEvent fault, boolean isDeduplicated, long readyNanos, long sentNanos) {
    getExposedCallDelays(new ExposedCalls(fault, isDeduplicated)).addSample(readyNanos, sentNanos);
  }

  private LatencySamples getExposedCallDelays(ExposedCalls calls) {
    return exposedCallDelays.computeIfAbsent(calls, _ -> new LatencySamples());
  }

  void addAll(Measurements other) {
    liveTasks.addAll(other.liveTasks);
    overdueTasks.addAll(other.overdueTasks);
    overdueCalls.addAll(other.overdueCalls);
    takeoverCallDelays.addAll(other.takeoverCallDelays);
    other.takeoverCallDelaysByOrigin.forEach(
        (origin, delays) -> getTakeoverCallDelays(origin).addAll(delays));
    payloadBytes.combine(other.payloadBytes);
    startLatencies.addAll(other.startLatencies);
    readLatencies.addAll(other.readLatencies);
    burstRecoveryNanos.combine(other.burstRecoveryNanos);
    other.effectsByFault.forEach(this::addEffects);
    other.exposedCallDelays.forEach((calls, delays) -> getExposedCallDelays(calls).addAll(delays));
    other.mostDelayedTasksByInterval.forEach(
        (timeNanos, task) -> addDelayedTask(timeNanos, task.delayNanos(), task::example));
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
