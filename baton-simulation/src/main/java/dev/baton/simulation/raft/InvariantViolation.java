package dev.baton.simulation.raft;

/** A failed check of the simulation. Its message starts with the name of the invariant. */
public final class InvariantViolation extends AssertionError {
  private static final long serialVersionUID = 1;

  InvariantViolation(String invariantName, String details) {
    super(invariantName + ": " + details);
  }
}
