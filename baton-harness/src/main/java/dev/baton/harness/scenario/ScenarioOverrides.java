package dev.baton.harness.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.harness.network.Topology;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the command line changes in a scenario file.
 *
 * @param region the region that takes the role of the scenario's region a; the others follow it
 * @param settings YAML values by dotted key, such as cluster.servers_per_region
 */
public record ScenarioOverrides(
    @Nullable Double callsPerSecond,
    @Nullable String duration,
    @Nullable Long seed,
    String region,
    Map<String, String> settings,
    List<String> serverJavaOptions,
    List<String> workerJavaOptions) {
  public static final ScenarioOverrides NONE =
      new ScenarioOverrides(null, null, null, "a", Map.of(), List.of(), List.of());

  public ScenarioOverrides {
    checkArgument(
        callsPerSecond == null || (callsPerSecond > 0 && Double.isFinite(callsPerSecond)),
        "--rate=%s must be a positive number",
        callsPerSecond);
    checkArgument(
        Topology.REGIONS.contains(region),
        "--region=%s, expected one of %s",
        region,
        Topology.REGIONS);
  }
}
