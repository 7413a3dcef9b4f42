package dev.baton.harness.cluster;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.baton.harness.check.ResourceSample;
import dev.baton.harness.check.ResourceSample.Role;
import dev.baton.harness.disk.Disk;
import dev.baton.harness.system.ManagedProcess;
import dev.baton.harness.system.ProcessStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Collects the CPU time, resident memory and disk use of a cluster's processes. */
public final class ResourceSampler {
  // Measuring a disk reads the attributes of hundreds of files.
  private static final Duration DISK_SAMPLE_INTERVAL = Duration.ofSeconds(5);

  private final LoadingCache<Disk, Long> usedBytesByDisk =
      CacheBuilder.newBuilder()
          .expireAfterWrite(DISK_SAMPLE_INTERVAL)
          .build(CacheLoader.from(Disk::measureUsedBytes));
  private final TestCluster cluster;
  private final List<ResourceSample> samples = new ArrayList<>();

  public ResourceSampler(TestCluster cluster) {
    this.cluster = cluster;
  }

  public void sampleProcesses() {
    for (Host host : cluster.getHosts()) {
      sampleProcess(Role.SERVER, host.getServer(), usedBytesByDisk.getUnchecked(host.getDisk()));
      host.getWorkers().forEach(worker -> sampleProcess(Role.WORKER, worker, 0));
    }
    sampleProcess(Role.HARNESS, cluster.getProviderProcess(), 0);
    addSample(Role.HARNESS, "load-generator", ProcessHandle.current(), 0);
    cluster
        .getNetwork()
        .getForwarder()
        .ifPresent(handle -> addSample(Role.HARNESS, "forwarder", handle, 0));
  }

  public List<ResourceSample> getSamples() {
    return List.copyOf(samples);
  }

  private void sampleProcess(Role role, ManagedProcess process, long diskBytes) {
    process.getHandle().ifPresent(handle -> addSample(role, process.getName(), handle, diskBytes));
  }

  private void addSample(Role role, String name, ProcessHandle handle, long diskBytes) {
    long residentBytes = ProcessStatus.readResidentBytes(handle.pid());
    handle
        .info()
        .totalCpuDuration()
        .map(
            cpuTime ->
                new ResourceSample(
                    System.nanoTime(),
                    role,
                    name,
                    handle.pid(),
                    cpuTime.toNanos(),
                    residentBytes,
                    diskBytes))
        .ifPresent(samples::add);
  }
}
