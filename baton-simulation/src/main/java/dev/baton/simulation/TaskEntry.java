package dev.baton.simulation;

import dev.baton.protocol.LogEntry;
import dev.baton.raft.Payload;

/** A shard's entry in the Raft log. Two proposals are never equal. */
final class TaskEntry implements Payload {
  final LogEntry entry;

  TaskEntry(LogEntry entry) {
    this.entry = entry;
  }

  @Override
  public int getSizeBytes() {
    return entry.getSerializedSize();
  }

  @Override
  public String toString() {
    return "TaskEntry@" + entry.getTimeMillis();
  }
}
