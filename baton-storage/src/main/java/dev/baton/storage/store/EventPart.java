package dev.baton.storage.store;

/** What a scan of histories reads of each event. */
enum EventPart {
  /** The values are arbitrary, and no history file is read. */
  NONE,
  /** See {@link dev.baton.core.state.EventPayload}. */
  OUTLINE,
  ALL
}
