package dev.baton.transport;

/** A class of traffic with its own connections, so that it does not queue behind another class. */
public enum Lane {
  /** Small, urgent messages: votes, heartbeats, ReadIndex and node status. */
  CONTROL,
  /** Log entries. */
  REPLICATION,
  /** Forwarded commands and queries. */
  FORWARDING,
  /** Snapshots. */
  BULK
}
