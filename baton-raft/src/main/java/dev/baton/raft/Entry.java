package dev.baton.raft;

/** A log entry. The first entry of each term repeats the configuration, and serves as its no-op. */
public record Entry(long term, long index, Payload payload) {
  // Makes each limit in bytes a limit on the entry count too.
  private static final int OVERHEAD_BYTES = 64;

  public LogPosition getPosition() {
    return new LogPosition(term, index);
  }

  /** Returns the size that counts toward the limits of {@link RaftOptions}. */
  public long getSizeBytes() {
    return (long) OVERHEAD_BYTES + payload.getSizeBytes();
  }
}
