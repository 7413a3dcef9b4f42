package dev.baton.harness.distributed;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import dev.baton.harness.check.FaultEvent;
import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.check.Times;
import dev.baton.harness.network.Topology;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A crash or an isolation that the user injected.
 *
 * @param startTime when the region's first machine failed, or earlier
 * @param injectedTime when its last machine had failed, or later
 * @param healTime when the first machine was started or connected again
 */
public record RegionFault(
    Kind kind, String region, Instant startTime, Instant injectedTime, @Nullable Instant healTime) {
  /** The name of each kind is also that of its command-line option. */
  public enum Kind {
    CRASH(FaultImpact.SERVER_CRASH),
    ISOLATION(FaultImpact.ISOLATION);

    private final FaultImpact impact;

    Kind(FaultImpact impact) {
      this.impact = impact;
    }

    String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public RegionFault {
    checkArgument(
        Topology.REGIONS.contains(region),
        "region=%s, expected one of %s",
        region,
        Topology.REGIONS);
    checkArgument(
        !injectedTime.isBefore(startTime) && (healTime == null || healTime.isAfter(injectedTime)),
        "The times of the %s at %s are not in ascending order",
        kind.getName(),
        startTime);
  }

  /** Parses {@code REGION,START,END[,HEAL]}, with times in ISO 8601. */
  public static RegionFault parseFault(Kind kind, String text) {
    List<String> fields = Splitter.on(',').splitToList(text);
    checkArgument(
        fields.size() == 3 || fields.size() == 4,
        "--%s=%s, expected REGION,START,END[,HEAL]",
        kind.getName(),
        text);
    return new RegionFault(
        kind,
        fields.get(0),
        Instant.parse(fields.get(1)),
        Instant.parse(fields.get(2)),
        fields.size() == 4 ? Instant.parse(fields.get(3)) : null);
  }

  FaultEvent toFaultEvent() {
    return new FaultEvent(
        kind.getName() + " of region " + region,
        kind.impact,
        Set.of(region),
        null,
        Times.toEpochNanos(startTime),
        Times.toEpochNanos(injectedTime),
        healTime == null ? FaultEvent.NOT_HEALED : Times.toEpochNanos(healTime));
  }
}
