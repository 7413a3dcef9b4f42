package dev.baton.harness.fault;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.network.Topology;
import dev.baton.harness.provider.ProviderCondition;
import dev.baton.harness.provider.ProviderControl;
import java.util.Locale;
import java.util.OptionalInt;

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

  /** Multiplies the rate of starts. */
  record Overload(double multiplier) implements Fault {
    Overload {
      checkArgument(multiplier > 1, "multiplier=%s must be greater than 1", multiplier);
    }

    @Override
    public ActiveFault injectFault(FaultContext context) {
      context.load().setStartRateMultiplier(multiplier);
      return new ActiveFault(() -> context.load().setStartRateMultiplier(1));
    }

    @Override
    public String describeFault(FaultContext context) {
      return "overload with %s times the starts".formatted(multiplier);
    }

    @Override
    public FaultImpact getImpact() {
      return FaultImpact.NO_EXPOSURE;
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
