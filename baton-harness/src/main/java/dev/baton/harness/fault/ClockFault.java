package dev.baton.harness.fault;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.clock.ClockOffsetFile;
import dev.baton.harness.cluster.ClusterSpec;
import dev.baton.harness.cluster.Host;
import java.time.Duration;
import java.util.List;

/** The hosts' wall clocks jump by {@code offsetSeconds}, and jump back at the heal. */
record ClockFault(int offsetSeconds) implements Fault {
  ClockFault {
    checkArgument(offsetSeconds != 0, "shift_clock needs an offset_seconds other than 0");
  }

  @Override
  public ActiveFault injectFault(FaultContext context) {
    Duration offset = Duration.ofSeconds(offsetSeconds);
    List<ClockOffsetFile> clocks = context.listTargetHosts().stream().map(Host::getClock).toList();
    long initialReadCount = countShiftedReads(clocks);
    clocks.forEach(clock -> clock.addOffset(offset));
    return new ActiveFault(
        () -> countShiftedReads(clocks) > initialReadCount,
        () -> clocks.forEach(clock -> clock.addOffset(offset.negated())));
  }

  @Override
  public String describeFault(FaultContext context) {
    return "clock shift of %+d s in %s".formatted(offsetSeconds, context.describeTarget());
  }

  @Override
  public FaultImpact getImpact() {
    return FaultImpact.NO_EXPOSURE;
  }

  @Override
  public void checkCluster(ClusterSpec cluster) {
    checkArgument(cluster.shiftableClocks(), "shift_clock needs cluster.shiftable_clocks: true");
  }

  private static long countShiftedReads(List<ClockOffsetFile> clocks) {
    return clocks.stream().mapToLong(ClockOffsetFile::getShiftedReadCount).sum();
  }
}
