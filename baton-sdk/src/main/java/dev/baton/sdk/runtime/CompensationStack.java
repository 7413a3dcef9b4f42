package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.baton.sdk.StepRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The compensations of one execution. Replay registers them again, so they are not journaled. Most
 * never run, so a waiting task drops them with their replies, and is replayed if it needs them.
 */
final class CompensationStack {
  /**
   * @param effect an effect or a local step
   * @param requestSupplier builds the request that reverses it, or returns null if there is none
   * @param supersededNames the earlier steps that are not compensated if {@code effect} succeeds
   */
  record Compensation(
      Step effect, Supplier<@Nullable StepRequest> requestSupplier, List<String> supersededNames) {}

  private final List<Compensation> compensations = new ArrayList<>();
  private final StepNameSet registeredNames = new StepNameSet();
  private boolean needsReplay;

  void addCompensation(Compensation compensation) {
    compensation.effect().markCompensable();
    registeredNames.addName(compensation.effect().getName());
    compensations.add(compensation);
  }

  void checkRegistered(String stepName) {
    checkArgument(
        registeredNames.containsName(stepName),
        "No earlier step named \"%s\" has a compensation",
        stepName);
  }

  /** Does nothing if the entry was dropped for a wait, since a replay then repeats this call. */
  void replaceCompensation(String stepName, @Nullable StepRequest request) {
    checkRegistered(stepName);
    compensations.replaceAll(
        entry ->
            entry.effect().getName().equals(stepName)
                ? new Compensation(entry.effect(), () -> request, entry.supersededNames())
                : entry);
  }

  void dropCompletedEffects() {
    compensations.removeIf(
        compensation -> {
          boolean isCompleted = compensation.effect().isCompleted();
          if (isCompleted && compensation.effect().hasSucceeded()) {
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
    return compensations.isEmpty();
  }

  /** Returns the compensations in the order of their effects. */
  List<Compensation> listCompensations() {
    checkState(!needsReplay, "A dropped compensation would be skipped");
    return List.copyOf(compensations);
  }
}
