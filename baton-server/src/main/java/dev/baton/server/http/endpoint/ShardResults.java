package dev.baton.server.http.endpoint;

import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.server.http.document.JsonOutput;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The answers of several shards to concurrent queries. */
record ShardResults(Map<Integer, QueryResult> resultsByShard, List<Integer> unreachableShards) {
  /** Fails only if no shard answers. */
  static Future<ShardResults> queryShards(
      ShardClient shards, Map<Integer, Query.Builder> queriesByShard) {
    Map<Integer, Future<QueryResult>> replies = new TreeMap<>();
    queriesByShard.forEach((shard, query) -> replies.put(shard, shards.submitQuery(shard, query)));
    return Future.join(List.copyOf(replies.values()))
        .transform(
            joined -> {
              var results = new ShardResults(new TreeMap<>(), new ArrayList<>());
              replies.forEach(results::addReply);
              return results.resultsByShard.isEmpty()
                  ? Future.failedFuture(joined.cause())
                  : Future.succeededFuture(results);
            });
  }

  /** Writes the fields by which a document states that it lacks the data of some shards. */
  static void writeCompleteness(JsonOutput json, List<Integer> unreachableShards)
      throws IOException {
    json.writeBooleanField("incomplete", !unreachableShards.isEmpty());
    json.writeScalars("unreachable_shards", unreachableShards);
  }

  private void addReply(int shard, Future<QueryResult> reply) {
    if (reply.succeeded()) {
      resultsByShard.put(shard, reply.result());
    } else {
      unreachableShards.add(shard);
    }
  }
}
