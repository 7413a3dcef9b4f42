package dev.baton.harness.fault;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.cluster.ClusterSpec;
import dev.baton.harness.cluster.Host;
import dev.baton.harness.disk.Disk;
import dev.baton.harness.network.Network;
import dev.baton.harness.system.ManagedProcess;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hosts fail silently: they drop every packet, and their processes and memory are gone. The
 * heal boots them again.
 *
 * @param disk the state in which the hosts find their disks
 * @param flipByteIn a glob under the data directory; the largest matching file is damaged
 */
record CrashFault(DiskState disk, @Nullable String flipByteIn) implements Fault {
  enum DiskState {
    INTACT("crash"),
    SYNCED_ONLY("power loss"),
    EMPTY("crash and disk loss"),
    OLD("crash and disk rollback");

    private final String description;

    DiskState(String description) {
      this.description = description;
    }
  }

  CrashFault {
    disk = requireNonNullElse(disk, DiskState.INTACT);
  }

  @Override
  public ActiveFault injectFault(FaultContext context) {
    List<Host> hosts = context.listTargetHosts();
    Network network = context.cluster().getNetwork();
    // The cut comes first, so that the resets for the killed processes' connections are dropped.
    Network.Cut cut = network.disconnectHosts(context.listTargetIds());
    ManagedProcess.killAll(ProcessSelection.BOTH.listRunningProcesses(hosts));
    return new ActiveFault(
        () -> {
          for (Host host : hosts) {
            host.clearMemory();
            network.resetHost(host.getId());
            damageDisk(host.getDisk());
          }
          cut.restoreLinks();
          for (Host host : hosts) {
            host.startProcesses();
          }
        });
  }

  @Override
  public String describeFault(FaultContext context) {
    return "%s of %s%s"
        .formatted(
            disk.description,
            context.describeTarget(),
            flipByteIn == null ? "" : " with a flipped byte in " + flipByteIn);
  }

  @Override
  public FaultImpact getImpact() {
    return FaultImpact.SERVER_CRASH;
  }

  @Override
  public void checkCluster(ClusterSpec cluster) {
    checkArgument(
        disk != DiskState.SYNCED_ONLY || cluster.disk() == Disk.Kind.VOLATILE,
        "disk: synced_only needs cluster.disk: volatile");
  }

  private void damageDisk(Disk hostDisk) throws IOException {
    switch (disk) {
      case INTACT -> {}
      case SYNCED_ONLY ->
          checkState(
              hostDisk.discardUnsyncedWrites() > 0, "The power loss found no unsynced write");
      case EMPTY -> hostDisk.eraseData();
      case OLD -> hostDisk.restoreImage();
    }
    if (flipByteIn != null) {
      hostDisk.flipByte(flipByteIn);
    }
  }
}
