package dev.baton.replica.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.port.MonotonicClock;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Selects the shards of one server that process their backlog of log entries now. With equal shares
 * all would finish at the end, and their leaders would send at the rate of all shards together. See
 * journal/log-catch-up.md.
 */
public final class BacklogScheduler {
  /** A shard that lacks less needs no admission. It exceeds what a leader has in flight. */
  public static final long MIN_BACKLOG_BYTES = 8 << 20;

  // Removes a shard whose leader or replica has stopped.
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /**
   * A shard with a backlog.
   *
   * @param isPreferredLeader whether this server takes over the shard once it has caught up
   */
  public record Candidate(int shard, Executor shardExecutor, boolean isPreferredLeader) {}

  private final int maxCountPerExecutor;
  private final MonotonicClock clock;
  // In order of the first request.
  private final Map<Candidate, Long> lastRequestNanos = new LinkedHashMap<>();
  private long activeUntilNanos;

  /** The limit is for each shard executor, so it grows with the processor count. */
  public BacklogScheduler(int maxCountPerExecutor, MonotonicClock clock) {
    this.maxCountPerExecutor = maxCountPerExecutor;
    this.clock = clock;
    activeUntilNanos = clock.getNanos();
  }

  /** Records a request for {@code candidate}, and returns whether it is admitted. */
  public synchronized boolean requestAdmission(Candidate candidate) {
    long nowNanos = clock.getNanos();
    activeUntilNanos = nowNanos + IDLE_TIMEOUT_NANOS;
    lastRequestNanos.put(candidate, nowNanos);
    lastRequestNanos.values().removeIf(nanos -> nowNanos - nanos > IDLE_TIMEOUT_NANOS);
    return lastRequestNanos.keySet().stream()
        .filter(other -> other.shardExecutor().equals(candidate.shardExecutor()))
        .sorted(Comparator.comparing(Candidate::isPreferredLeader).reversed())
        .limit(maxCountPerExecutor)
        .anyMatch(candidate::equals);
  }

  /** Returns whether a shard has requested admission recently, even if it has finished since. */
  public synchronized boolean isActive() {
    return clock.getNanos() - activeUntilNanos < 0;
  }

  public synchronized void removeCandidate(Candidate candidate) {
    lastRequestNanos.remove(candidate);
  }
}
