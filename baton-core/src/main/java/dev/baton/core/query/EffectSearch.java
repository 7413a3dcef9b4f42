package dev.baton.core.query;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.core.state.DataLosses;
import dev.baton.core.state.HistoryReader;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StoredValues;
import dev.baton.core.state.Task;
import dev.baton.protocol.EffectKeys;
import dev.baton.protocol.EffectPage;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.FindEffects;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepScheduled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds effects among the tasks in their keys' slots. An open effect is found on the heap, and only
 * a completed one requires the task's history. Each task is examined once, whatever the number of
 * its keys.
 */
final class EffectSearch {
  /** The part of a task's history that existed when the search began. */
  private record Candidate(StepId firstStep, HistoryReader history) {
    Candidate(StateReader store, Task task) {
      this(task.buildStepId(0), new HistoryReader(store, task));
    }
  }

  /** An open effect, whose request is in the event {@code scheduledSequence}. */
  private record OpenEffect(EffectSummary summary, HistoryReader history, int scheduledSequence) {}

  private final StateReader store;
  private final FindEffects query;
  private final List<OpenEffect> openEffects = new ArrayList<>();

  private final SetMultimap<Integer, String> missingKeysBySlot = LinkedHashMultimap.create();
  private final ListMultimap<Integer, Candidate> candidatesBySlot = ArrayListMultimap.create();
  private final EffectPage.Builder effects = EffectPage.newBuilder();

  EffectSearch(ShardState state, FindEffects query) {
    store = state.getStore();
    this.query = query;

    query.getEffectKeysList().stream()
        .filter(EffectKeys::isWellFormed)
        .forEach(key -> missingKeysBySlot.put(EffectKeys.getSlot(key), key));
    for (int slot : List.copyOf(missingKeysBySlot.keySet())) {
      searchOpenSteps(state, slot);
    }
  }

  QueryResult readEffects() {
    openEffects.forEach(this::addOpenEffect);
    List.copyOf(missingKeysBySlot.keySet()).forEach(this::searchHistories);
    if (!missingKeysBySlot.isEmpty()) {
      searchConflicts();
    }
    return QueryPlanner.startResult().setEffects(effects).build();
  }

  private void searchOpenSteps(ShardState state, int slot) {
    Set<String> missingKeys = missingKeysBySlot.get(slot);
    for (Task task : state.getTasks().listLiveTasks(slot)) {
      var candidate = new Candidate(task.buildStepId(0), new HistoryReader(state, task));
      for (OpenStep step : task.getOpenSteps()) {
        if (missingKeys.remove(step.getRecord().getEffectKey())) {
          openEffects.add(
              new OpenEffect(
                  step.isListed() ? DataLosses.buildListingEntry(state, step) : step.buildSummary(),
                  candidate.history(),
                  step.getRecord().getScheduledSequence()));
        }
      }
      candidatesBySlot.put(slot, candidate);
    }
  }

  private void addOpenEffect(OpenEffect effect) {
    EffectSummary.Builder summary = effect.summary().toBuilder();
    if (query.getIncludeRequestContentType()) {
      HistoryEvent event = effect.history().omitPayloads().readEvent(effect.scheduledSequence());
      summary.setRequestContentType(
          event.getStepScheduled().getDefinition().getRequest().getContentType());
    }
    effects.addEffects(summary);
  }

  private void searchHistories(int slot) {
    Set<String> missingKeys = missingKeysBySlot.get(slot);
    List<Candidate> candidates = candidatesBySlot.get(slot);
    byte[] prefix = StateKeys.encodeSlotPrefix(slot);
    store.scan(
        Keyspace.INDEX,
        prefix,
        StateKeys.computePrefixEnd(prefix),
        (key, value) -> candidates.add(new Candidate(store, Task.parseArchivedTask(value))));
    // An expired task has no events, and the first event is no step.
    for (Candidate task :
        Iterables.filter(
            candidates,
            candidate -> !missingKeys.isEmpty() && candidate.history().getEventCount() > 1)) {
      searchHistory(task, missingKeys);
    }
  }

  /** Reads no payload other than the replies of the effects that it finds. */
  private void searchHistory(Candidate task, Set<String> missingKeys) {
    Map<Integer, EffectSummary.Builder> effectsByStepIndex = new HashMap<>();
    for (HistoryEvent event :
        task.history().omitPayloads().readEvents(1, task.history().getEventCount())) {
      StepScheduled step = event.getStepScheduled();
      if (missingKeys.remove(step.getEffectKey())) {
        effectsByStepIndex.put(
            step.getStepIndex(),
            effects
                .addEffectsBuilder()
                .setEffectKey(step.getEffectKey())
                .setStep(task.firstStep().toBuilder().setStepIndex(step.getStepIndex()))
                .setStepName(step.getDefinition().getName())
                .setRequestContentType(step.getDefinition().getRequest().getContentType())
                .setProvider(step.getDefinition().getRequest().getProvider()));
      }
      EffectSummary.Builder effect =
          effectsByStepIndex.get(event.getStepCompleted().getStepIndex());
      if (event.hasStepCompleted() && effect != null) {
        StepCompleted completion = task.history().readEvent(event.getSequence()).getStepCompleted();
        ProviderResponse response = completion.getResult().getResponse();
        effect
            .setSavedOutcome(completion.getResult().getOutcome())
            .setIsResolvedExternally(completion.hasAttribution())
            .setSavedStatusCode(response.getStatusCode())
            .setSavedBodyDigest(Resolutions.computeBodyDigest(response));
      }
      EffectSummary.Builder conflicted =
          effectsByStepIndex.get(event.getEffectConflicted().getStepIndex());
      if (event.hasEffectConflicted() && conflicted != null) {
        conflicted.setListedConflict(readListedConflict(conflicted.getStep()));
      }
    }
  }

  /** Returns the empty string if the effect is not listed as conflicted. */
  private String readListedConflict(StepId step) {
    byte[] value =
        store.get(
            Keyspace.INDEX, StateKeys.encodeConflictKey(step.getInstance(), step.getStepIndex()));
    return value == null ? "" : StoredValues.parseValue(EffectSummary.parser(), value).getReason();
  }

  /** Finds the effects that were contradicted after their task's expiry. */
  private void searchConflicts() {
    byte[] prefix = StateKeys.encodeConflictPrefix();
    store.scan(
        Keyspace.INDEX,
        prefix,
        StateKeys.computePrefixEnd(prefix),
        (key, value) -> {
          EffectSummary effect = StoredValues.parseValue(EffectSummary.parser(), value);
          if (missingKeysBySlot.remove(
              EffectKeys.getSlot(effect.getEffectKey()), effect.getEffectKey())) {
            effects.addEffects(effect.toBuilder().setListedConflict(effect.getReason()));
          }
          return !missingKeysBySlot.isEmpty();
        });
  }
}
