package dev.baton.server.http.endpoint;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.server.http.document.JsonOutput;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Fills one page of a listing from all shards, in rounds of concurrent queries. */
final class ShardListing<T> {
  private static final String DEFAULT_PAGE_SIZE = "500";
  static final int MAX_PAGE_SIZE = 5_000;

  /** Bounds the time for a page when a filter matches few items. The page is then short. */
  private static final int MAX_ROUND_COUNT = 8;

  private final ShardClient shards;
  private final ItemType<T> type;
  private final QueryFactory queries;
  private final int pageSize;
  private final ListingPosition position;
  private final List<T> items = new ArrayList<>();
  private final List<Integer> unreachableShards = new ArrayList<>();

  /** How to take items from a shard's page, and to write them into the field {@code fieldName}. */
  record ItemType<T>(
      String fieldName,
      Function<QueryResult, List<T>> getItems,
      Function<QueryResult, ByteString> getNextCursor,
      Function<T, ByteString> getItemCursor,
      Comparator<T> orderInPage,
      JsonOutput.Format<T> format) {}

  /** Creates the query for at most {@code limit} items after {@code cursor}. */
  interface QueryFactory {
    Query.Builder createQuery(ByteString cursor, int limit);
  }

  /** The items of one page. {@code nextPageToken} is null at the end. */
  record Page<T>(List<T> items, @Nullable String nextPageToken, List<Integer> unreachableShards) {
    void writePosition(JsonOutput json) throws IOException {
      json.writeStringField("next_page_token", nextPageToken);
      ShardResults.writeCompleteness(json, unreachableShards);
    }

    ApiResponse renderItems(ItemType<T> type) {
      return ApiResponse.createJson(
          200,
          json -> {
            json.writeObjects(type.fieldName(), items, type.format());
            writePosition(json);
          });
    }
  }

  ShardListing(
      ShardClient shards, ItemType<T> type, QueryFactory queries, int pageSize, String pageToken) {
    this.shards = shards;
    this.type = type;
    this.queries = queries;
    this.pageSize = pageSize;
    this.position =
        new ListingPosition(
            shards.getShardCount(),
            queries.createQuery(ByteString.EMPTY, 0).build().toByteString(),
            pageToken);
  }

  static <T> Future<ApiResponse> listPage(
      ShardClient shards, ApiRequest request, ItemType<T> type, QueryFactory queries) {
    return listPage(shards, request, type, queries, () -> {});
  }

  /** Runs {@code emptyListingCheck}, which may throw, if the whole listing has no item. */
  static <T> Future<ApiResponse> listPage(
      ShardClient shards,
      ApiRequest request,
      ItemType<T> type,
      QueryFactory queries,
      Runnable emptyListingCheck) {
    int pageSize =
        ApiRequest.parseInteger(
            "page_size", request.getQueryValue("page_size", DEFAULT_PAGE_SIZE), 1, MAX_PAGE_SIZE);
    String pageToken = request.getQueryValue("page_token", "");
    return new ShardListing<>(shards, type, queries, pageSize, pageToken)
        .readPage()
        .map(
            page -> {
              if (pageToken.isEmpty()
                  && page.nextPageToken() == null
                  && page.items().isEmpty()
                  && page.unreachableShards().isEmpty()) {
                emptyListingCheck.run();
              }
              return page.renderItems(type);
            });
  }

  Future<Page<T>> readPage() {
    return runRounds(MAX_ROUND_COUNT)
        .map(
            _ -> {
              items.sort(type.orderInPage());
              return new Page<>(items, position.encodeToken(), unreachableShards);
            });
  }

  private Future<Void> runRounds(int roundCount) {
    Map<Integer, ByteString> cursors = position.openShards();
    int limit = Math.ceilDiv(pageSize - items.size(), cursors.size());
    return ShardResults.queryShards(
            shards, Maps.transformValues(cursors, cursor -> queries.createQuery(cursor, limit)))
        // If no shard answers the first round, the client should try another server.
        .recover(
            failure ->
                roundCount == MAX_ROUND_COUNT
                    ? Future.failedFuture(failure)
                    : Future.succeededFuture(
                        new ShardResults(Map.of(), List.copyOf(cursors.keySet()))))
        .compose(
            results -> {
              results.resultsByShard().forEach(this::addItems);
              // An unreachable shard is reported once and then skipped, so that the listing ends.
              results.unreachableShards().forEach(position::closeShard);
              unreachableShards.addAll(results.unreachableShards());
              boolean isDone = items.size() == pageSize || position.isAtEnd() || roundCount == 1;
              return isDone ? Future.succeededFuture() : runRounds(roundCount - 1);
            });
  }

  private void addItems(int shard, QueryResult result) {
    List<T> shardItems = type.getItems().apply(result);
    int acceptedCount = Math.min(shardItems.size(), pageSize - items.size());
    items.addAll(shardItems.subList(0, acceptedCount));
    ByteString nextCursor = type.getNextCursor().apply(result);
    if (acceptedCount < shardItems.size()) {
      if (acceptedCount > 0) {
        position.advanceShard(shard, type.getItemCursor().apply(items.getLast()));
      }
    } else if (nextCursor.isEmpty()) {
      position.closeShard(shard);
    } else {
      position.advanceShard(shard, nextCursor);
    }
  }
}
