package dev.baton.harness.fault;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/**
 * A fault that has been injected.
 *
 * @param hasTakenEffect asked just before the heal, or at the end of the load
 */
public record ActiveFault(BooleanSupplier hasTakenEffect, HealAction healAction) {
  /** Ends a fault. */
  public interface HealAction {
    void healFault() throws IOException, InterruptedException;
  }

  /** For a fault whose injection throws unless it takes effect. */
  ActiveFault(HealAction healAction) {
    this(() -> true, healAction);
  }
}
