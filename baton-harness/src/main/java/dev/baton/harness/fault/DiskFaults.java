package dev.baton.harness.fault;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.cluster.ClusterSpec;
import dev.baton.harness.cluster.Host;
import dev.baton.harness.disk.Disk;
import java.io.IOException;
import java.time.Duration;

/** Faults on the disks of running hosts. */
final class DiskFaults {
  private DiskFaults() {}

  /** Pauses the server until the heal, and saves the image that a later crash can roll back to. */
  record CopyDisk() implements Fault {
    private static final Duration SYSTEM_CALL_COMPLETION_DELAY = Duration.ofMillis(100);

    @Override
    public ActiveFault injectFault(FaultContext context) throws IOException, InterruptedException {
      ActiveFault pause = new ProcessFaults.Pause(ProcessSelection.SERVER).injectFault(context);
      Thread.sleep(SYSTEM_CALL_COMPLETION_DELAY);
      for (Host host : context.listTargetHosts()) {
        host.getDisk().saveImage();
      }
      return pause;
    }

    @Override
    public String describeFault(FaultContext context) {
      return "pause for a disk copy of " + context.describeTarget();
    }

    @Override
    public FaultImpact getImpact() {
      return FaultImpact.SERVER_PAUSE;
    }
  }

  /**
   * Fills the disk until {@code freeBytes} are left. A server may exit when a write fails; the heal
   * frees the space and then restarts it, as a process supervisor would.
   */
  record FillDisk(long freeBytes) implements Fault {
    FillDisk {
      checkArgument(freeBytes >= 0, "free_bytes=%s must not be negative", freeBytes);
    }

    @Override
    public ActiveFault injectFault(FaultContext context) throws IOException {
      for (Host host : context.listTargetHosts()) {
        host.getServer().allowExit();
        host.getDisk().fillSpace(freeBytes);
      }
      return new ActiveFault(
          () -> {
            for (Host host : context.listTargetHosts()) {
              host.getDisk().freeSpace();
              host.getServer().start();
            }
          });
    }

    @Override
    public String describeFault(FaultContext context) {
      return "full disk (%d MiB free) in %s".formatted(freeBytes >> 20, context.describeTarget());
    }

    @Override
    public FaultImpact getImpact() {
      return FaultImpact.SERVER_CRASH;
    }

    @Override
    public void checkCluster(ClusterSpec cluster) {
      checkArgument(cluster.disk() == Disk.Kind.LIMITED, "fill_disk needs cluster.disk: limited");
    }
  }
}
