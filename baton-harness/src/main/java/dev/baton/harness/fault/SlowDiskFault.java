package dev.baton.harness.fault;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.cluster.ClusterSpec;
import dev.baton.harness.disk.Disk;
import dev.baton.harness.disk.DiskLimits;
import dev.baton.harness.disk.SyncThrottle;
import dev.baton.harness.system.ProcessStatus;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Every sync of the target servers takes {@code syncDelay} longer, and waits until a device with
 * {@code throughput} would have written what the server wrote before it.
 */
record SlowDiskFault(Duration syncDelay, @Nullable ThroughputCap throughput) implements Fault {
  SlowDiskFault {
    syncDelay = requireNonNullElse(syncDelay, Duration.ZERO);
    checkArgument(
        syncDelay.isPositive() || throughput != null, "slow_disk needs sync_delay or throughput");
  }

  @Override
  public Duration getCalibrationTime() {
    return throughput == null ? Duration.ZERO : throughput.getCalibrationTime();
  }

  @Override
  public Fault calibrateFault(FaultContext context) throws InterruptedException {
    return throughput == null
        ? this
        : new SlowDiskFault(
            syncDelay, throughput.calibrateCap(() -> countMeanWrittenBytes(context)));
  }

  @Override
  public ActiveFault injectFault(FaultContext context) {
    List<SyncThrottle> throttles =
        context.listTargetHosts().stream().map(host -> host.getDisk().getThrottle()).toList();
    LongSupplier delayedCount =
        () -> throttles.stream().mapToLong(SyncThrottle::getDelayedSyncCount).sum();
    long initialCount = delayedCount.getAsLong();
    var limits =
        new DiskLimits(
            syncDelay.toNanos(), throughput == null ? 0 : throughput.computeBytesPerSecond());
    throttles.forEach(throttle -> throttle.setLimits(limits));
    return new ActiveFault(
        () -> delayedCount.getAsLong() > initialCount,
        () -> throttles.forEach(throttle -> throttle.setLimits(DiskLimits.NONE)));
  }

  @Override
  public String describeFault(FaultContext context) {
    var limits = new StringJoiner(", ");
    if (syncDelay.isPositive()) {
      limits.add(syncDelay.toMillis() + " ms syncs");
    }
    if (throughput != null) {
      limits.add(throughput.describeCap());
    }
    return "slow disk (%s) in %s".formatted(limits, context.describeTarget());
  }

  @Override
  public FaultImpact getImpact() {
    return FaultImpact.NO_EXPOSURE;
  }

  @Override
  public void checkCluster(ClusterSpec cluster) {
    checkArgument(cluster.disk() == Disk.Kind.THROTTLED, "slow_disk needs cluster.disk: throttled");
  }

  private static double countMeanWrittenBytes(FaultContext context) {
    return context.listTargetHosts().stream()
        .flatMap(host -> host.getServer().getHandle().stream())
        .mapToLong(server -> ProcessStatus.readWrittenBytes(server.pid()))
        .average()
        .orElse(0);
  }
}
