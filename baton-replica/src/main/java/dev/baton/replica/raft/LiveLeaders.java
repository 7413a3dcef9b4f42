package dev.baton.replica.raft;

import java.time.Duration;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Tracks the recent terms of one shard whose leader's server has not been silent since. */
public final class LiveLeaders {
  private static final int MAX_TERM_COUNT = 64;

  /** A congested link makes a slow server silent until its queues have drained. */
  private static final Duration SLOW_SERVER_SILENCE_TOLERANCE = Duration.ofSeconds(5);

  private final NavigableMap<Long, String> leaderNamesByTerm = new ConcurrentSkipListMap<>();
  private final ExpiringNames slowServers;
  private final Predicate<String> isServerAlive;

  public LiveLeaders(Predicate<String> isServerAlive, LongSupplier clockMillis) {
    slowServers = new ExpiringNames(clockMillis);
    this.isServerAlive = isServerAlive;
  }

  public void recordLeader(long term, String leaderName) {
    leaderNamesByTerm.put(term, leaderName);
    leaderNamesByTerm.headMap(term - MAX_TERM_COUNT, true).clear();
  }

  /** Records that {@code leaderName} is being replaced because it is slow. */
  void recordSlowLeader(String leaderName) {
    slowServers.addName(leaderName, SLOW_SERVER_SILENCE_TOLERANCE);
  }

  /** Must be called more often than a server can restart. */
  public void removeSilentLeaders() {
    slowServers.removeExpiredNames(_ -> {});
    leaderNamesByTerm
        .values()
        .removeIf(name -> !isServerAlive.test(name) && !slowServers.containsName(name));
  }

  boolean hasLiveLeader(long term) {
    return leaderNamesByTerm.containsKey(term);
  }
}
