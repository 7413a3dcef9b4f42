package dev.baton.harness.load;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tasks whose final status has not been read, by task index and by popularity rank. */
final class LiveTasks {
  private static final int MAX_SAMPLE_SIZE = 10_000;
  private static final int NO_RANK = -1;

  private final List<LiveTask> tasksByRank = new ArrayList<>();
  private final Int2IntOpenHashMap ranksByTaskIndex = new Int2IntOpenHashMap();

  /** Tasks whose start got 429. They have no rank until they are restored. */
  private final Int2ObjectOpenHashMap<LiveTask> refusedTasksByIndex = new Int2ObjectOpenHashMap<>();

  int getCount() {
    return tasksByRank.size();
  }

  Stream<LiveTask> stream() {
    return tasksByRank.stream();
  }

  /** Restores a refused task, which an earlier attempt of its start may have saved. */
  @Nullable LiveTask findTask(int taskIndex) {
    int rank = ranksByTaskIndex.getOrDefault(taskIndex, NO_RANK);
    if (rank != NO_RANK) {
      return tasksByRank.get(rank);
    }
    LiveTask refusedTask = refusedTasksByIndex.remove(taskIndex);
    if (refusedTask != null) {
      add(refusedTask);
    }
    return refusedTask;
  }

  void markRefused(LiveTask task) {
    remove(task);
    refusedTasksByIndex.put(task.taskIndex, task);
  }

  void restoreRefusedTasks() {
    refusedTasksByIndex.values().forEach(this::add);
    refusedTasksByIndex.clear();
  }

  LiveTask drawUniformly(RandomGenerator random) {
    return tasksByRank.get(random.nextInt(getCount()));
  }

  boolean contains(LiveTask task) {
    return ranksByTaskIndex.containsKey(task.taskIndex);
  }

  void add(LiveTask task) {
    ranksByTaskIndex.put(task.taskIndex, tasksByRank.size());
    tasksByRank.add(task);
  }

  /** The newest task inherits the rank, so every other task stays as popular as it was. */
  void remove(LiveTask task) {
    int rank = ranksByTaskIndex.remove(task.taskIndex);
    LiveTask lastTask = tasksByRank.removeLast();
    if (rank < tasksByRank.size()) {
      tasksByRank.set(rank, lastTask);
      ranksByTaskIndex.put(lastTask.taskIndex, rank);
    }
  }

  /** Draws rank k with a probability proportional to 1/k, by rejection from a log-uniform draw. */
  LiveTask drawByZipf(RandomGenerator random) {
    while (true) {
      int rank = (int) Math.pow(getCount() + 1, random.nextDouble());
      if (rank <= getCount() && random.nextDouble() * rank * Math.log1p(1.0 / rank) < Math.log(2)) {
        return tasksByRank.get(rank - 1);
      }
    }
  }

  /** Counts in a sample, so that millions of tasks do not delay the generator. */
  int estimateCount(Predicate<LiveTask> predicate) {
    int stride = Math.max(1, getCount() / MAX_SAMPLE_SIZE);
    int count = 0;
    for (int rank = 0; rank < getCount(); rank += stride) {
      count += predicate.test(tasksByRank.get(rank)) ? stride : 0;
    }
    return count;
  }
}
