package dev.baton.core.query;

import static dev.baton.protocol.ResultCode.RESULT_CODE_EFFECT_NOT_FOUND;

import com.google.common.collect.Iterables;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.HistoryReader;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.Task;
import dev.baton.protocol.EffectKeys;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepScheduled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Finds an effect among the tasks in its key's slot, of which there is rarely a second. */
final class EffectSearch {
  /** The part of a task's history that existed when the search began. */
  private record Candidate(StepId firstStep, int eventCount) {
    Candidate(Task task) {
      this(task.buildStepId(0), task.getProgress().getEventCount());
    }
  }

  private EffectSearch() {}

  /** An open effect is found on the heap. Only a completed one requires the task's history. */
  static Supplier<QueryResult> prepareSearch(ShardState state, String effectKey) {
    if (!EffectKeys.isWellFormed(effectKey)) {
      return () -> rejectUnknownEffect(effectKey);
    }
    byte[] fromKey = StateKeys.encodeSlotPrefix(EffectKeys.getSlot(effectKey));
    byte[] toKey = StateKeys.computePrefixEnd(fromKey);
    List<Candidate> candidates = new ArrayList<>();
    for (Task task : state.getTasks().getLiveTasks().subMap(fromKey, toKey).values()) {
      for (OpenStep step : task.getOpenSteps()) {
        if (step.getRecord().getEffectKey().equals(effectKey)) {
          return QueryPlanner.startResult().setEffect(step.buildSummary())::build;
        }
      }
      candidates.add(new Candidate(task));
    }
    return () -> {
      state
          .getStore()
          .scan(
              Keyspace.INDEX,
              fromKey,
              toKey,
              (key, value) -> candidates.add(new Candidate(Task.parseArchivedTask(value))));
      return searchHistories(state.getHistories(), candidates, effectKey);
    };
  }

  private static QueryResult searchHistories(
      HistoryReader histories, List<Candidate> candidates, String effectKey) {
    // An expired task has no events, and the first event is no step.
    for (Candidate task : Iterables.filter(candidates, candidate -> candidate.eventCount() > 1)) {
      for (HistoryEvent event :
          histories.readEvents(task.firstStep().getInstance(), 1, task.eventCount())) {
        StepScheduled step = event.getStepScheduled();
        if (step.getEffectKey().equals(effectKey)) {
          var effect =
              EffectSummary.newBuilder()
                  .setStep(task.firstStep().toBuilder().setStepIndex(step.getStepIndex()))
                  .setProvider(step.getDefinition().getRequest().getProvider());
          return QueryPlanner.startResult().setEffect(effect).build();
        }
      }
    }
    return rejectUnknownEffect(effectKey);
  }

  private static QueryResult rejectUnknownEffect(String effectKey) {
    return QueryPlanner.buildFailure(
        RESULT_CODE_EFFECT_NOT_FOUND, "There is no effect with effect_key=" + effectKey + ".");
  }
}
