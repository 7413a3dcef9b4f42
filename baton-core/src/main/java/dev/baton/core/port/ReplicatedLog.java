package dev.baton.core.port;

import dev.baton.protocol.LogEntry;

/** The leader's end of a shard's Raft log. */
@FunctionalInterface
public interface ReplicatedLog {
  /**
   * Appends {@code entry} if this replica leads in {@code term}, without blocking. Either the entry
   * is later applied, in proposal order, or the leadership of {@code term} ends.
   */
  void propose(long term, LogEntry entry);
}
