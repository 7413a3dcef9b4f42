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
import java.util.function.Consumer;

/** Collects the CPU time, resident memory and disk use of a cluster's processes. */
public final class ResourceSampler {
  // Measuring a disk reads the attributes of hundreds of files.
  private static final Duration DISK_SAMPLE_INTERVAL = Duration.ofSeconds(5);

  private final LoadingCache<Disk, Long> usedBytesByDisk =
      CacheBuilder.newBuilder()
          .expireAfterWrite(DISK_SAMPLE_INTERVAL)
          .build(CacheLoader.from(Disk::measureUsedBytes));
  private final Consumer<ResourceSample> recorder;

  public ResourceSampler(Consumer<ResourceSample> recorder) {
    this.recorder = recorder;
  }

  public void sampleCluster(TestCluster cluster) {
    for (Host host : cluster.getHosts()) {
      sampleServer(host.getServer(), host.getDisk());
      host.getWorkers().forEach(this::sampleWorker);
    }
    sampleProcess(Role.HARNESS, cluster.getProviderProcess(), 0);
    sampleCurrentProcess("load-generator");
    cluster
        .getNetwork()
        .getForwarder()
        .ifPresent(handle -> addSample(Role.HARNESS, "forwarder", handle, 0));
  }

  public void sampleServer(ManagedProcess server, Disk disk) {
    sampleProcess(Role.SERVER, server, usedBytesByDisk.getUnchecked(disk));
  }

  public void sampleWorker(ManagedProcess worker) {
    sampleProcess(Role.WORKER, worker, 0);
  }

  public void sampleCurrentProcess(String name) {
    addSample(Role.HARNESS, name, ProcessHandle.current(), 0);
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
                    diskBytes,
                    ProcessStatus.readWrittenBytes(handle.pid())))
        .ifPresent(recorder);
  }
}
