package dev.baton.sdk.runtime;

import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepRules;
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

  /** The effects whose latest attempt precedes no {@code compensation_failed} state. */
  private final Set<String> unreportedEffectNames = new HashSet<>();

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
    unreportedEffectNames.add(latestEffectName);
    versionCountsByEffectName.put(latestEffectName, versionStepNames.size());
  }

  /** Called for a {@code compensation_failed} state, which only an operator's retry can follow. */
  void markFailuresReported() {
    unreportedEffectNames.clear();
  }

  /** Returns whether an operator has retried the task since the effect's latest attempt, if any. */
  boolean allowsAttempt(String effectName) {
    return !unreportedEffectNames.contains(effectName);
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
