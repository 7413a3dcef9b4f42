package dev.baton.harness.network;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.Map;
import java.util.Set;

/**
 * The links between regions. Links within a region, to clients and to providers are ideal.
 *
 * @param roundTrips the round trip for each of the region pairs a-b, b-c and a-c
 * @param jitter the upper bound of a random extra on each round trip
 * @param lossPercent the share of packets lost in each direction
 */
public record NetworkSpec(Map<String, Duration> roundTrips, Duration jitter, double lossPercent) {
  public NetworkSpec {
    roundTrips =
        requireNonNullElse(
            roundTrips,
            Map.of(
                "a-b",
                Duration.ofMillis(40),
                "b-c",
                Duration.ofMillis(60),
                "a-c",
                Duration.ofMillis(80)));
    jitter = requireNonNullElse(jitter, Duration.ZERO);
    checkArgument(
        roundTrips.keySet().equals(Set.of("a-b", "b-c", "a-c")),
        "round_trips has the keys %s, expected a-b, b-c and a-c",
        roundTrips.keySet());
    checkArgument(
        lossPercent >= 0 && lossPercent < 100, "loss_percent=%s is not in [0, 100)", lossPercent);
  }

  Duration getRoundTrip(String region, String otherRegion) {
    Duration roundTrip = roundTrips.get(region + "-" + otherRegion);
    return roundTrip != null
        ? roundTrip
        : roundTrips.getOrDefault(otherRegion + "-" + region, Duration.ZERO);
  }
}
