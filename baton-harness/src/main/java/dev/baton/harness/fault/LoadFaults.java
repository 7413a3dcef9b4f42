package dev.baton.harness.fault;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.cluster.ClusterSpec;
import dev.baton.harness.load.Surge;
import dev.baton.harness.network.Topology;
import dev.baton.harness.provider.ProviderCondition;
import dev.baton.harness.provider.ProviderControl;
import java.time.Duration;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.StringJoiner;

/** Faults in what providers and clients do. */
final class LoadFaults {
  private LoadFaults() {}

  /** The checker fails the run if no request met the condition. */
  record DegradeProvider(String provider, ProviderCondition condition) implements Fault {
    DegradeProvider {
      checkArgument(
          provider != null && condition != null, "degrade_provider needs provider and condition");
    }

    @Override
    public ActiveFault injectFault(FaultContext context) {
      ProviderControl control = context.cluster().getProviderControl();
      control.setCondition(provider, condition);
      return new ActiveFault(() -> control.setCondition(provider, ProviderCondition.HEALTHY));
    }

    @Override
    public String describeFault(FaultContext context) {
      return "provider %s %s".formatted(provider, condition.name().toLowerCase(Locale.ROOT));
    }

    @Override
    public FaultImpact getImpact() {
      return FaultImpact.PROVIDER_FAULT;
    }
  }

  /** Adds a {@link Surge} to the workload. Overlapping ones add up. */
  record Overload(
      Double multiplier,
      Double readMultiplier,
      double signalsPerSecond,
      int signalBytes,
      Duration initialSleep,
      boolean parallelCalls)
      implements Fault {
    Overload {
      multiplier = requireNonNullElse(multiplier, 1.0);
      readMultiplier = requireNonNullElse(readMultiplier, 1.0);
      initialSleep = requireNonNullElse(initialSleep, Duration.ZERO);
    }

    @Override
    public void checkCluster(ClusterSpec cluster) {
      var _ = createSurge();
    }

    @Override
    public ActiveFault injectFault(FaultContext context) {
      Runnable endAction = context.load().startSurge(createSurge());
      return new ActiveFault(endAction::run);
    }

    private Surge createSurge() {
      return new Surge(
          multiplier, readMultiplier, signalsPerSecond, signalBytes, initialSleep, parallelCalls);
    }

    @Override
    public String describeFault(FaultContext context) {
      var parts = new StringJoiner(" and ", "overload with ", "");
      if (multiplier > 1) {
        parts.add(multiplier + " times the starts");
      }
      if (readMultiplier > 1) {
        parts.add(readMultiplier + " times the reads");
      }
      if (signalsPerSecond > 0) {
        parts.add(signalsPerSecond + " signals/s");
      }
      return parts.toString();
    }

    @Override
    public FaultImpact getImpact() {
      return FaultImpact.OVERLOAD;
    }
  }

  /** Signals, all at once, the waiting tasks that the target's region owns. */
  record SignalWaitingTasks() implements Fault {
    @Override
    public ActiveFault injectFault(FaultContext context) {
      context
          .load()
          .signalWaitingTasks(
              context.target().equals(HostSelector.ALL)
                  ? OptionalInt.empty()
                  : OptionalInt.of(
                      Topology.REGIONS.indexOf(context.listTargetIds().getFirst().region())));
      return new ActiveFault(() -> {});
    }

    @Override
    public String describeFault(FaultContext context) {
      return "signal burst for the waiting tasks of " + context.describeTarget();
    }

    @Override
    public FaultImpact getImpact() {
      return FaultImpact.NO_EXPOSURE;
    }
  }
}
