package dev.baton.harness.fault;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.system.ManagedProcess;
import dev.baton.harness.system.ProcessStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Faults that take CPU time from processes. Both need Linux, so they ask for namespaces. */
final class CpuFaults {
  private CpuFaults() {}

  /** Confines the processes to the first {@code cores} of their cores. */
  record LimitCores(ProcessSelection processes, int cores) implements Fault {
    LimitCores {
      processes = requireNonNullElse(processes, ProcessSelection.BOTH);
      checkArgument(cores > 0, "limit_cores needs a positive number of cores");
    }

    @Override
    public ActiveFault injectFault(FaultContext context) throws IOException {
      return limitProcesses(processes.listRunningProcesses(context.listTargetHosts()));
    }

    ActiveFault limitProcesses(List<ManagedProcess> selected) throws IOException {
      Map<ManagedProcess, List<Integer>> originalCores = new HashMap<>();
      for (ManagedProcess process : selected) {
        List<Integer> allowed =
            ProcessStatus.listAllowedCores(process.getHandle().orElseThrow().pid());
        checkState(
            cores < allowed.size(),
            "limit_cores has cores=%s, expected fewer than the %s of %s",
            cores,
            allowed.size(),
            process.getName());
        originalCores.put(process, allowed);
        process.setAffinity(allowed.subList(0, cores));
      }
      return new ActiveFault(
          () -> {
            for (var entry : originalCores.entrySet()) {
              if (entry.getKey().isRunning()) {
                entry.getKey().setAffinity(entry.getValue());
              }
            }
          });
    }

    @Override
    public String describeFault(FaultContext context) {
      return "%d-core limit for %s".formatted(cores, processes.describeProcesses(context));
    }

    @Override
    public FaultImpact getImpact() {
      return FaultImpact.NO_EXPOSURE;
    }

    @Override
    public boolean needsNamespaces() {
      return true;
    }
  }

  /**
   * Stops the processes for {@code stop} and runs them for {@code run} in turn, as a CPU quota
   * does.
   */
  record DutyCycle(ProcessSelection processes, Duration run, Duration stop) implements Fault {
    DutyCycle {
      processes = requireNonNullElse(processes, ProcessSelection.BOTH);
      checkArgument(
          run != null && run.isPositive() && stop != null && stop.isPositive(),
          "duty_cycle needs positive durations run and stop");
    }

    @Override
    public ActiveFault injectFault(FaultContext context) {
      var cycler =
          new DutyCycler(processes.listRunningProcesses(context.listTargetHosts()), run, stop);
      cycler.startCycles();
      return new ActiveFault(cycler::hasSeenPause, cycler::endCycles);
    }

    @Override
    public String describeFault(FaultContext context) {
      return "duty cycle (%d of %d ms) of %s"
          .formatted(
              run.toMillis(), run.plus(stop).toMillis(), processes.describeProcesses(context));
    }

    @Override
    public FaultImpact getImpact() {
      return processes == ProcessSelection.WORKERS
          ? FaultImpact.NO_EXPOSURE
          : FaultImpact.CALL_DELAY;
    }

    @Override
    public boolean needsNamespaces() {
      return true;
    }
  }
}
