package dev.baton.harness.fault;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.harness.check.FaultEvent;
import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.network.HostId;
import dev.baton.harness.network.Topology;
import dev.baton.harness.system.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Injects and heals one fault at its times, and returns its events for the checker. It throws if
 * the fault did not take effect.
 *
 * @param startNanos the time from which the schedule counts
 * @param endNanos the time at which the load stops
 * @param listener receives a line for each injection and heal
 */
public record FaultExecution(
    ScheduledFault fault,
    FaultContext context,
    long startNanos,
    long endNanos,
    Consumer<String> listener)
    implements Callable<List<FaultEvent>> {
  private static final Duration LOG_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration METRIC_POLL_INTERVAL = Duration.ofMillis(50);

  @Override
  public List<FaultEvent> call() throws IOException, InterruptedException {
    sleepUntil(startNanos + fault.at().minus(fault.inject().getCalibrationTime()).toNanos());
    ScheduledFault calibrated = fault.withInjection(fault.inject().calibrateFault(context));
    return new FaultExecution(calibrated, context, startNanos, endNanos, listener).injectAndHeal();
  }

  private List<FaultEvent> injectAndHeal() throws IOException, InterruptedException {
    sleepUntil(startNanos + fault.at().toNanos());
    if (fault.afterLog() != null) {
      awaitLogMatch(fault.afterLog());
    }
    if (fault.afterMetric() != null) {
      awaitMetric(fault.afterMetric());
    }
    var logWatcher = new LogWatcher(context.listTargetHosts());
    listener.accept("FAULT: " + describeFault());
    long injectionStartNanos = System.nanoTime();
    ActiveFault activeFault = fault.inject().injectFault(context);
    long injectedNanos = System.nanoTime();

    Duration duration = fault.duration();
    sleepUntil(duration == null ? endNanos : injectedNanos + duration.toNanos());
    checkState(
        activeFault.hasTakenEffect().getAsBoolean(), "The %s did not take effect", describeFault());
    long healNanos = duration == null ? FaultEvent.NOT_HEALED : System.nanoTime();
    if (duration != null) {
      listener.accept("HEAL: " + describeFault());
      activeFault.healAction().healFault();
    }
    checkState(
        injectedNanos < endNanos, "The %s was not complete when the load ended", describeFault());
    if (fault.expectLog() != null) {
      sleepUntil(endNanos);
      checkState(
          logWatcher.hasMatch(fault.expectLog()),
          "The %s did not take effect: no server logged '%s'",
          describeFault(),
          fault.expectLog());
    }
    return createEvents(injectionStartNanos, injectedNanos, healNanos);
  }

  /**
   * Runs a drawn fault on time, in the first region from the drawn one on that meets its {@code
   * after_metric}. A delay would make it overlap the next drawn fault.
   */
  public List<FaultEvent> runInEligibleRegion() throws IOException, InterruptedException {
    sleepUntil(startNanos + fault.at().toNanos());
    for (int offset = 0; offset < Topology.REGIONS.size(); offset++) {
      var rotated =
          new FaultContext(
              context.cluster(), context.load(), context.target(), context.regionOffset() + offset);
      var candidate = new FaultExecution(fault, rotated, startNanos, endNanos, listener);
      if (fault.afterMetric() == null || candidate.hasReached(fault.afterMetric())) {
        return candidate.call();
      }
    }
    return call();
  }

  private boolean hasReached(ScheduledFault.MetricThreshold threshold) throws InterruptedException {
    return context.cluster().sumMetric(context.listTargetHosts(), threshold.series())
        >= threshold.atLeast();
  }

  private List<FaultEvent> createEvents(
      long injectionStartNanos, long injectedNanos, long healNanos) {
    Set<String> regions =
        context.listTargetIds().stream().map(HostId::region).collect(toImmutableSet());
    List<FaultImpact> impacts =
        fault.stopsQuorum()
            ? List.of(fault.inject().getImpact(), FaultImpact.QUORUM_LOSS)
            : List.of(fault.inject().getImpact());
    return impacts.stream()
        .map(
            impact ->
                new FaultEvent(
                    describeFault(),
                    impact,
                    regions,
                    fault.getProviderName(),
                    injectionStartNanos,
                    injectedNanos,
                    healNanos))
        .toList();
  }

  private void awaitLogMatch(Pattern pattern) throws IOException, InterruptedException {
    var logWatcher = new LogWatcher(context.listTargetHosts());
    checkState(
        Polling.waitUntil(LOG_POLL_INTERVAL, endNanos, () -> logWatcher.hasMatch(pattern)),
        "The %s was not injected: no server logged '%s'",
        describeFault(),
        pattern);
  }

  private void awaitMetric(ScheduledFault.MetricThreshold threshold) throws InterruptedException {

    checkState(
        Polling.waitUntil(METRIC_POLL_INTERVAL, endNanos, () -> hasReached(threshold)),
        "The %s was not injected: %s stayed below %s",
        describeFault(),
        threshold.series(),
        threshold.atLeast());
  }

  private String describeFault() {
    return fault.inject().describeFault(context);
  }

  private static void sleepUntil(long timeNanos) throws InterruptedException {
    NANOSECONDS.sleep(timeNanos - System.nanoTime());
  }
}
