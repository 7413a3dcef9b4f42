package dev.baton.core.leader;

/**
 * A measure of overload, for {@link StartAdmission}.
 *
 * @param value in the unit of {@code signal}
 */
record Load(Signal signal, long value) {
  /** Each has the value at which no start is admitted. */
  enum Signal {
    /** The commit latency in excess of its minimum. It includes the queue of the shard's thread. */
    COMMIT_DELAY("commits are delayed by %d ms", 500),
    /** The limit is longer than the backlog of an ordinary takeover. */
    WORKER_DELAY("the workers delay tasks of this type by %d ms", 3_000);

    private final String causeFormat;
    private final long limit;

    Signal(String causeFormat, long limit) {
      this.causeFormat = causeFormat;
      this.limit = limit;
    }
  }

  /** Returns the load that is closer to its limit. */
  static Load selectHigher(Load first, Load second) {
    return first.getRatio() >= second.getRatio() ? first : second;
  }

  double getRatio() {
    return (double) value / signal.limit;
  }

  String describeCause() {
    return signal.causeFormat.formatted(value);
  }
}
