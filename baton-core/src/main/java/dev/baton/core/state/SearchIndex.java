package dev.baton.core.state;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import dev.baton.core.port.Keyspace;
import dev.baton.protocol.TaskState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds archived tasks by label, or by a final state other than completed. An entry's key is the
 * hash of such a term, followed by the task's archive key, so the entries of a term are in listing
 * order. Hashes can collide, so a reader checks each task.
 */
public final class SearchIndex {
  private static final byte[] EMPTY_VALUE = {};

  private static final Set<Long> STATE_HASHES =
      Stream.of(TaskState.values())
          .flatMap(state -> listTermPrefixes(state, Map.of()).stream())
          .map(SearchIndex::getTermHash)
          .collect(Collectors.toUnmodifiableSet());

  private SearchIndex() {}

  /** Returns whether {@code indexKey} is that of an entry for a label. */
  public static boolean isLabelKey(byte[] indexKey) {
    return indexKey[0] == StateKeys.encodeSearchTag()[0]
        && !STATE_HASHES.contains(getTermHash(indexKey));
  }

  private static long getTermHash(byte[] searchKey) {
    return ByteBuffer.wrap(searchKey).getLong(1);
  }

  /** Returns the key prefixes under which a task with this state and these labels is indexed. */
  public static List<byte[]> listTermPrefixes(TaskState state, Map<String, String> labels) {
    List<byte[]> prefixes = new ArrayList<>();
    labels.forEach((key, value) -> prefixes.add(StateKeys.encodeSearchPrefix(key + "=" + value)));
    // Most tasks complete, so a scan of the archive finds those quickly.
    if (Task.isFinalState(state) && state != TaskState.TASK_STATE_COMPLETED) {
      prefixes.add(StateKeys.encodeSearchPrefix(Integer.toString(state.getNumber())));
    }
    return prefixes;
  }

  static void addTask(StateTransaction transaction, Task task) {
    for (byte[] key : listKeys(task)) {
      transaction.putValue(Keyspace.INDEX, key, EMPTY_VALUE);
    }
  }

  public static void removeTask(StateTransaction transaction, Task task) {
    for (byte[] key : listKeys(task)) {
      transaction.deleteValue(Keyspace.INDEX, key);
    }
  }

  // Invariant: an archived task's state and labels never change.
  private static List<byte[]> listKeys(Task task) {
    if (task.getProgress().getState() == TaskState.TASK_STATE_COMPLETED
        && task.getLabels().isEmpty()) {
      return List.of();
    }
    return Lists.transform(
        listTermPrefixes(task.getProgress().getState(), task.getLabels()),
        prefix -> Bytes.concat(prefix, StateKeys.encodeArchiveKey(task.getId())));
  }
}
