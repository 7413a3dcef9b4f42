package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.sdk.EffectRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The compensations of one execution. Replay registers them again, so they are not journaled. Most
 * never run, so a waiting task drops them with their replies, and is replayed if it needs them.
 */
final class CompensationStack {
  /** {@code requestSupplier} returns null if there is nothing to reverse. */
  record Compensation(Step effect, Supplier<@Nullable EffectRequest<?>> requestSupplier) {}

  private final List<Compensation> compensations = new ArrayList<>();
  private boolean needsReplay;

  void addCompensation(Step effect, Supplier<@Nullable EffectRequest<?>> requestSupplier) {
    effect.markCompensable();
    compensations.add(new Compensation(effect, requestSupplier));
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
