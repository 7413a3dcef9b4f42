package dev.baton.harness.cluster;

import com.google.common.collect.ImmutableList;
import com.sun.management.OperatingSystemMXBean;
import dev.baton.harness.system.JavaCommand;
import java.lang.management.ManagementFactory;
import java.util.List;

/**
 * The JVM options of a run's processes on one machine. Pinned servers and workers get their
 * production options. On shared cores, every JVM gets options for low overhead instead.
 */
public record JavaOptions(CoreAllocation cores) {
  // Percentages of the machine's memory. A region's hosts divide the last two.
  private static final double LOAD_GENERATOR_HEAP_PERCENT = 20;
  private static final double PROVIDER_HEAP_PERCENT = 8;
  private static final double SERVER_HEAP_PERCENT = 10;
  private static final double WORKER_HEAP_PERCENT = 6;

  /** SDK code fills its heap, and this one keeps a region's workers under 4 GiB resident. */
  private static final long MAX_WORKER_HEAP_BYTES = 3_700L << 20;

  /**
   * A pause of the harness would be measured as latency of the system under test. A small young
   * generation keeps collections short and reuses its pages, whose first access is slow in a
   * virtual machine.
   */
  private static final ImmutableList<String> HARNESS_COLLECTOR_OPTIONS =
      ImmutableList.of(
          "-XX:+UseG1GC",
          "-Xms1g",
          "-Xmn256m",
          "-XX:MaxTenuringThreshold=1",
          "-XX:+UseTransparentHugePages");

  public List<String> listLoadGeneratorOptions() {
    return createBuilder(LOAD_GENERATOR_HEAP_PERCENT, HARNESS_COLLECTOR_OPTIONS).build();
  }

  List<String> listProviderOptions() {
    return createBuilder(PROVIDER_HEAP_PERCENT, HARNESS_COLLECTOR_OPTIONS).build();
  }

  List<String> listServerOptions() {
    return createHostBuilder(SERVER_HEAP_PERCENT, LauncherOptions.listCommonOptions())
        .addAll(cores.spec().serverJavaOptions())
        .build();
  }

  List<String> listWorkerOptions() {
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    double heapPercent =
        Math.min(WORKER_HEAP_PERCENT, 100.0 * MAX_WORKER_HEAP_BYTES / machineBytes);
    return createHostBuilder(heapPercent, LauncherOptions.listWorkerOptions(cores.spec()))
        .addAll(cores.spec().workerJavaOptions())
        .build();
  }

  private ImmutableList.Builder<String> createHostBuilder(
      double regionHeapPercent, List<String> pinnedOptions) {
    var options = createBuilder(regionHeapPercent / cores.spec().serversPerRegion(), pinnedOptions);
    // The clock agent must transform the classes, which the cache has already loaded.
    if (!cores.spec().shiftableClocks()) {
      options.addAll(LauncherOptions.listAotCacheOptions());
    }
    return options;
  }

  private ImmutableList.Builder<String> createBuilder(
      double heapPercent, List<String> pinnedOptions) {
    return ImmutableList.<String>builder()
        .add("-XX:MaxRAMPercentage=" + heapPercent)
        .addAll(cores.isPinned() ? pinnedOptions : JavaCommand.LOW_OVERHEAD_OPTIONS);
  }
}
