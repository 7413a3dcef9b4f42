package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Splitter;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Measures how much of the CPU that this process can get it uses. */
public final class CpuSampler {
  private static final int WINDOW_SAMPLE_COUNT = 3;
  private static final long NANOS_PER_CLOCK_TICK = MILLISECONDS.toNanos(10);
  private static final String CORE_LIST_PREFIX = "Cpus_allowed_list:";

  record Sample(long nowNanos, long usedNanos, long idleNanos, int coreCount) {}

  /** See the fields of {@link dev.baton.protocol.NodeStatus}. */
  record Usage(int cpuPercent, int usedMillicores, int idleMillicores) {}

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final Deque<Sample> samples = new ArrayDeque<>();
  private RangeSet<Integer> cores = TreeRangeSet.create();
  private volatile Usage usage = new Usage(0, 0, 0);

  /** Reads files. Must always be called by the same thread, about twice a second. */
  public void tick() {
    long nowNanos = System.nanoTime();
    int coreCount = Runtime.getRuntime().availableProcessors();
    long idleNanos;
    try {
      RangeSet<Integer> currentCores = parseCores(Files.readAllLines(Path.of("/proc/self/status")));
      if (!currentCores.equals(cores)) {
        cores = currentCores;
        samples.clear();
      }
      idleNanos = parseIdleNanos(Files.readAllLines(Path.of("/proc/stat")), cores);
    } catch (IOException _) {
      // Without Linux's counters, other processes count as idle.
      idleNanos = nowNanos * coreCount;
    }
    samples.add(new Sample(nowNanos, system.getProcessCpuTime(), idleNanos, coreCount));
    if (samples.size() > WINDOW_SAMPLE_COUNT) {
      samples.remove();
    }
    if (samples.size() > 1) {
      usage = computeUsage(samples.getFirst(), samples.getLast());
    }
  }

  Usage getUsage() {
    return usage;
  }

  /** The process can get the idle time of its cores, and half of them even if others want more. */
  static Usage computeUsage(Sample first, Sample last) {
    long elapsedNanos = Math.max(1, last.nowNanos() - first.nowNanos());
    int total = 1_000 * last.coreCount();
    int used = Math.clamp(1_000 * (last.usedNanos() - first.usedNanos()) / elapsedNanos, 0, total);
    int idle =
        Math.clamp(1_000 * (last.idleNanos() - first.idleNanos()) / elapsedNanos, 0, total - used);
    return new Usage(100 * used / Math.max(used + idle, total / 2), used, idle);
  }

  static RangeSet<Integer> parseCores(List<String> statusLines) {
    RangeSet<Integer> cores = TreeRangeSet.create();
    for (String line : statusLines) {
      if (line.startsWith(CORE_LIST_PREFIX)) {
        for (String range : Splitter.on(',').split(line.substring(CORE_LIST_PREFIX.length()))) {
          List<String> bounds = Splitter.on('-').trimResults().splitToList(range);
          cores.add(
              Range.closed(
                  Integer.parseInt(bounds.getFirst()), Integer.parseInt(bounds.getLast())));
        }
      }
    }
    return cores;
  }

  /** A core's line is "cpuN user nice system idle iowait ...". */
  static long parseIdleNanos(List<String> statLines, RangeSet<Integer> cores) {
    return statLines.stream()
        .filter(line -> line.startsWith("cpu") && !line.startsWith("cpu "))
        .map(line -> Splitter.on(' ').splitToList(line.substring("cpu".length())))
        .filter(fields -> cores.contains(Integer.parseInt(fields.getFirst())))
        .mapToLong(fields -> Long.parseLong(fields.get(4)) + Long.parseLong(fields.get(5)))
        .map(tickCount -> tickCount * NANOS_PER_CLOCK_TICK)
        .sum();
  }
}
