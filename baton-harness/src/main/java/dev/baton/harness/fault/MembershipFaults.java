package dev.baton.harness.fault;

import dev.baton.harness.check.FaultImpact;

/** Changes of the cluster's servers. Each is injected once all replicas have moved. */
final class MembershipFaults {
  private MembershipFaults() {}

  /** Adds the targets, which are spare hosts. */
  record AddNodes() implements Fault {
    @Override
    public ActiveFault injectFault(FaultContext context) throws InterruptedException {
      context.cluster().getSystem().getMembership().addServers(context.listTargetIds());
      return new ActiveFault(() -> {});
    }

    @Override
    public String describeFault(FaultContext context) {
      return "addition of " + context.describeTarget();
    }

    @Override
    public FaultImpact getImpact() {
      return FaultImpact.NO_EXPOSURE;
    }
  }

  /** Removes the targets. Their processes keep running. */
  record RemoveNodes() implements Fault {
    @Override
    public ActiveFault injectFault(FaultContext context) throws InterruptedException {
      context.cluster().getSystem().getMembership().removeServers(context.listTargetIds());
      return new ActiveFault(() -> {});
    }

    @Override
    public String describeFault(FaultContext context) {
      return "removal of " + context.describeTarget();
    }

    @Override
    public FaultImpact getImpact() {
      return FaultImpact.SERVER_REMOVAL;
    }
  }
}
