package dev.baton.harness.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.baton.harness.workload.Settings.FRACTION;
import static dev.baton.harness.workload.Settings.resolveValue;

import com.google.common.collect.Range;
import java.util.List;

/**
 * Bookings with children, signals and updates, and schedules, which run beside the workload.
 *
 * @param provider receives all their calls. It must deduplicate and never decline, so that no task
 *     needs an operator
 * @param legCount the children of each booking
 * @param scheduleCount schedules, each of which starts a task every second
 */
public record CompositionSettings(
    String provider,
    Double bookingsPerSecond,
    Integer legCount,
    Double cancelledFraction,
    Integer scheduleCount) {
  public CompositionSettings {
    checkArgument(provider != null, "provider is required");
    bookingsPerSecond =
        resolveValue("bookings_per_second", bookingsPerSecond, 10.0, Range.greaterThan(0.0));
    legCount = resolveValue("leg_count", legCount, 4, Range.closed(1, 1_000));
    cancelledFraction = resolveValue("cancelled_fraction", cancelledFraction, 0.3, FRACTION);
    scheduleCount = resolveValue("schedule_count", scheduleCount, 6, Range.atLeast(1));
  }

  public void checkProvider(List<ProviderSettings> providers) {
    checkArgument(
        providers.stream()
            .anyMatch(
                other ->
                    other.name().equals(provider)
                        && other.deduplicates()
                        && other.declineFraction() == 0),
        "composition.provider=%s, expected a provider that deduplicates and has decline_fraction=0",
        provider);
  }

  public CompositionSettings withScale(double factor) {
    return new CompositionSettings(
        provider, bookingsPerSecond * factor, legCount, cancelledFraction, scheduleCount);
  }
}
