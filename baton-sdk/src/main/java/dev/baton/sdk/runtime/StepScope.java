package dev.baton.sdk.runtime;

import dev.baton.sdk.runtime.CompensationStack.Compensation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The name and the steps of one scope, those of its nested scopes included. */
final class StepScope {
  private static final String NAME_SEPARATOR = ".";

  private final @Nullable StepScope parent;
  private final String name;
  private final List<Step> effects = new ArrayList<>();
  private final List<Compensation> compensations = new ArrayList<>();

  StepScope(@Nullable StepScope parent, String name) {
    this.parent = parent;
    this.name = qualifyName(parent, name);
  }

  /** Returns the name in the task of what {@code scope}, or the task itself, calls {@code name}. */
  static String qualifyName(@Nullable StepScope scope, String name) {
    return scope == null ? name : scope.name + NAME_SEPARATOR + name;
  }

  @Nullable StepScope getParent() {
    return parent;
  }

  String getName() {
    return name;
  }

  void addEffect(Step effect) {
    for (StepScope scope = this; scope != null; scope = scope.parent) {
      scope.effects.add(effect);
    }
  }

  void addCompensation(Compensation compensation) {
    for (StepScope scope = this; scope != null; scope = scope.parent) {
      scope.compensations.add(compensation);
    }
  }

  /** Returns the steps whose outcomes decide which compensations run. */
  List<Step> listDecisiveSteps() {
    List<Step> steps = new ArrayList<>(effects.stream().filter(Step::isOutcomeRequired).toList());
    compensations.forEach(compensation -> steps.addAll(compensation.getSupersedingSteps()));
    return steps;
  }

  /** Returns the compensations in the order of their effects. */
  List<Compensation> getCompensations() {
    return compensations;
  }
}
