package dev.baton.harness.cluster;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableList;
import dev.baton.harness.network.HostId;
import dev.baton.harness.network.Topology;
import dev.baton.harness.system.JavaCommand;
import java.util.List;

/**
 * Divides a machine between the regions and the harness. If it is too small to give each region its
 * own cores, all processes share them and every JVM runs with options for low overhead.
 *
 * @param cores the cores that the run may use; empty to leave the affinity alone
 */
public record CoreAllocation(List<Integer> cores, ClusterSpec spec) {
  private static final int MIN_HARNESS_CORE_COUNT = 2;

  public boolean isPinned() {
    return cores.size() >= getFirstHarnessIndex() + MIN_HARNESS_CORE_COUNT;
  }

  public List<String> getHarnessCommandPrefix() {
    return getCommandPrefix(getFirstHarnessIndex(), cores.size());
  }

  public List<String> getLoadGeneratorJavaOptions() {
    return getJavaOptions(20, getHarnessCollectorOptions());
  }

  List<String> getHostCommandPrefix(HostId host) {
    int firstIndex = Topology.REGIONS.indexOf(host.region()) * spec.coresPerRegion();
    int coreCount = spec.coresPerRegion();
    if (spec.pinHosts()) {
      coreCount /= spec.serversPerRegion();
      firstIndex += (host.number() - 1) * coreCount;
    }
    return getCommandPrefix(firstIndex, firstIndex + coreCount);
  }

  List<String> getServerJavaOptions() {
    return getProductJavaOptions(
        10.0 / spec.serversPerRegion(),
        LauncherOptions.listCommonOptions(),
        spec.serverJavaOptions());
  }

  List<String> getWorkerJavaOptions() {
    return getProductJavaOptions(
        6.0 / spec.serversPerRegion(),
        LauncherOptions.listWorkerOptions(spec),
        spec.workerJavaOptions());
  }

  List<String> getProviderJavaOptions() {
    return getJavaOptions(8, getHarnessCollectorOptions());
  }

  /**
   * A pause of the harness would be measured as latency of the system under test. A small young
   * generation keeps collections short and reuses its pages, whose first access is slow in a
   * virtual machine.
   */
  private List<String> getHarnessCollectorOptions() {
    return isPinned()
        ? List.of(
            "-XX:+UseG1GC",
            "-Xms1g",
            "-Xmn256m",
            "-XX:MaxTenuringThreshold=1",
            "-XX:+UseTransparentHugePages")
        : List.of();
  }

  private int getFirstHarnessIndex() {
    return Topology.REGIONS.size() * spec.coresPerRegion();
  }

  private List<String> getCommandPrefix(int fromIndex, int toIndex) {
    if (cores.isEmpty()) {
      return List.of();
    }
    return List.of(
        "taskset",
        "-c",
        Joiner.on(',').join(isPinned() ? cores.subList(fromIndex, toIndex) : cores));
  }

  private List<String> getProductJavaOptions(
      double maxHeapPercent, List<String> defaultOptions, List<String> userOptions) {
    var options = ImmutableList.<String>builder();
    if (isPinned()) {
      options.addAll(defaultOptions);
    }
    // The clock agent must transform the classes, which the cache has already loaded.
    if (!spec.shiftableClocks()) {
      options.addAll(LauncherOptions.listAotCacheOptions());
    }
    return getJavaOptions(maxHeapPercent, options.addAll(userOptions).build());
  }

  private List<String> getJavaOptions(double maxHeapPercent, List<String> userOptions) {
    return ImmutableList.<String>builder()
        .add("-XX:MaxRAMPercentage=" + maxHeapPercent)
        .addAll(isPinned() ? List.of() : JavaCommand.LOW_OVERHEAD_OPTIONS)
        .addAll(userOptions)
        .build();
  }
}
