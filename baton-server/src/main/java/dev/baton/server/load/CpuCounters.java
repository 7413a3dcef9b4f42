package dev.baton.server.load;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Linux's cumulative times of the cores on which this process may run.
 *
 * @param stealNanos the time for which the hypervisor withheld a core that had work
 * @param quota the lowest CPU quota of this process's control groups
 */
record CpuCounters(
    BitSet cores, long busyNanos, long idleNanos, long stealNanos, @Nullable Quota quota) {
  /** {@code usedNanos} is the CPU time of all processes that share the quota. */
  record Quota(double coreCount, long usedNanos) {}

  private static final long NANOS_PER_CLOCK_TICK = MILLISECONDS.toNanos(10);
  private static final Splitter FIELD_SPLITTER = Splitter.onPattern("\\s+").omitEmptyStrings();

  /** Reads {@code proc} and {@code sys} under {@code root}. Returns nothing if they are absent. */
  static Optional<CpuCounters> readCounters(Path root) {
    try {
      BitSet cores = parseCores(readValue(root.resolve("proc/self/status"), "Cpus_allowed_list:"));
      // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
      long[] nanos = new long[8];
      for (String line : Files.readAllLines(root.resolve("proc/stat"))) {
        if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
          List<String> fields = FIELD_SPLITTER.splitToList(line.substring("cpu".length()));
          if (cores.get(Integer.parseInt(fields.getFirst()))) {
            for (int column = 0; column < nanos.length; column++) {
              nanos[column] += Long.parseLong(fields.get(column + 1)) * NANOS_PER_CLOCK_TICK;
            }
          }
        }
      }
      long busyNanos = nanos[0] + nanos[1] + nanos[2] + nanos[5] + nanos[6];
      // Some sandboxes supply the file without the counters.
      return busyNanos == 0
          ? Optional.empty()
          : Optional.of(
              new CpuCounters(cores, busyNanos, nanos[3] + nanos[4], nanos[7], findQuota(root)));
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  private static BitSet parseCores(String coreList) {
    var cores = new BitSet();
    for (String range : Splitter.on(',').split(coreList)) {
      List<String> bounds = Splitter.on('-').splitToList(range);
      cores.set(Integer.parseInt(bounds.getFirst()), Integer.parseInt(bounds.getLast()) + 1);
    }
    return cores;
  }

  /** Searches the ancestors too: a slice may have the quota, and a container mounts a subtree. */
  private static @Nullable Quota findQuota(Path root) throws IOException {
    Path membershipFile = root.resolve("proc/self/cgroup");
    if (!Files.exists(membershipFile)) {
      return null;
    }
    Quota lowest = null;
    for (String line : Files.readAllLines(membershipFile)) {
      List<String> fields = Splitter.on(':').limit(3).splitToList(line);
      boolean isVersion2 = fields.get(1).isEmpty();
      if (!isVersion2 && !Splitter.on(',').splitToList(fields.get(1)).contains("cpu")) {
        continue;
      }
      for (Path group = Path.of(fields.get(2)); group != null; group = group.getParent()) {
        Path mount = root.resolve("sys/fs/cgroup");
        Quota quota =
            isVersion2
                ? readVersion2Quota(Path.of(mount + group.toString()))
                : readVersion1Quota(mount, group);
        if (quota != null && (lowest == null || quota.coreCount() < lowest.coreCount())) {
          lowest = quota;
        }
      }
    }
    return lowest;
  }

  private static @Nullable Quota readVersion2Quota(Path directory) throws IOException {
    Path limitFile = directory.resolve("cpu.max");
    if (!Files.exists(limitFile)) {
      return null;
    }
    List<String> fields = FIELD_SPLITTER.splitToList(Files.readString(limitFile));
    if (fields.getFirst().equals("max")) {
      return null;
    }
    long usedMicros = Long.parseLong(readValue(directory.resolve("cpu.stat"), "usage_usec"));
    return new Quota(
        Double.parseDouble(fields.getFirst()) / Long.parseLong(fields.getLast()),
        MICROSECONDS.toNanos(usedMicros));
  }

  private static @Nullable Quota readVersion1Quota(Path mount, Path group) throws IOException {
    Path limitFile = Path.of(mount + "/cpu" + group, "cpu.cfs_quota_us");
    Path usageFile = Path.of(mount + "/cpuacct" + group, "cpuacct.usage");
    long quotaMicros = Files.exists(limitFile) ? readNumber(limitFile) : -1;
    return quotaMicros < 0 || !Files.exists(usageFile)
        ? null
        : new Quota(
            (double) quotaMicros / readNumber(limitFile.resolveSibling("cpu.cfs_period_us")),
            readNumber(usageFile));
  }

  private static long readNumber(Path file) throws IOException {
    return Long.parseLong(Files.readString(file).strip());
  }

  private static String readValue(Path file, String key) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> line.startsWith(key))
        .map(line -> line.substring(key.length()).strip())
        .findFirst()
        .orElseThrow(() -> new IOException("file=%s has no key=%s".formatted(file, key)));
  }
}
