package dev.baton.sdk.failover;

/**
 * What the end of one attempt says about its request. Of several attempts, the kind with the
 * highest precedence describes the request, so that a refusal never hides a possible success.
 */
public enum ReplyKind {
  SUCCESS(3),
  /** An error that a repetition would not change. */
  REJECTION(2),
  /** This attempt may have been saved, or may still be. */
  UNKNOWN(1),
  /** This attempt saved nothing, for lack of a quorum. */
  NO_QUORUM(0),
  /** This attempt saved nothing, for lack of capacity. */
  OVERLOADED(0);

  private final int precedence;

  ReplyKind(int precedence) {
    this.precedence = precedence;
  }

  public boolean isDefinite() {
    return this == SUCCESS || this == REJECTION;
  }

  boolean takesPrecedenceOver(ReplyKind other) {
    return precedence > other.precedence;
  }
}
