package dev.baton.core.port;

/** How unknown outcomes are settled at a provider with deduplication and status queries. */
public enum ReconciliationStrategy {
  /** Query while the budget lasts, and resend the rest. */
  AUTO,
  /** Resend only after a status query has not found the key. */
  QUERY,
  /** Resend without querying. */
  RESEND
}
