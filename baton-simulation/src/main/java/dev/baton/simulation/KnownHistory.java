package dev.baton.simulation;

import dev.baton.protocol.Checkpoint;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Messages;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskUpdate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an execution knows of its task. Where the SDK would adopt the execution, the model worker
 * loads the task instead and compares the two.
 */
final class KnownHistory {
  private final ExecutionId id;
  private final Map<Integer, StepResult> results = new HashMap<>();
  private final Set<Integer> committedIndexes = new HashSet<>();
  private final List<String> stepNames = new ArrayList<>();
  private long historyId;
  private boolean hasSentUpdate;

  KnownHistory(TaskNotification notification) {
    id = notification.getExecution();
    historyId = notification.getCheckpoint().getHistoryId();
  }

  void recordNotification(TaskNotification notification) {
    switch (notification.getKindCase()) {
      case COMPLETED -> recordCompletion(notification.getCompleted());
      case SPECULATIVE ->
          results.putIfAbsent(
              notification.getSpeculative().getStepIndex(),
              notification.getSpeculative().getResult());
      case CONFIRMED_STEP_INDEX -> committedIndexes.add(notification.getConfirmedStepIndex());
      default -> {}
    }
  }

  void recordLoad(long loadedHistoryId, List<HistoryEvent> events) {
    historyId = loadedHistoryId;
    if (stepNames.isEmpty()) {
      stepNames.addAll(listStepNames(events));
    }
    listCompletions(events).forEach(this::recordCompletion);
  }

  void recordUpdate(TaskUpdate update) {
    hasSentUpdate = true;
    update.getStepsList().forEach(step -> stepNames.add(step.getName()));
  }

  /**
   * Returns a copy, because a superseded model execution goes on running. Null if it has changed.
   */
  @Nullable KnownHistory tryAdopt(TaskNotification notification) {
    if (!canAdopt(notification)) {
      return null;
    }
    var copy = new KnownHistory(notification);
    copy.results.putAll(results);
    copy.stepNames.addAll(stepNames);
    return copy;
  }

  private boolean canAdopt(TaskNotification notification) {
    Checkpoint checkpoint = notification.getCheckpoint();
    return hasSentUpdate
        && committedIndexes.equals(results.keySet())
        && notification.getExecution().getInstance() == id.getInstance()
        && notification.getExecution().getGeneration() == id.getGeneration()
        && checkpoint.getHistoryId() == historyId
        && checkpoint.getUpdateStamp() == Messages.computeUpdateStamp(id)
        && checkpoint.getStepCount() == stepNames.size()
        && checkpoint.getCompletedCount() == results.size();
  }

  /** {@code events} may have further results, which the worker is notified of. */
  void checkAdoption(List<HistoryEvent> events) {
    Map<Integer, StepResult> savedResults = new HashMap<>();
    listCompletions(events).stream()
        .limit(results.size())
        .forEach(completion -> savedResults.put(completion.getStepIndex(), completion.getResult()));
    Invariant.SAFE_ADOPTION.check(
        savedResults.equals(results) && listStepNames(events).equals(stepNames),
        "execution=%s has steps=%s and results=%s, but the history is %s",
        id,
        stepNames,
        results,
        events);
  }

  private void recordCompletion(StepCompleted completion) {
    results.putIfAbsent(completion.getStepIndex(), completion.getResult());
    committedIndexes.add(completion.getStepIndex());
  }

  private static List<String> listStepNames(List<HistoryEvent> events) {
    return events.stream()
        .filter(HistoryEvent::hasStepScheduled)
        .map(event -> event.getStepScheduled().getDefinition().getName())
        .toList();
  }

  private static List<StepCompleted> listCompletions(List<HistoryEvent> events) {
    return events.stream()
        .filter(HistoryEvent::hasStepCompleted)
        .map(HistoryEvent::getStepCompleted)
        .toList();
  }
}
