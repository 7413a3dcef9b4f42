package dev.baton.harness.check;

import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** The timings of a run, before they are reduced to figures. One thread fills an instance. */
public final class Measurements {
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
