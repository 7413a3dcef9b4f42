package dev.baton.core.state;

import static dev.baton.core.memory.RecordPool.NONE;

import com.google.common.collect.AbstractIterator;
import dev.baton.core.memory.RecordPool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The live tasks by ID: a hash table with linear probing, whose entries are a hash and a record
 * number. It can overlap the cache misses of many lookups.
 */
final class TaskIndex {
  private static final int INITIAL_CAPACITY = 16;

  /** Bounds the probes for IDs that a client has chosen to collide. */
  private static final int MAX_PROBE_COUNT = 16;

  private static final int FIRST_BATCH_SIZE = 256;

  /** By {@link StateKeys#encodeArchiveKey}. */
  private final NavigableMap<byte[], Long> overflowEntries = new TreeMap<>(Arrays::compareUnsigned);

  private final TaskMemory memory;

  /** 0 for an empty position. */
  private long[] entries = new long[INITIAL_CAPACITY];

  private int taskCount;

  @SuppressWarnings("unused") // The compiler keeps the loads of a prefetch for this result.
  private int prefetchResult;

  TaskIndex(TaskMemory memory) {
    this.memory = memory;
  }

  int getTaskCount() {
    return taskCount;
  }

  @Nullable Task findTask(TaskKey key) {
    for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
      long entry = entries[getPosition(key.hash(), probe)];
      if (getHash(entry) == key.hash() && entry != 0) {
        Task task = getTask(entry);
        if (task.getIdBytes().hasSameBytes(key.id())) {
          return task;
        }
      }
    }
    Long entry = overflowEntries.isEmpty() ? null : overflowEntries.get(encodeOverflowKey(key));
    return entry == null ? null : getTask(entry);
  }

  @Nullable Task findTaskAtPosition(int position) {
    long entry = entries[getPosition(position, 0)];
    return entry == 0 ? null : getTask(entry);
  }

  /** The ID must be absent. */
  void addTask(Task task) {
    if (++taskCount > entries.length / 2) {
      long[] oldEntries = entries;
      entries = new long[2 * oldEntries.length];
      Arrays.stream(oldEntries).filter(entry -> entry != 0).forEach(this::insertEntry);
    }
    insertEntry(buildEntry(task));
  }

  /** The task must be present. */
  void removeTask(Task task) {
    taskCount--;
    long entry = buildEntry(task);
    int position = findPosition(getHash(entry), entry);
    if (position >= 0) {
      entries[position] = 0;
    } else {
      overflowEntries.remove(encodeOverflowKey(task.buildKey()));
    }
  }

  /** Returns the tasks in no particular order. */
  Stream<Task> streamTasks() {
    return Stream.concat(
        Arrays.stream(entries).filter(entry -> entry != 0).mapToObj(this::getTask),
        overflowEntries.values().stream().map(this::getTask));
  }

  /** Returns the tasks whose IDs have {@code hash}, in the order of their IDs' bytes. */
  List<Task> listTasks(int hash) {
    List<Task> tasks = new ArrayList<>(1);
    for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
      long entry = entries[getPosition(hash, probe)];
      if (getHash(entry) == hash && entry != 0) {
        tasks.add(getTask(entry));
      }
    }
    byte[] prefix = StateKeys.encodeSlotPrefix(hash);
    overflowEntries
        .subMap(prefix, StateKeys.computePrefixEnd(prefix))
        .values()
        .forEach(entry -> tasks.add(getTask(entry)));
    tasks.sort(
        Comparator.comparing(task -> task.getIdBytes().copyBytes(), Arrays::compareUnsigned));
    return tasks;
  }

  /**
   * Returns the distinct unsigned hashes from {@code fromHash} on, in ascending order. It scans the
   * table for each batch, so that no sorted index costs memory and apply's time.
   */
  Iterator<Long> iterateHashes(long fromHash) {
    return new AbstractIterator<>() {
      private long[] batch = {};
      private int batchSize = FIRST_BATCH_SIZE;
      private int nextIndex;
      private long nextHash = fromHash;

      @Override
      protected @Nullable Long computeNext() {
        while (nextIndex < batch.length && batch[nextIndex] < nextHash) {
          nextIndex++;
        }
        if (nextIndex == batch.length) {
          batch = selectLowestHashes(nextHash, batchSize);
          batchSize = Math.min(4 * batchSize, taskCount + 1);
          nextIndex = 0;
        }
        if (batch.length == 0) {
          return endOfData();
        }
        nextHash = batch[nextIndex] + 1;
        return batch[nextIndex];
      }
    };
  }

  /**
   * Loads into the processor's cache what commands read of these tasks. The loads of each loop are
   * independent, so they overlap.
   */
  void prefetchTasks(List<TaskKey> keys) {
    int sum = 0;
    int[] numbers = new int[keys.size()];
    for (int index = 0; index < numbers.length; index++) {
      sum += (int) entries[getPosition(keys.get(index).hash(), 0)];
    }
    for (int index = 0; index < numbers.length; index++) {
      numbers[index] = guessNumber(keys.get(index).hash());
    }
    RecordPool tasks = memory.tasks;
    for (int number : numbers) {
      if (number != NONE) {
        sum += tasks.getInt(number, 0) + tasks.getInt(number, TaskRecord.SIZE_BYTES / 2);
        sum += tasks.getInt(number, TaskRecord.SIZE_BYTES - Integer.BYTES);
      }
    }
    for (int number : numbers) {
      if (number != NONE) {
        sum += memory.blobs.getLength(tasks.getInt(number, TaskRecord.HEADER_ADDRESS));
        sum += memory.blobs.getLength(tasks.getInt(number, TaskRecord.LATEST_STEP_ADDRESS));
      }
    }
    prefetchResult = sum;
  }

  private int guessNumber(int hash) {
    for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
      long entry = entries[getPosition(hash, probe)];
      if (getHash(entry) == hash) {
        return (int) entry;
      }
    }
    return NONE;
  }

  /**
   * Returns, sorted, up to {@code count} of the lowest unsigned hashes from {@code fromHash} on.
   */
  private long[] selectLowestHashes(long fromHash, int count) {
    long[] hashes = new long[2 * count];
    int size = 0;
    long endHash = Long.MAX_VALUE;
    long[] overflow = overflowEntries.values().stream().mapToLong(Long::longValue).toArray();
    for (long[] source : List.of(entries, overflow)) {
      for (long entry : source) {
        long hash = entry >>> Integer.SIZE;
        if (hash < endHash && hash >= fromHash && entry != 0) {
          hashes[size++] = hash;
          if (size == hashes.length) {
            Arrays.sort(hashes);
            size = count;
            endHash = hashes[count - 1];
          }
        }
      }
    }
    Arrays.sort(hashes, 0, size);
    return Arrays.copyOf(hashes, Math.min(size, count));
  }

  private void insertEntry(long entry) {
    int position = findPosition(getHash(entry), 0);
    if (position >= 0) {
      entries[position] = entry;
    } else {
      overflowEntries.put(encodeOverflowKey(getTask(entry).buildKey()), entry);
    }
  }

  /** Returns the first position for {@code hash} that holds {@code entry}, or -1. */
  private int findPosition(int hash, long entry) {
    for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
      if (entries[getPosition(hash, probe)] == entry) {
        return getPosition(hash, probe);
      }
    }
    return -1;
  }

  /** The high bits of a hash select the shard, so its low bits are uniform within the shard. */
  private int getPosition(int hash, int probe) {
    return (hash + probe) & (entries.length - 1);
  }

  private Task getTask(long entry) {
    return memory.getTask((int) entry);
  }

  private static long buildEntry(Task task) {
    return (long) task.buildKey().hash() << Integer.SIZE | task.number;
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  private static byte[] encodeOverflowKey(TaskKey key) {
    return StateKeys.encodeArchiveKey(key.id().decodeText());
  }
}
