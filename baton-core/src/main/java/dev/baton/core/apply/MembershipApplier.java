package dev.baton.core.apply;

import dev.baton.core.port.Keyspace;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StoredValues;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.Membership;

/** Saves the cluster's membership by compare-and-set on its version. */
final class MembershipApplier {
  private MembershipApplier() {}

  static CommandResult applyUpdate(ShardState state, Membership update) {
    byte[] key = StateKeys.encodeMembershipKey();
    Membership saved = StoredValues.parseMembership(state.getTransaction().getIndexValue(key));
    if (update.equals(saved)) {
      return CommandResults.DUPLICATE;
    }
    // Version 1 is agreed before the shard exists, and is never saved.
    if (update.getVersion() != Math.max(saved.getVersion(), 1) + 1) {
      return CommandResults.STALE;
    }
    state.getTransaction().putValue(Keyspace.INDEX, key, update.toByteArray());
    return CommandResults.OK;
  }
}
