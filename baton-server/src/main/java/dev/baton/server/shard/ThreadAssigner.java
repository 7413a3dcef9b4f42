package dev.baton.server.shard;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Selects the thread of each local replica. Shards with the same preferred leader are led and taken
 * over together, so each such set is spread over all threads. Methods are thread-safe.
 */
final class ThreadAssigner {
  private record Assignment(int threadIndex, String leaderName) {}

  private final Map<Integer, Assignment> assignmentsByShard = new HashMap<>();
  private final int threadCount;

  ThreadAssigner(int threadCount) {
    this.threadCount = threadCount;
  }

  /** Returns the index of the thread. */
  synchronized int assignShard(int shard, String preferredLeaderName) {
    Assignment assignment =
        IntStream.range(0, threadCount)
            .mapToObj(threadIndex -> new Assignment(threadIndex, preferredLeaderName))
            .min(
                Comparator.comparingInt(this::countEqualAssignments)
                    .thenComparingLong(this::countShardsOfThread))
            .orElseThrow();
    assignmentsByShard.put(shard, assignment);
    return assignment.threadIndex();
  }

  synchronized void removeShard(int shard) {
    assignmentsByShard.remove(shard);
  }

  private int countEqualAssignments(Assignment candidate) {
    return Collections.frequency(assignmentsByShard.values(), candidate);
  }

  private long countShardsOfThread(Assignment candidate) {
    return assignmentsByShard.values().stream()
        .filter(assignment -> assignment.threadIndex() == candidate.threadIndex())
        .count();
  }
}
