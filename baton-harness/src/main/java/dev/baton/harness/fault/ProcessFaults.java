package dev.baton.harness.fault;

import static java.util.Objects.requireNonNullElse;

import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.cluster.Host;
import dev.baton.harness.system.ManagedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Faults that hit processes while their host stays up. */
final class ProcessFaults {
  private ProcessFaults() {}

  /** SIGKILL. Peers receive resets, and memory-backed storage survives. The heal restarts. */
  record Kill(ProcessSelection processes) implements Fault {
    Kill {
      processes = requireNonNullElse(processes, ProcessSelection.BOTH);
    }

    @Override
    public ActiveFault injectFault(FaultContext context) {
      List<ManagedProcess> selected = processes.listRunningProcesses(context.listTargetHosts());
      ManagedProcess.killAll(selected);
      return new ActiveFault(
          () -> {
            for (ManagedProcess process : selected) {
              process.start();
            }
          });
    }

    @Override
    public String describeFault(FaultContext context) {
      return "kill of " + processes.describeProcesses(context);
    }

    @Override
    public FaultImpact getImpact() {
      return processes == ProcessSelection.WORKERS
          ? FaultImpact.NO_EXPOSURE
          : FaultImpact.SERVER_CRASH;
    }
  }

  /** SIGSTOP, and SIGCONT at the heal. */
  record Pause(ProcessSelection processes) implements Fault {
    Pause {
      processes = requireNonNullElse(processes, ProcessSelection.BOTH);
    }

    @Override
    public ActiveFault injectFault(FaultContext context) throws IOException {
      List<ManagedProcess> selected = processes.listRunningProcesses(context.listTargetHosts());
      ManagedProcess.signalAll("STOP", selected);
      return new ActiveFault(
          () -> selected.stream().allMatch(ManagedProcess::isPaused),
          () -> ManagedProcess.signalAll("CONT", selected));
    }

    @Override
    public String describeFault(FaultContext context) {
      return "pause of " + processes.describeProcesses(context);
    }

    @Override
    public FaultImpact getImpact() {
      return processes == ProcessSelection.WORKERS
          ? FaultImpact.NO_EXPOSURE
          : FaultImpact.SERVER_PAUSE;
    }
  }

  /** A rolling restart: SIGTERM and a new start for one host's processes after the other's. */
  record Restart(ProcessSelection processes) implements Fault {
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(90);

    Restart {
      processes = requireNonNullElse(processes, ProcessSelection.BOTH);
    }

    @Override
    public ActiveFault injectFault(FaultContext context) throws IOException, InterruptedException {
      for (Host host : context.listTargetHosts()) {
        for (ManagedProcess process : processes.listRunningProcesses(List.of(host))) {
          process.terminate(DRAIN_TIMEOUT);
          process.start();
        }
        context.cluster().awaitServersReady(List.of(host));
      }
      return new ActiveFault(() -> {});
    }

    @Override
    public String describeFault(FaultContext context) {
      return "rolling restart of " + processes.describeProcesses(context);
    }

    @Override
    public FaultImpact getImpact() {
      return FaultImpact.NO_EXPOSURE;
    }
  }
}
