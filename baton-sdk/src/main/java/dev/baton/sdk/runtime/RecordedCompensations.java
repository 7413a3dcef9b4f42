package dev.baton.sdk.runtime;

import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.TaskState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The compensation steps of a history, by the name of the effect that they reverse. Their own names
 * do not identify them: {@code compensate:a#2} can belong to {@code a} or to {@code a#2}.
 */
final class RecordedCompensations {
  private final Map<String, List<Step>> attemptsByEffectName = new LinkedHashMap<>();
  private final Map<String, String> effectNamesByFirstAttemptName = new HashMap<>();

  /** The effects whose compensation was attempted, or has failed, since the latest retry. */
  private final Set<String> attemptedEffectNames = new HashSet<>();

  private final Set<String> skippedEffectNames = new HashSet<>();

  /** The task is in {@code compensation_failed}, and no skip is about to resume it. */
  private boolean awaitsRetry;

  private final List<String> versionStepNames = new ArrayList<>();

  /** The number of {@link #versionStepNames} that precede each effect's latest attempt. */
  private final Map<String, Integer> versionCountsByEffectName = new HashMap<>();

  private @Nullable String latestEffectName;

  /** Must be called in the order of the history, as {@link #addAttempt} is. */
  void addVersionStep(String stepName) {
    versionStepNames.add(stepName);
  }

  boolean isVersionBeforeLatestAttempt(String versionStepName, String effectName) {
    return versionStepNames
        .subList(0, versionCountsByEffectName.getOrDefault(effectName, 0))
        .contains(versionStepName);
  }

  /** Must be called in the order of the history. {@code stepNames} are those of its other steps. */
  void addAttempt(StepDefinition definition, Step step, Collection<String> stepNames) {
    latestEffectName =
        definition.getCompensatedStepName().isEmpty()
            ? inferEffectName(definition.getName(), stepNames)
            : definition.getCompensatedStepName();
    attemptsByEffectName.computeIfAbsent(latestEffectName, unused -> new ArrayList<>()).add(step);
    attemptedEffectNames.add(latestEffectName);
    versionCountsByEffectName.put(latestEffectName, versionStepNames.size());
  }

  /** A retry permits another attempt of each failed compensation, and a skip permits none. */
  void applyStateChange(StateChanged change) {
    if (awaitsRetry) {
      attemptedEffectNames.clear();
    }
    awaitsRetry = change.getState() == TaskState.TASK_STATE_COMPENSATION_FAILED;
    attemptedEffectNames.addAll(change.getUncompensatedStepNamesList());
  }

  void markSkipped(String effectName) {
    skippedEffectNames.add(effectName);
    awaitsRetry = false;
  }

  boolean isSkipped(String effectName) {
    return skippedEffectNames.contains(effectName);
  }

  /** Returns whether an operator has retried the task since the effect's latest attempt, if any. */
  boolean allowsAttempt(String effectName) {
    return !attemptedEffectNames.contains(effectName);
  }

  List<Step> getAttempts(String effectName) {
    return attemptsByEffectName.getOrDefault(effectName, List.of());
  }

  Set<String> getEffectNames() {
    return attemptsByEffectName.keySet();
  }

  List<Step> listAllAttempts() {
    return attemptsByEffectName.values().stream().flatMap(List::stream).toList();
  }

  /**
   * For a step without {@code compensated_step_name}. Its worker followed a failed attempt only
   * with a retry of the same compensation.
   */
  private String inferEffectName(String attemptName, Collection<String> stepNames) {
    if (latestEffectName != null) {
      List<Step> attempts = getAttempts(latestEffectName);
      if (!attempts.getLast().hasSucceeded()
          && attemptName.equals(
              StepRules.deriveCompensationName(latestEffectName, attempts.size() + 1))) {
        return latestEffectName;
      }
    }
    if (effectNamesByFirstAttemptName.isEmpty()) {
      for (String name : stepNames) {
        effectNamesByFirstAttemptName.put(StepRules.deriveCompensationName(name, 1), name);
      }
    }
    return effectNamesByFirstAttemptName.getOrDefault(attemptName, attemptName);
  }
}
