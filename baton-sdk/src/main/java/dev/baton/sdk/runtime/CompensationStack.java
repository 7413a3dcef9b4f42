package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.baton.sdk.StepRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The compensations of one execution. Replay registers them again, so they are not journaled. Most
 * never run, so a waiting task drops them with their replies, and is replayed if it needs them.
 * Those of a scope are kept, because a replay for each scope would take quadratic time.
 */
final class CompensationStack {
  /** How to reverse an effect or a local step. */
  static final class Compensation {
    private final int position;
    private final Step effect;
    private Supplier<@Nullable StepRequest> requestSupplier;
    private List<Step> supersedingSteps = List.of();

    private Compensation(
        int position, Step effect, Supplier<@Nullable StepRequest> requestSupplier) {
      this.position = position;
      this.effect = effect;
      this.requestSupplier = requestSupplier;
    }

    Step getEffect() {
      return effect;
    }

    /** Returns null if there is nothing to reverse. */
    @Nullable StepRequest buildRequest() {
      return requestSupplier.get();
    }

    /** Returns the later effects whose success makes this compensation unnecessary. */
    List<Step> getSupersedingSteps() {
      return supersedingSteps;
    }
  }

  private final List<Compensation> unscopedCompensations = new ArrayList<>();
  private Map<String, Compensation> scopedCompensationsByName = Map.of();
  private final StepNameSet registeredNames = new StepNameSet();
  private int registeredCount;
  private boolean needsReplay;

  /**
   * @param supersededNames the earlier steps that are not compensated if {@code effect} succeeds
   */
  void addCompensation(
      Step effect,
      Supplier<@Nullable StepRequest> requestSupplier,
      List<String> supersededNames,
      @Nullable StepScope scope) {
    for (String name : supersededNames) {
      Compensation superseded = findCompensation(name);
      if (superseded != null) {
        superseded.supersedingSteps =
            Stream.concat(superseded.supersedingSteps.stream(), Stream.of(effect)).toList();
      }
    }
    effect.markCompensable();
    registeredNames.addName(effect.getName());
    var compensation = new Compensation(registeredCount++, effect, requestSupplier);
    if (scope == null) {
      unscopedCompensations.add(compensation);
      return;
    }
    if (scopedCompensationsByName.isEmpty()) {
      scopedCompensationsByName = new HashMap<>();
    }
    scopedCompensationsByName.put(effect.getName(), compensation);
    scope.addCompensation(compensation);
  }

  /** Returns the full name of the step in {@code scope} or in the nearest enclosing one. */
  String resolveStepName(@Nullable StepScope scope, String stepName) {
    for (StepScope current = scope; current != null; current = current.getParent()) {
      String name = StepScope.qualifyName(current, stepName);
      if (registeredNames.containsName(name)) {
        return name;
      }
    }
    checkArgument(
        registeredNames.containsName(stepName),
        "No earlier step named \"%s\" has a compensation",
        stepName);
    return stepName;
  }

  void replaceCompensation(String stepName, @Nullable StepRequest request) {
    Compensation compensation = findCompensation(stepName);
    if (compensation != null) {
      compensation.requestSupplier = () -> request;
    }
  }

  void dropCompletedEffects() {
    unscopedCompensations.removeIf(
        compensation -> {
          boolean isCompleted = compensation.effect.isCompleted();
          if (isCompleted && compensation.effect.hasApplied()) {
            needsReplay = true;
          }
          return isCompleted;
        });
  }

  /** Returns true if the compensation of a successful effect was dropped. */
  boolean needsReplay() {
    return needsReplay;
  }

  boolean isEmpty() {
    return unscopedCompensations.isEmpty() && scopedCompensationsByName.isEmpty();
  }

  /** Returns the compensations in the order of their effects. */
  List<Compensation> listCompensations() {
    checkState(!needsReplay, "A dropped compensation would be skipped");
    return Stream.concat(
            unscopedCompensations.stream(), scopedCompensationsByName.values().stream())
        .sorted(Comparator.comparingInt(compensation -> compensation.position))
        .toList();
  }

  /** Returns null if it was dropped for a wait. A replay then repeats the caller's change. */
  private @Nullable Compensation findCompensation(String stepName) {
    for (Compensation compensation : unscopedCompensations.reversed()) {
      if (compensation.effect.getName().equals(stepName)) {
        return compensation;
      }
    }
    return scopedCompensationsByName.get(stepName);
  }
}
