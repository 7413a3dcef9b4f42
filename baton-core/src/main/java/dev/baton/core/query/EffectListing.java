package dev.baton.core.query;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.core.state.DataLosses;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StoredValues;
import dev.baton.protocol.EffectPage;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.ListEffects;
import dev.baton.protocol.QueryResult;
import java.util.Arrays;

/**
 * One page of a shard's unresolved effects, from the heap, or conflicted effects, from the store.
 */
final class EffectListing {
  private final StateReader store;
  private final ListEffects query;
  private final byte[] fromKey;
  private final EffectPage.Builder page = EffectPage.newBuilder();

  EffectListing(ShardState state, ListEffects query) {
    this.store = state.getStore();
    this.query = query;
    fromKey = StateKeys.computeResumeKey(StateKeys.encodeConflictPrefix(), query.getAfter());
    if (!query.getConflicted()) {
      for (OpenStep step : state.getSteps().getUnresolvedEffects(fromKey)) {
        if (matchesProvider(step.getRecord().getProvider())
            && !addEffect(DataLosses.buildListingEntry(state, step))) {
          break;
        }
      }
    }
  }

  QueryResult readPage() {
    byte[] toKey = StateKeys.computePrefixEnd(StateKeys.encodeConflictPrefix());
    if (query.getConflicted() && Arrays.compareUnsigned(fromKey, toKey) < 0) {
      store.scan(
          Keyspace.INDEX,
          fromKey,
          toKey,
          (key, value) -> {
            EffectSummary effect = StoredValues.parseValue(EffectSummary.parser(), value);
            return !matchesProvider(effect.getProvider()) || addEffect(effect);
          });
    }
    return QueryPlanner.startResult().setEffects(page).build();
  }

  private boolean matchesProvider(String provider) {
    return query.getProvider().isEmpty() || query.getProvider().equals(provider);
  }

  /** Returns false if the page was already full. */
  private boolean addEffect(EffectSummary effect) {
    if (page.getEffectsCount() >= Math.max(1, query.getLimit())) {
      page.setNextCursor(page.getEffectsList().getLast().getCursor());
      return false;
    }
    page.addEffects(effect);
    return true;
  }
}
