package dev.baton.gateway;

/** The result of a rule's condition, in three-valued logic. */
enum Match {
  NO,
  /** The condition refers to a part of the call or reply that is unavailable or unreadable. */
  UNDECIDABLE,
  YES;

  static Match of(boolean isMatch) {
    return isMatch ? YES : NO;
  }

  Match and(Match other) {
    return compareTo(other) <= 0 ? this : other;
  }
}
