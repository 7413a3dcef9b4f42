package dev.baton.server.shard;

import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Selects the thread of each local replica. Shards with the same preferred leader are led together,
 * and those that also have the same successor are taken over together, so each such set is spread
 * over all threads. Methods are thread-safe.
 */
final class ThreadAssigner {
  private record Assignment(int threadIndex, List<String> voterNames) {}

  private final Map<Integer, Assignment> assignmentsByShard = new HashMap<>();
  private final int threadCount;

  ThreadAssigner(int threadCount) {
    this.threadCount = threadCount;
  }

  /** Returns the index of the thread. {@code voterNames} are in the order of preferred leaders. */
  synchronized int assignShard(int shard, List<String> voterNames) {
    int threadIndex =
        IntStream.range(0, threadCount)
            .boxed()
            .min(
                Comparator.comparingLong((Integer index) -> countShards(index, voterNames, 1))
                    .thenComparingLong(index -> countShards(index, voterNames, 2))
                    .thenComparingLong(index -> countShards(index, voterNames, 0)))
            .orElseThrow();
    assignmentsByShard.put(shard, new Assignment(threadIndex, voterNames));
    return threadIndex;
  }

  synchronized void removeShard(int shard) {
    assignmentsByShard.remove(shard);
  }

  /** Counts the thread's shards whose first {@code prefixLength} voters equal those given. */
  private long countShards(int threadIndex, List<String> voterNames, int prefixLength) {
    return assignmentsByShard.values().stream()
        .filter(assignment -> assignment.threadIndex() == threadIndex)
        .filter(
            assignment ->
                Iterables.elementsEqual(
                    Iterables.limit(assignment.voterNames(), prefixLength),
                    Iterables.limit(voterNames, prefixLength)))
        .count();
  }
}
