package dev.baton.server.http.endpoint;

import dev.baton.protocol.GetSchedule;
import dev.baton.protocol.ListSchedules;
import dev.baton.protocol.Query;
import dev.baton.protocol.ScheduleRecord;
import dev.baton.server.http.document.ScheduleDocuments;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import io.vertx.core.Future;
import java.util.Comparator;
import java.util.List;

/** The requests that read schedules. */
public final class ScheduleQueryEndpoints {
  private static final ShardListing.ItemType<ScheduleRecord> SCHEDULES =
      new ShardListing.ItemType<>(
          "schedules",
          result -> result.getSchedules().getSchedulesList(),
          result -> result.getSchedules().getNextCursor(),
          ScheduleRecord::getScheduleIdBytes,
          Comparator.comparing(ScheduleRecord::getScheduleId),
          ScheduleDocuments::writeSummary);

  private final ShardClient shards;

  public ScheduleQueryEndpoints(ShardClient shards) {
    this.shards = shards;
  }

  public Future<ApiResponse> getSchedule(ApiRequest request) {
    String scheduleId = request.getPathParameter("id");
    boolean includePayloads = request.includesPayloads();
    var query =
        Query.newBuilder().setGetSchedule(GetSchedule.newBuilder().setScheduleId(scheduleId));
    return shards
        .submitQuery(shards.getShard(scheduleId), query)
        .map(
            result ->
                ApiResponse.createJson(
                    200,
                    json ->
                        ScheduleDocuments.writeSchedule(
                            json, result.getSchedule(), includePayloads)));
  }

  public Future<ApiResponse> listSchedules(ApiRequest request) {
    request.checkQueryNames(List.of("page_size", "page_token"));
    return ShardListing.listPage(
        shards,
        request,
        SCHEDULES,
        (cursor, limit) ->
            Query.newBuilder()
                .setListSchedules(ListSchedules.newBuilder().setAfter(cursor).setLimit(limit)));
  }
}
