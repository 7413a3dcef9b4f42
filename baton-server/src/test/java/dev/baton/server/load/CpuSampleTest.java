package dev.baton.server.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each test describes one second on a machine of four cores, in which the process uses half a core.
 */
class CpuSampleTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @TempDir Path root;

  @BeforeEach
  void writeInitialCounters() throws IOException {
    writeFile("proc/self/status", "Name:\tjava\nCpus_allowed_list:\t0-3\n");
    writeFile("proc/self/cgroup", "0::/baton.slice/server\n");
    writeFile("sys/fs/cgroup/baton.slice/server/cpu.max", "max 100000\n");
    writeCoreTimes(0, 0, 0);
  }

  @Test
  void countsOnlyAllowedCoresAndIncludesWorkersOnThem() throws IOException {
    writeFile("proc/self/status", "Cpus_allowed_list:\t0,2-2\n");
    CpuSample first = takeSample(0, 0);
    writeCoreTimes(40, 60, 0);

    assertUsage(takeSample(1, 0).computeUsageSince(first), 0.8, 2);
  }

  @Test
  void excludesUnrelatedProcessesFromUsedAndAvailableCores() throws IOException {
    CpuSample first = takeSample(0, 0);
    writeCoreTimes(60, 40, 0);

    assertUsage(takeSample(1, 0).computeUsageSince(first), 1, 2.6);
  }

  @Test
  void countsHalfOfFullyUsedCoresAsAvailable() throws IOException {
    CpuSample first = takeSample(0, 0);
    writeCoreTimes(100, 0, 0);

    assertUsage(takeSample(1, 0).computeUsageSince(first), 1, 2);
  }

  @Test
  void reducesIdleTimeByStealShare() throws IOException {
    CpuSample first = takeSample(0, 0);
    writeCoreTimes(20, 60, 20);

    assertUsage(takeSample(1, 0).computeUsageSince(first), 0.8, 2);
  }

  @Test
  void reducesIdleTimeByPauses() throws IOException {
    CpuSample first = takeSample(0, 0);
    writeCoreTimes(15, 85, 0);

    assertUsage(takeSample(1, SECOND_NANOS * 9 / 10).computeUsageSince(first), 0.6, 0.94);
  }

  @Test
  void appliesVersion2QuotaOfAncestor() throws IOException {
    writeFile("sys/fs/cgroup/baton.slice/cpu.max", "75000 100000\n");
    writeFile("sys/fs/cgroup/baton.slice/cpu.stat", "usage_usec 0\nuser_usec 0\n");
    CpuSample first = takeSample(0, 0);
    writeCoreTimes(50, 50, 0);
    writeFile("sys/fs/cgroup/baton.slice/cpu.stat", "usage_usec 600000\nuser_usec 0\n");

    assertUsage(takeSample(1, 0).computeUsageSince(first), 0.6, 0.75);
  }

  @Test
  void appliesVersion1QuotaOfContainer() throws IOException {
    writeFile("proc/self/cgroup", "3:cpuset:/docker/1\n2:cpu,cpuacct:/docker/1\n");
    writeFile("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "150000\n");
    writeFile("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
    writeFile("sys/fs/cgroup/cpuacct/cpuacct.usage", "0\n");
    CpuSample first = takeSample(0, 0);
    writeCoreTimes(50, 50, 0);
    writeFile("sys/fs/cgroup/cpuacct/cpuacct.usage", "500000000\n");

    assertUsage(takeSample(1, 0).computeUsageSince(first), 0.5, 1.5);
  }

  @Test
  void usesProcessorCountWithoutLinuxCounters() throws IOException {
    Files.delete(root.resolve("proc/stat"));

    assertUsage(takeSample(1, 0).computeUsageSince(takeSample(0, 0)), 0.5, 4);
  }

  @Test
  void rejectsComparisonAcrossChangeOfAffinity() throws IOException {
    CpuSample first = takeSample(0, 0);
    assertThat(takeSample(1, 0).isComparableTo(first)).isTrue();

    writeFile("proc/self/status", "Cpus_allowed_list:\t0\n");
    assertThat(takeSample(1, 0).isComparableTo(first)).isFalse();
  }

  private CpuSample takeSample(int second, long pausedNanos) {
    return new CpuSample(
        second * SECOND_NANOS,
        second * SECOND_NANOS / 2,
        pausedNanos,
        4,
        CpuCounters.readCounters(root).orElse(null));
  }

  /** Gives every core the same times, in hundredths of a second. */
  private void writeCoreTimes(int busyTicks, int idleTicks, int stealTicks) throws IOException {
    var content = new StringBuilder("cpu  9 9 9 9 9 9 9 9 0 0\n");
    for (int core = 0; core < 4; core++) {
      content.append(
          "cpu%d %d 0 100 %d 0 0 0 %d 0 0\n".formatted(core, busyTicks, idleTicks, stealTicks));
    }
    writeFile("proc/stat", content + "ctxt 1\n");
  }

  private void writeFile(String name, String content) throws IOException {
    Path file = root.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, content);
  }

  private static void assertUsage(CpuSample.Usage usage, double usedCores, double availableCores) {
    assertThat(usage.usedCores()).isCloseTo(usedCores, within(0.001));
    assertThat(usage.availableCores()).isCloseTo(availableCores, within(0.001));
  }
}
