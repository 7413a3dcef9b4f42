package dev.baton.harness.fault;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.network.LinkDegradation;
import dev.baton.harness.network.LinkKind;
import dev.baton.harness.network.Network;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Degrades the target's links to the other regions or to the providers.
 *
 * @param delay what is added to the round trip
 * @param lossPercent the share of packets lost in each direction
 * @param throughput the cap for each direction of each link
 */
record SlowLinksFault(
    LinkKind to, Duration delay, double lossPercent, @Nullable ThroughputCap throughput)
    implements NetworkFaults.NetworkFault {
  SlowLinksFault {
    to = requireNonNullElse(to, LinkKind.PEERS);
    delay = requireNonNullElse(delay, Duration.ZERO);
    checkArgument(
        lossPercent >= 0 && lossPercent < 100, "loss_percent=%s is not in [0, 100)", lossPercent);
    checkArgument(
        delay.isPositive() || lossPercent > 0 || throughput != null,
        "slow_links needs delay, loss_percent or throughput");
  }

  @Override
  public Duration getCalibrationTime() {
    return throughput == null ? Duration.ZERO : throughput.getCalibrationTime();
  }

  @Override
  public Fault calibrateFault(FaultContext context) throws InterruptedException {
    if (throughput == null) {
      return this;
    }
    Network network = context.cluster().getNetwork();
    return new SlowLinksFault(
        to,
        delay,
        lossPercent,
        throughput.calibrateCap(() -> network.countMeanLinkBytes(context.listTargetIds(), to)));
  }

  @Override
  public List<Network.Cut> cutLinks(FaultContext context, Network network) {
    var degradation =
        new LinkDegradation(
            delay.toNanos() / 2,
            lossPercent / 100,
            throughput == null ? 0 : throughput.computeBytesPerSecond());
    return List.of(network.degradeLinks(context.listTargetIds(), to, degradation));
  }

  @Override
  public String describeFault(FaultContext context) {
    var limits = new StringJoiner(", ");
    if (delay.isPositive()) {
      limits.add("+" + delay.toMillis() + " ms");
    }
    if (lossPercent > 0) {
      limits.add(lossPercent + "% loss");
    }
    if (throughput != null) {
      limits.add(throughput.describeCap());
    }
    return "slow links (%s) from %s to the %s"
        .formatted(limits, context.describeTarget(), to.name().toLowerCase(Locale.ROOT));
  }

  @Override
  public FaultImpact getImpact() {
    return to == LinkKind.PROVIDERS ? FaultImpact.CALL_DELAY : FaultImpact.NO_EXPOSURE;
  }
}
