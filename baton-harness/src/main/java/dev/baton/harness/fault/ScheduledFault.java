package dev.baton.harness.fault;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.baton.harness.cluster.ClusterSpec;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a scenario's {@code faults}.
 *
 * @param at the time from the end of the warm-up
 * @param duration the time from the injection to the heal; null if the fault is never healed
 * @param afterLog delays the injection until, after {@code at}, a target server logs a match
 * @param afterMetric delays the injection until, after {@code at}, a metric has reached a value
 * @param expectLog what a target server must log between the injection and the end of the load
 * @param stopsQuorum whether the cluster may be unable to commit while this fault lasts
 */
public record ScheduledFault(
    Duration at,
    @Nullable Duration duration,
    HostSelector target,
    Fault inject,
    @Nullable Pattern afterLog,
    @Nullable MetricThreshold afterMetric,
    @Nullable Pattern expectLog,
    boolean stopsQuorum) {

  /** A minimum for the sum, over the target servers, of the series that start with a prefix. */
  public record MetricThreshold(String series, double atLeast) {
    public MetricThreshold {
      checkArgument(
          series != null && atLeast > 0, "after_metric needs series and a positive at_least");
    }
  }

  public ScheduledFault {
    at = requireNonNullElse(at, Duration.ZERO);
    target = requireNonNullElse(target, HostSelector.ALL);
    checkArgument(inject != null, "A fault needs inject, such as inject: {kind: crash}");
  }

  /** Throws {@link IllegalArgumentException} if the fault does not fit the scenario. */
  public void checkScenario(ClusterSpec cluster, List<String> providerNames, Duration runDuration) {
    target.checkCluster(cluster);
    inject.checkCluster(cluster);
    checkArgument(
        at.compareTo(inject.getCalibrationTime()) >= 0,
        "A fault with a relative cap has at=%s s, expected at least %s s in which to measure the load",
        at.toSeconds(),
        inject.getCalibrationTime().toSeconds());
    String provider = getProviderName();
    checkArgument(
        provider == null || providerNames.contains(provider),
        "provider=%s is unknown, expected one of %s",
        provider,
        providerNames);
    checkArgument(
        getEndTime().compareTo(runDuration) < 0,
        "A fault lasts until %s s, expected less than duration=%s s",
        getEndTime().toSeconds(),
        runDuration.toSeconds());
  }

  /** Returns this fault with its time and duration multiplied. */
  public ScheduledFault withTimeScale(double factor) {
    return new ScheduledFault(
        scaleDuration(at, factor),
        duration == null ? null : scaleDuration(duration, factor),
        target,
        inject,
        afterLog,
        afterMetric,
        expectLog,
        stopsQuorum);
  }

  ScheduledFault withTimeAndTarget(Duration newTime, HostSelector newTarget) {
    return new ScheduledFault(
        newTime, duration, newTarget, inject, afterLog, afterMetric, expectLog, stopsQuorum);
  }

  ScheduledFault withInjection(Fault newInjection) {
    return new ScheduledFault(
        at, duration, target, newInjection, afterLog, afterMetric, expectLog, stopsQuorum);
  }

  Duration getEndTime() {
    return duration == null ? at : at.plus(duration);
  }

  @Nullable String getProviderName() {
    return inject instanceof LoadFaults.DegradeProvider fault ? fault.provider() : null;
  }

  static Duration scaleDuration(Duration duration, double factor) {
    return Duration.ofMillis(Math.round((double) duration.toMillis() * factor));
  }
}
