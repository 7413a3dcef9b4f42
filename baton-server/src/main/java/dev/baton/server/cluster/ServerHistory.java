package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.protocol.Hello;
import dev.baton.protocol.TaskType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** What one server remembers of another's statuses, or of its own. */
final class ServerHistory {
  /** Applies from the second failure on, and doubles with each further one. */
  private static final long FLAPPING_HOLD_DOWN_NANOS = SECONDS.toNanos(20);

  private static final int MAX_FAILURE_COUNT = 4;

  /** Counts from the return, and exceeds the longest hold-down. */
  private static final long FAILURE_RESET_NANOS = SECONDS.toNanos(90);

  /** Outlasts nearly every call. Until then the server's replicas fall behind. */
  private static final long MAX_CONGESTION_NANOS = SECONDS.toNanos(25);

  private final Map<Integer, Long> lastLedNanosByShard = new HashMap<>();
  private boolean canLead;
  private boolean hasLeaderLimit;
  private boolean isCongested;
  private long congestedAtNanos;
  private int failureCount;
  private int leaderCount;
  private long healthChangedAtNanos;
  private long changedAtNanos;
  private List<Hello> workers = List.of();
  private Set<TaskType> taskTypes = Set.of();

  ServerHistory(long nowNanos) {
    healthChangedAtNanos = nowNanos;
    changedAtNanos = nowNanos;
  }

  void recordState(ServerState server, long nowNanos) {
    if (server.canLead() != canLead) {
      // A slow link interrupts the statuses, and a server with a limit has its own backoff.
      if (canLead && !hasLeaderLimit) {
        boolean isFirstFailure = nowNanos - healthChangedAtNanos >= FAILURE_RESET_NANOS;
        failureCount = isFirstFailure ? 1 : Math.min(failureCount + 1, MAX_FAILURE_COUNT);
      }
      canLead = !canLead;
      healthChangedAtNanos = nowNanos;
      changedAtNanos = nowNanos;
    }
    // Congestion interrupts the statuses, so the last one holds.
    if (server.status().hasLoad()) {
      hasLeaderLimit = server.status().hasLeaderLimit();
      congestedAtNanos = isCongested ? congestedAtNanos : nowNanos;
      isCongested = server.status().getCongested();
    }
    if (server.getLeaderCount() != leaderCount) {
      leaderCount = server.getLeaderCount();
      changedAtNanos = nowNanos;
    }
    server
        .status()
        .getLeaderTermsMap()
        .keySet()
        .forEach(shard -> lastLedNanosByShard.put(shard, nowNanos));
    if (!server.status().getWorkersList().equals(workers)) {
      workers = server.status().getWorkersList();
      taskTypes =
          workers.stream()
              .flatMap(worker -> worker.getTaskTypesList().stream())
              .collect(Collectors.toSet());
    }
  }

  void clearFailures() {
    failureCount = 0;
  }

  boolean isCongested(long nowNanos) {
    return isCongested && nowNanos - congestedAtNanos < MAX_CONGESTION_NANOS;
  }

  /** Returns whether the server has failed repeatedly, and has not been up for long since. */
  boolean isFlapping(long nowNanos) {
    return failureCount > 1
        && nowNanos - healthChangedAtNanos < FLAPPING_HOLD_DOWN_NANOS << (failureCount - 2);
  }

  /** Returns whether the server's leader count or its ability to lead has changed. */
  boolean hasChangedSince(long sinceNanos) {
    return changedAtNanos - sinceNanos > 0;
  }

  boolean hasLedSince(int shard, long sinceNanos) {
    return lastLedNanosByShard.getOrDefault(shard, sinceNanos) - sinceNanos > 0;
  }

  /** Returns the task types for which the server has a worker. */
  Set<TaskType> getTaskTypes() {
    return taskTypes;
  }
}
