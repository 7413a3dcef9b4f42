package dev.baton.testkit;

import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.SignalReceived;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the signals of a history that no wait holds. */
final class UnconsumedSignals {
  private UnconsumedSignals() {}

  static List<SignalReceived> listSignals(List<HistoryEvent> events) {
    Map<Integer, Integer> sequencesByStepIndex = new HashMap<>();
    for (HistoryEvent event : events) {
      if (event.hasStepCompleted()) {
        sequencesByStepIndex.put(
            event.getStepCompleted().getStepIndex(),
            event.getStepCompleted().getResult().getSignalSequence());
      } else if (event.hasWaitWithdrawn()) {
        sequencesByStepIndex.remove(event.getWaitWithdrawn().getStepIndex());
      }
    }
    return events.stream()
        .filter(HistoryEvent::hasSignalReceived)
        .filter(event -> !sequencesByStepIndex.containsValue(event.getSequence()))
        .map(HistoryEvent::getSignalReceived)
        .toList();
  }
}
