package dev.baton.harness.cluster;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableList;
import dev.baton.harness.network.HostId;
import dev.baton.harness.network.Topology;
import dev.baton.harness.system.JavaCommand;
import java.util.List;
import java.util.Optional;

/**
 * Divides a machine between the regions and the harness. If it is too small to give each region its
 * own cores, all processes share them and every JVM runs with options for low overhead.
 *
 * @param cores the cores that the run may use; empty to leave the affinity alone
 */
public record CoreAllocation(List<Integer> cores, ClusterSpec spec) {
  private static final int MIN_HARNESS_CORE_COUNT = 2;

  /** Set by bin/baton to the path of the default JVM options of servers and workers. */
  private static final String OPTIONS_FILE_PROPERTY = "baton.jvm.options";

  /** Set by bin/baton to the path of the ahead-of-time cache, if there is one. */
  private static final String AOT_CACHE_PROPERTY = "baton.aot.cache";

  public boolean isPinned() {
    return cores.size() >= getFirstHarnessIndex() + MIN_HARNESS_CORE_COUNT;
  }

  public List<String> getHarnessCommandPrefix() {
    return getCommandPrefix(getFirstHarnessIndex(), cores.size());
  }

  public List<String> getLoadGeneratorJavaOptions() {
    var options = ImmutableList.<String>builder().addAll(getHarnessCollectorOptions());
    // The load generator's process starts the cluster.
    findOptionsFile().ifPresent(path -> options.add("-D" + OPTIONS_FILE_PROPERTY + "=" + path));
    findAotCache().ifPresent(path -> options.add("-D" + AOT_CACHE_PROPERTY + "=" + path));
    return getJavaOptions(20, options.build());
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
    return getProductJavaOptions(10.0 / spec.serversPerRegion(), spec.serverJavaOptions());
  }

  List<String> getWorkerJavaOptions() {
    return getProductJavaOptions(6.0 / spec.serversPerRegion(), spec.workerJavaOptions());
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

  /** Returns the file with the JVM options that bin/baton gives servers and workers. */
  public static Optional<String> findDefaultOptionsFile() {
    return Optional.ofNullable(System.getProperty(OPTIONS_FILE_PROPERTY));
  }

  private Optional<String> findOptionsFile() {
    return isPinned() ? findDefaultOptionsFile() : Optional.empty();
  }

  /** Returns the options with which bin/baton would use its ahead-of-time cache. */
  public static List<String> listAotCacheOptions() {
    return findAotCache()
        .map(path -> List.of("-XX:AOTCache=" + path, "-Xlog:cds*=off,aot*=off"))
        .orElse(List.of());
  }

  private static Optional<String> findAotCache() {
    return Optional.ofNullable(System.getProperty(AOT_CACHE_PROPERTY));
  }

  private List<String> getProductJavaOptions(double maxHeapPercent, List<String> userOptions) {
    var options = ImmutableList.<String>builder();
    findOptionsFile().ifPresent(path -> options.add("@" + path));
    // The clock agent must transform the classes, which the cache has already loaded.
    if (!spec.shiftableClocks()) {
      options.addAll(listAotCacheOptions());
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
