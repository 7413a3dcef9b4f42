package dev.baton.simulation.raft;

import dev.baton.raft.Payload;

/** An opaque payload. It is compared by identity, so a copy fails the checks. */
final class Command implements Payload {
  final long proposedAtMillis;
  private final int sizeBytes;

  Command(int sizeBytes, long proposedAtMillis) {
    this.sizeBytes = sizeBytes;
    this.proposedAtMillis = proposedAtMillis;
  }

  @Override
  public int getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public String toString() {
    return "Command@" + proposedAtMillis;
  }
}
