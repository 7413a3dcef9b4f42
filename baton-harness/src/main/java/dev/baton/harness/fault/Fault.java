package dev.baton.harness.fault;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.cluster.ClusterSpec;
import java.io.IOException;
import java.time.Duration;

/** One kind of fault with its parameters. {@link ScheduledFault} adds the time and the target. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
  @JsonSubTypes.Type(name = "crash", value = CrashFault.class),
  @JsonSubTypes.Type(name = "kill", value = ProcessFaults.Kill.class),
  @JsonSubTypes.Type(name = "pause", value = ProcessFaults.Pause.class),
  @JsonSubTypes.Type(name = "restart", value = ProcessFaults.Restart.class),
  @JsonSubTypes.Type(name = "limit_cores", value = CpuFaults.LimitCores.class),
  @JsonSubTypes.Type(name = "duty_cycle", value = CpuFaults.DutyCycle.class),
  @JsonSubTypes.Type(name = "slow_disk", value = SlowDiskFault.class),
  @JsonSubTypes.Type(name = "slow_links", value = SlowLinksFault.class),
  @JsonSubTypes.Type(name = "add_nodes", value = MembershipFaults.AddNodes.class),
  @JsonSubTypes.Type(name = "remove_nodes", value = MembershipFaults.RemoveNodes.class),
  @JsonSubTypes.Type(name = "isolate", value = NetworkFaults.Isolate.class),
  @JsonSubTypes.Type(name = "cut_link", value = NetworkFaults.CutLink.class),
  @JsonSubTypes.Type(name = "cut_providers", value = NetworkFaults.CutProviders.class),
  @JsonSubTypes.Type(name = "copy_disk", value = DiskFaults.CopyDisk.class),
  @JsonSubTypes.Type(name = "backup", value = BackupFaults.Backup.class),
  @JsonSubTypes.Type(name = "restore", value = BackupFaults.Restore.class),
  @JsonSubTypes.Type(name = "fill_disk", value = DiskFaults.FillDisk.class),
  @JsonSubTypes.Type(name = "shift_clock", value = ClockFault.class),
  @JsonSubTypes.Type(name = "degrade_provider", value = LoadFaults.DegradeProvider.class),
  @JsonSubTypes.Type(name = "overload", value = LoadFaults.Overload.class),
  @JsonSubTypes.Type(name = "signal_waiting_tasks", value = LoadFaults.SignalWaitingTasks.class),
})
public interface Fault {
  /** Returns once the fault is completely in effect. */
  ActiveFault injectFault(FaultContext context) throws IOException, InterruptedException;

  /** Returns a noun phrase, such as "crash of region a". */
  String describeFault(FaultContext context);

  FaultImpact getImpact();

  /**
   * Returns how long {@link #calibrateFault} takes. It is called that long before the injection.
   */
  default Duration getCalibrationTime() {
    return Duration.ZERO;
  }

  /** Returns this fault with absolute limits in place of those relative to the current load. */
  default Fault calibrateFault(FaultContext context) throws InterruptedException {
    return this;
  }

  default boolean needsNamespaces() {
    return false;
  }

  /** Throws {@link IllegalArgumentException} if the fault cannot be injected in such a cluster. */
  default void checkCluster(ClusterSpec cluster) {}
}
