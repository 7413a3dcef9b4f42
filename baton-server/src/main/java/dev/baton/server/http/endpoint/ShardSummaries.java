package dev.baton.server.http.endpoint;

import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ShardSummary;
import dev.baton.protocol.TaskType;
import io.vertx.core.Future;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/** The counts of every shard that answers. */
record ShardSummaries(List<ShardSummary> summaries, List<Integer> unreachableShards) {
  /** Fails only if no shard answers. */
  static Future<ShardSummaries> queryShards(ShardClient shards) {
    Map<Integer, Query.Builder> queries = new HashMap<>();
    for (int shard = 0; shard < shards.getShardCount(); shard++) {
      queries.put(shard, Query.newBuilder().setGetSummary(true));
    }
    return ShardResults.queryShards(shards, queries)
        .map(
            results ->
                new ShardSummaries(
                    results.resultsByShard().values().stream()
                        .map(QueryResult::getSummary)
                        .toList(),
                    results.unreachableShards()));
  }

  long sumCounts(ToLongFunction<ShardSummary> getCount) {
    return summaries.stream().mapToLong(getCount).sum();
  }

  /** Returns the counts in order of the type's name and version. */
  Map<TaskType, Long> countTasksWithoutWorker() {
    Map<TaskType, Long> counts =
        new TreeMap<>(
            Comparator.comparing(TaskType::getName).thenComparingInt(TaskType::getVersion));
    summaries.stream()
        .flatMap(summary -> summary.getTasksWithoutWorkerList().stream())
        .forEach(count -> counts.merge(count.getType(), count.getTaskCount(), Long::sum));
    return counts;
  }

  /** Adds the providers that were removed from the configuration and still have listed effects. */
  Set<String> listProviders(Set<String> configuredNames) {
    Set<String> names = new TreeSet<>(configuredNames);
    for (ShardSummary summary : summaries) {
      names.addAll(summary.getUnresolvedCountsByProviderMap().keySet());
      names.addAll(summary.getConflictedCountsByProviderMap().keySet());
    }
    return names;
  }
}
