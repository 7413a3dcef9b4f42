package dev.baton.core.query;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.core.state.DataLosses;
import dev.baton.core.state.SearchIndex;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.Task;
import dev.baton.core.state.TaskFilters;
import dev.baton.protocol.ListTasks;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.TaskFilter;
import dev.baton.protocol.TaskPage;
import dev.baton.protocol.TaskSummary;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One page of a shard's tasks, merged from the live and the archived ones. */
final class TaskListing {
  /** Bounds the work for a filter that matches few tasks. */
  private static final int MAX_EXAMINED_COUNT = 20_000;

  private final ShardState state;
  private final StateReader store;
  private final TaskFilter filter;
  private final int limit;
  private final byte[] fromKey;
  private final NavigableMap<byte[], TaskSummary> matches = new TreeMap<>(Arrays::compareUnsigned);

  /** The key at which a source stopped early. The page is complete only up to it. */
  private byte @Nullable [] lastKey;

  TaskListing(ShardState state, ListTasks query) {
    this.state = state;
    this.store = state.getStore();
    filter = query.getFilter();
    limit = Math.max(1, query.getLimit());
    fromKey = StateKeys.computeResumeKey(StateKeys.encodeArchivePrefix(), query.getAfter());
    Source source = new Source();
    for (Task task : state.getTasks().getLiveTasks(StateKeys.findFirstSlot(fromKey))) {
      byte[] key = StateKeys.encodeArchiveKey(task.getId());
      if (Arrays.compareUnsigned(key, fromKey) >= 0 && !source.examineTask(key, task)) {
        break;
      }
    }
  }

  QueryResult readPage() {
    byte[] toKey =
        lastKey == null
            ? StateKeys.computePrefixEnd(StateKeys.encodeArchivePrefix())
            : StateKeys.computeSuccessor(lastKey);
    if (TaskFilters.canMatchFinishedTask(filter) && Arrays.compareUnsigned(fromKey, toKey) < 0) {
      scanArchivedTasks(toKey);
    }
    TaskPage.Builder page = TaskPage.newBuilder();
    Collection<TaskSummary> summaries = matches.values();
    if (lastKey != null) {
      summaries = matches.headMap(lastKey, true).values();
      page.setNextCursor(ByteString.copyFrom(lastKey));
    }
    page.addAllTasks(Iterables.limit(summaries, limit));
    if (summaries.size() > limit) {
      page.setNextCursor(page.getTasks(limit - 1).getCursor());
    }
    return QueryPlanner.startResult().setTasks(page).build();
  }

  private void scanArchivedTasks(byte[] toKey) {
    Source source = new Source();
    List<byte[]> termPrefixes =
        SearchIndex.listTermPrefixes(filter.getState(), filter.getLabelsMap());
    if (termPrefixes.isEmpty()) {
      store.scan(Keyspace.INDEX, fromKey, toKey, source::examineArchivedTask);
      return;
    }
    byte[] prefix = termPrefixes.getFirst();
    store.scan(
        Keyspace.INDEX,
        Bytes.concat(prefix, fromKey),
        Bytes.concat(prefix, toKey),
        (entryKey, unused) -> {
          byte[] key = Arrays.copyOfRange(entryKey, prefix.length, entryKey.length);
          byte[] value = store.get(Keyspace.INDEX, key);
          // The task may have expired since the scan began.
          return value == null || source.examineArchivedTask(key, value);
        });
  }

  private final class Source {
    private int examinedCount;
    private int matchCount;

    boolean examineArchivedTask(byte[] key, byte[] value) {
      return examineTask(key, Task.parseArchivedTask(value));
    }

    /** Returns whether the source should continue. */
    boolean examineTask(byte[] key, Task task) {
      if (TaskFilters.matchesTask(state, filter, task)) {
        matches.put(key, task.buildSummary(DataLosses.isHeld(state, task)));
        matchCount++;
      }
      if (matchCount > limit || ++examinedCount == MAX_EXAMINED_COUNT) {
        lastKey = key;
        return false;
      }
      return true;
    }
  }
}
