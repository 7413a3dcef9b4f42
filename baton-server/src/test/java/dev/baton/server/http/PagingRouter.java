package dev.baton.server.http;

import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.server.routing.ShardRouter;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Cuts the histories of another router into pages, as a shard does, and records their sizes. */
final class PagingRouter implements ShardRouter {
  final Queue<Integer> pageSizes = new ConcurrentLinkedQueue<>();

  /** Replaces the result of a read that follows the first page. */
  volatile BiFunction<Query, QueryResult, QueryResult> laterPageFilter = (_, result) -> result;

  private final ShardRouter delegate;

  PagingRouter(ShardRouter delegate) {
    this.delegate = delegate;
  }

  @Override
  public void submitCommand(int shard, Command command, Consumer<CommandResult> callback) {
    delegate.submitCommand(shard, command, callback);
  }

  @Override
  public void submitQuery(int shard, Query query, Consumer<QueryResult> callback) {
    delegate.submitQuery(
        shard,
        query,
        result -> callback.accept(result.hasTask() ? cutPage(query, result) : result));
  }

  private QueryResult cutPage(Query query, QueryResult result) {
    int pageBytes = query.getGetTask().getPageBytes();
    TaskSnapshot task = result.getTask();
    int eventCount = 0;
    int sizeBytes = 0;
    while (eventCount < task.getEventsCount() && (pageBytes == 0 || sizeBytes < pageBytes)) {
      sizeBytes += task.getEvents(eventCount++).getSerializedSize();
    }
    pageSizes.add(sizeBytes);
    QueryResult page =
        result.toBuilder()
            .setTask(
                task.toBuilder()
                    .clearEvents()
                    .addAllEvents(task.getEventsList().subList(0, eventCount))
                    .setRemainingEventCount(task.getEventsCount() - eventCount))
            .build();
    return query.getGetTask().getFirstSequence() > 1 ? laterPageFilter.apply(query, page) : page;
  }
}
