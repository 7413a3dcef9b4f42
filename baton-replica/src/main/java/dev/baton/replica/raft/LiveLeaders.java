package dev.baton.replica.raft;

import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/** Tracks the recent terms of one shard whose leader's server has not been silent since. */
public final class LiveLeaders {
  private static final int MAX_TERM_COUNT = 64;

  private final NavigableMap<Long, String> leaderNamesByTerm = new ConcurrentSkipListMap<>();
  private final Predicate<String> isServerAlive;

  public LiveLeaders(Predicate<String> isServerAlive) {
    this.isServerAlive = isServerAlive;
  }

  public void recordLeader(long term, String leaderName) {
    leaderNamesByTerm.put(term, leaderName);
    leaderNamesByTerm.headMap(term - MAX_TERM_COUNT, true).clear();
  }

  /** Must be called more often than a server can restart. */
  public void removeSilentLeaders() {
    leaderNamesByTerm.values().removeIf(isServerAlive.negate());
  }

  boolean hasLiveLeader(long term) {
    return leaderNamesByTerm.containsKey(term);
  }
}
