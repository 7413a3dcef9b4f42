package dev.baton.core.leader;

import dev.baton.core.admission.Allowance;
import dev.baton.core.port.EffectGateway;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.port.ShardSettings;
import dev.baton.core.state.ShardState;

/** What the parts of one term's leader share. */
record LeaderContext(
    long term,
    ShardSettings settings,
    ShardEnvironment environment,
    ShardState state,
    ShardClock clock,
    SendLease lease,
    ProposalQueue proposals) {
  long getNanos() {
    return environment.monotonicClock().getNanos();
  }

  Allowance getAllowance() {
    return environment.allowance().get();
  }

  EffectGateway getGateway() {
    return environment.gateway();
  }
}
