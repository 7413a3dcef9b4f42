package dev.baton.harness.fault;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.cluster.BackupControl;
import dev.baton.harness.cluster.Host;
import dev.baton.harness.cluster.TestCluster;
import dev.baton.harness.network.Network;
import dev.baton.harness.system.ManagedProcess;
import java.io.IOException;
import java.util.List;

/** A backup, and the loss of every region that makes it necessary. */
final class BackupFaults {
  private BackupFaults() {}

  /** Is injected once the backup is complete. */
  record Backup() implements Fault {
    @Override
    public ActiveFault injectFault(FaultContext context) throws IOException {
      context.cluster().getSystem().getBackupControl().takeBackup();
      return new ActiveFault(() -> {});
    }

    @Override
    public String describeFault(FaultContext context) {
      return "backup";
    }

    @Override
    public FaultImpact getImpact() {
      return FaultImpact.BACKUP;
    }
  }

  /** Every host crashes and loses its disk. The heal follows docs/backup.md to its end. */
  record Restore() implements Fault {
    @Override
    public ActiveFault injectFault(FaultContext context) {
      TestCluster cluster = context.cluster();
      List<Host> hosts = cluster.getHosts();
      checkState(context.listTargetHosts().equals(hosts), "A restore needs target=all");
      Network.Cut cut = cluster.getNetwork().disconnectHosts(context.listTargetIds());
      ManagedProcess.killAll(ProcessSelection.BOTH.listRunningProcesses(hosts));
      return new ActiveFault(
          () -> {
            for (Host host : hosts) {
              host.clearMemory();
              cluster.getNetwork().resetHost(host.getId());
              host.getDisk().eraseData();
            }
            BackupControl backups = cluster.getSystem().getBackupControl();
            backups.restoreHosts(hosts);
            var recovery = context.load().prepareRecovery();
            cut.restoreLinks();
            for (Host host : hosts) {
              host.startProcesses();
            }
            cluster.awaitServersReady(hosts);
            recovery.repeatInputs();
            backups.reconcileTasks(recovery.listAppliedCalls());
          });
    }

    @Override
    public String describeFault(FaultContext context) {
      return "loss of all disks, and restore";
    }

    @Override
    public FaultImpact getImpact() {
      return FaultImpact.RESTORE;
    }
  }
}
