package dev.baton.simulation;

import dev.baton.protocol.LogEntry;
import dev.baton.raft.Payload;

/** A shard's entry in the Raft log. Two proposals are never equal. */
final class TaskEntry implements Payload {
  final LogEntry entry;

  /** On the scheduler's clock, which is real time. */
  final long proposedAtMillis;

  TaskEntry(LogEntry entry, long proposedAtMillis) {
    this.entry = entry;
    this.proposedAtMillis = proposedAtMillis;
  }

  @Override
  public int getSizeBytes() {
    return entry.getSerializedSize();
  }

  @Override
  public String toString() {
    return "TaskEntry@" + proposedAtMillis;
  }
}
