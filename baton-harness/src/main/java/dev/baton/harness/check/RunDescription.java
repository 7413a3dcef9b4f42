package dev.baton.harness.check;

import dev.baton.harness.record.Event;
import dev.baton.harness.workload.ProviderSettings;
import java.time.Duration;
import java.util.List;

/**
 * What the checker needs to know about a run besides its records.
 *
 * @param regions the region names, in the order that the load generator and providers were given
 * @param retention how long the cluster keeps finished tasks
 * @param measurementStartNanos the end of the preload and warm-up; promises are checked before it
 *     too
 * @param measurementEndNanos the time at which the load was stopped
 * @param staleRefusalCount the commands and calls that the servers report as refused for a
 *     superseded epoch; used only for {@link Expectations#staleWorkRefused}
 */
public record RunDescription(
    String name,
    List<String> regions,
    List<ProviderSettings> providers,
    Duration retention,
    long measurementStartNanos,
    long measurementEndNanos,
    List<FaultEvent> faults,
    List<ResourceSample> resourceSamples,
    long staleRefusalCount,
    Expectations expectations) {
  public String getRegionName(int regionIndex) {
    return regionIndex == Event.UNKNOWN_REGION ? "unknown" : regions.get(regionIndex);
  }
}
