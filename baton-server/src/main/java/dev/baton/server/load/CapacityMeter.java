package dev.baton.server.load;

import com.google.common.collect.EvictingQueue;
import com.sun.management.OperatingSystemMXBean;
import dev.baton.protocol.ServerLoad;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Queue;

/** Measures this server's CPU use and call rate, and from them its capacity. Not thread-safe. */
final class CapacityMeter {
  private static final int WINDOW_SAMPLE_COUNT = 5;

  private record Sample(CpuSample cpu, long callCount) {}

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final Queue<Sample> samples = EvictingQueue.create(WINDOW_SAMPLE_COUNT);

  /** Updates {@code load} from two cumulative counters. It reads files in memory. */
  void measureCapacity(ServerLoad.Builder load, long callCount, long pausedNanos) {
    var cpu =
        new CpuSample(
            System.nanoTime(),
            system.getProcessCpuTime(),
            pausedNanos,
            Runtime.getRuntime().availableProcessors(),
            CpuCounters.readCounters(Path.of("/")).orElse(null));
    samples.removeIf(sample -> !sample.cpu().isComparableTo(cpu));
    Sample first = samples.peek();
    samples.add(new Sample(cpu, callCount));
    if (first == null) {
      return;
    }
    CpuSample.Usage usage = cpu.computeUsageSince(first.cpu());
    double callsPerSecond =
        (callCount - first.callCount()) * 1e9 / (cpu.timeNanos() - first.cpu().timeNanos());
    load.setCpuUsedMillicores((int) (1_000 * usage.usedCores()))
        .setCpuAvailableMillicores((int) (1_000 * usage.availableCores()))
        .setCallsPerSecond((int) callsPerSecond)
        .setCapacityCallsPerSecond(
            (int) (callsPerSecond * usage.availableCores() / Math.max(0.001, usage.usedCores())));
  }
}
