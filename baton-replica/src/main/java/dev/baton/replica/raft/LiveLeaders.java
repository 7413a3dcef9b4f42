package dev.baton.replica.raft;

import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/** Tracks the recent terms of one shard and whether their leaders' servers answer. */
public final class LiveLeaders {
  private static final int MAX_TERM_COUNT = 64;

  private enum Liveness {
    NEVER_SILENT,
    SILENT,
    ANSWERING_AGAIN
  }

  private record Leader(String name, Liveness liveness) {}

  private final NavigableMap<Long, Leader> leadersByTerm = new ConcurrentSkipListMap<>();
  private final Predicate<String> isServerAlive;

  public LiveLeaders(Predicate<String> isServerAlive) {
    this.isServerAlive = isServerAlive;
  }

  public void recordLeader(long term, String leaderName) {
    leadersByTerm.put(term, new Leader(leaderName, Liveness.NEVER_SILENT));
    leadersByTerm.headMap(term - MAX_TERM_COUNT, true).clear();
  }

  /** Must be called more often than a server can restart. */
  public void updateLiveness() {
    leadersByTerm.forEach(
        (term, leader) -> {
          boolean isAlive = isServerAlive.test(leader.name());
          if (isAlive == (leader.liveness() == Liveness.SILENT)) {
            leadersByTerm.put(
                term,
                new Leader(leader.name(), isAlive ? Liveness.ANSWERING_AGAIN : Liveness.SILENT));
          }
        });
  }

  boolean hasLiveLeader(long term) {
    Leader leader = leadersByTerm.get(term);
    return leader != null && leader.liveness() == Liveness.NEVER_SILENT;
  }

  boolean hasAnsweringLeader(long term) {
    Leader leader = leadersByTerm.get(term);
    return leader != null && leader.liveness() != Liveness.SILENT;
  }
}
