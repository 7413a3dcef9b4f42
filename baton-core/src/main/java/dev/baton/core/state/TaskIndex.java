package dev.baton.core.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The live tasks by ID: a hash table with linear probing. Unlike a {@code HashMap} it has no node
 * between the table and a task, and it can overlap the cache misses of many lookups.
 */
final class TaskIndex {
  private static final int INITIAL_CAPACITY = 16;

  /** Bounds the probes for IDs that a client has chosen to collide. */
  private static final int MAX_PROBE_COUNT = 16;

  private final Map<String, Task> overflowTasks = new HashMap<>();

  /** Never 0 for an occupied slot. */
  private int[] hashes = new int[INITIAL_CAPACITY];

  private @Nullable Task[] tasks = new Task[INITIAL_CAPACITY];
  private int taskCount;

  int getTaskCount() {
    return taskCount;
  }

  @Nullable Task findTask(String taskId) {
    int slot = findSlot(taskId);
    return slot >= 0 ? tasks[slot] : overflowTasks.get(taskId);
  }

  @Nullable Task findTaskInSlot(int slot) {
    return tasks[getSlot(slot, 0)];
  }

  /** The ID must be absent. */
  void addTask(Task task) {
    if (++taskCount > tasks.length / 2) {
      growTable();
    }
    insertTask(computeHash(task.getId()), task);
  }

  /** The task must be present. */
  void removeTask(Task task) {
    taskCount--;
    int slot = findSlot(task.getId());
    if (slot >= 0) {
      hashes[slot] = 0;
      tasks[slot] = null;
    } else {
      overflowTasks.remove(task.getId());
    }
  }

  /**
   * Loads into the processor's cache what commands read of these tasks. The loads of each loop are
   * independent, so they overlap. Returns a meaningless number, which the caller must store for the
   * compiler to keep them.
   */
  int prefetchTasks(List<String> taskIds) {
    int[] idHashes = new int[taskIds.size()];
    Arrays.setAll(idHashes, index -> computeHash(taskIds.get(index)));
    int sum = 0;
    for (int hash : idHashes) {
      sum += hashes[getSlot(hash, 0)] + (tasks[getSlot(hash, 0)] == null ? 0 : 1);
    }
    List<Task> matches = new ArrayList<>(idHashes.length);
    for (int hash : idHashes) {
      int probe = findProbe(hash, hash, 0);
      if (probe < MAX_PROBE_COUNT) {
        matches.add(requireNonNull(tasks[getSlot(hash, probe)]));
      }
    }
    for (Task task : matches) {
      sum += (int) task.getInstance() + (task.latestStep == null ? 0 : 1);
    }
    for (Task task : matches) {
      sum += task.progress.getEventCount() + task.getId().length();
      sum +=
          task.latestStep == null
              ? 0
              : task.latestStep.record.getKindValue() + task.latestStep.record.getStateValue();
    }
    return sum;
  }

  private int findSlot(String taskId) {
    int hash = computeHash(taskId);
    for (int probe = findProbe(hash, hash, 0);
        probe < MAX_PROBE_COUNT;
        probe = findProbe(hash, hash, probe + 1)) {
      if (requireNonNull(tasks[getSlot(hash, probe)]).getId().equals(taskId)) {
        return getSlot(hash, probe);
      }
    }
    return -1;
  }

  /** Returns the first probe for {@code hash} that finds {@code slotValue}, or the limit. */
  private int findProbe(int hash, int slotValue, int firstProbe) {
    int probe = firstProbe;
    while (probe < MAX_PROBE_COUNT && hashes[getSlot(hash, probe)] != slotValue) {
      probe++;
    }
    return probe;
  }

  private void insertTask(int hash, Task task) {
    int probe = findProbe(hash, 0, 0);
    if (probe < MAX_PROBE_COUNT) {
      hashes[getSlot(hash, probe)] = hash;
      tasks[getSlot(hash, probe)] = task;
    } else {
      overflowTasks.put(task.getId(), task);
    }
  }

  private void growTable() {
    int[] oldHashes = hashes;
    @Nullable Task[] oldTasks = tasks;
    hashes = new int[2 * oldHashes.length];
    tasks = new Task[hashes.length];
    for (int slot = 0; slot < oldTasks.length; slot++) {
      Task task = oldTasks[slot];
      if (task != null) {
        insertTask(oldHashes[slot], task);
      }
    }
  }

  private int getSlot(int hash, int probe) {
    return (hash + probe) & (hashes.length - 1);
  }

  /** Spreads consecutive IDs, whose hash codes are consecutive too. */
  private static int computeHash(String taskId) {
    int product = taskId.hashCode() * 0x9e3779b9;
    return (product ^ (product >>> 16)) | Integer.MIN_VALUE;
  }
}
