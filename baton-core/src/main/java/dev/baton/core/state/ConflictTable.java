package dev.baton.core.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.StepId;

/** The conflicted effects of a shard. The store holds them, and the heap only their counts. */
public final class ConflictTable {
  private final Multiset<String> providers = HashMultiset.create();
  private final StateTransaction transaction;

  ConflictTable(StateReader store, StateTransaction transaction) {
    this.transaction = transaction;
    byte[] prefix = StateKeys.encodeConflictPrefix();
    store.scan(
        Keyspace.INDEX,
        prefix,
        StateKeys.computePrefixEnd(prefix),
        (key, value) -> providers.add(parseProvider(value)));
  }

  /** Returns a view that has the provider of each conflicted effect. */
  public Multiset<String> getProviders() {
    return Multisets.unmodifiableMultiset(providers);
  }

  /** Returns false if {@code effect} replaces an entry for the same step. */
  public boolean putConflict(EffectSummary effect) {
    boolean isNew = !removeConflict(effect.getStep());
    transaction.putValue(Keyspace.INDEX, encodeKey(effect.getStep()), effect.toByteArray());
    providers.add(effect.getProvider());
    return isNew;
  }

  /** Returns false if the step is not conflicted. */
  public boolean removeConflict(StepId stepId) {
    byte[] key = encodeKey(stepId);
    byte[] value = transaction.getIndexValue(key);
    if (value == null) {
      return false;
    }
    transaction.deleteValue(Keyspace.INDEX, key);
    providers.remove(parseProvider(value));
    return true;
  }

  private static byte[] encodeKey(StepId stepId) {
    return StateKeys.encodeConflictKey(stepId.getInstance(), stepId.getStepIndex());
  }

  private static String parseProvider(byte[] value) {
    return StoredValues.parseValue(EffectSummary.parser(), value).getProvider();
  }
}
