package dev.baton.server.config;

/** What the holder of a token may do. */
public enum Role {
  /** Starts, signals, cancels and reads tasks. */
  CLIENT,
  /** Opens worker sessions. */
  WORKER,
  /** Reports the outcomes of one provider's effects. */
  WEBHOOK,
  /** Reads /metrics, and no payload. */
  METRICS,
  /** Reads what a viewer does, except payloads and free text. */
  OBSERVER,
  /** Reads everything and changes nothing. */
  VIEWER,
  /** Takes backups, which hold every payload. */
  BACKUP,
  /** Everything except worker sessions. */
  OPERATOR
}
