package dev.baton.protocol;

import java.util.BitSet;
import java.util.List;

/** Finds the steps of a history that a reset has removed from replay. */
public final class DiscardedSteps {
  private DiscardedSteps() {}

  public static BitSet findStepIndexes(List<HistoryEvent> events) {
    var indexes = new BitSet();
    for (HistoryEvent event : events) {
      if (event.hasStepsDiscarded()) {
        StepsDiscarded steps = event.getStepsDiscarded();
        indexes.set(steps.getFirstStepIndex(), steps.getEndStepIndex());
      }
    }
    return indexes;
  }
}
