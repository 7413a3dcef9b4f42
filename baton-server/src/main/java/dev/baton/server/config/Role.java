package dev.baton.server.config;

/** What the holder of a token may do. */
public enum Role {
  /** Starts, signals, cancels and reads tasks. */
  CLIENT,
  /** Opens worker sessions. */
  WORKER,
  /** Reports the outcomes of one provider's effects. */
  WEBHOOK,
<<<<<<< HEAD
  /** Reads /metrics, and no payload. */
  METRICS,
||||||| 866e7f8
=======
  /** Reads {@code /metrics}, which holds no payload. */
  METRICS,
  /** Reads what a viewer does, except payloads and free text. */
  OBSERVER,
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  /** Reads everything and changes nothing. */
  VIEWER,
  /** Everything except worker sessions. */
  OPERATOR
}
