package dev.baton.harness.fault;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.harness.cluster.Host;
import dev.baton.harness.system.ManagedProcess;
import java.util.List;

/** Which of a host's processes a fault hits. */
enum ProcessSelection {
  SERVER("the server"),
  WORKERS("the workers"),
  BOTH("the server and workers");

  private final String description;

  ProcessSelection(String description) {
    this.description = description;
  }

  /** Throws if a selected process is not running, because the fault would not take effect. */
  List<ManagedProcess> listRunningProcesses(List<Host> hosts) {
    List<ManagedProcess> processes =
        hosts.stream().flatMap(host -> listProcesses(host).stream()).toList();
    processes.forEach(
        process -> checkState(process.isRunning(), "%s is not running", process.getName()));
    return processes;
  }

  String describeProcesses(FaultContext context) {
    return description + " of " + context.describeTarget();
  }

  private List<ManagedProcess> listProcesses(Host host) {
    return switch (this) {
      case SERVER -> List.of(host.getServer());
      case WORKERS -> host.getWorkers();
      case BOTH -> host.getProcesses();
    };
  }
}
