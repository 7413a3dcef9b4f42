package dev.baton.core.port;

/** An independently ordered part of a {@link StateStore}. */
public enum Keyspace {
  /** Small, frequently overwritten records of live tasks. Read only by one scan at load. */
  LIVE,
  /** Small records that apply reads by key, mostly without a match: finished tasks and signals. */
  INDEX,
  /**
   * History events with their payloads, written once and never read by apply. A key is the task's
   * 8-byte instance number, which increases over time, and the event's 4-byte sequence number.
   */
  HISTORY
}
