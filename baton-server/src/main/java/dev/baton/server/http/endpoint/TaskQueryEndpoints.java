package dev.baton.server.http.endpoint;

import static dev.baton.server.http.exchange.ApiException.rejectRequest;

import dev.baton.protocol.ListTasks;
import dev.baton.protocol.Query;
import dev.baton.protocol.TaskSummary;
import dev.baton.server.http.document.EnumNames;
import dev.baton.server.http.document.TaskDocuments;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.Offloading;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.Comparator;
import java.util.List;

/** The requests that read tasks. */
public final class TaskQueryEndpoints {

  private static final ShardListing.ItemType<TaskSummary> TASKS =
      new ShardListing.ItemType<>(
          "tasks",
          result -> result.getTasks().getTasksList(),
          result -> result.getTasks().getNextCursor(),
          TaskSummary::getCursor,
          Comparator.comparingLong(TaskSummary::getStartedAtMillis).reversed(),
          TaskDocuments::writeSummary);

  private final ShardClient shards;
  private final StatusReader statusReader;

  public TaskQueryEndpoints(ShardClient shards) {
    this.shards = shards;
    this.statusReader = new StatusReader(shards);
  }

  public Future<ApiResponse> getStatus(ApiRequest request) {
    return statusReader
        .readStatus(request.getPathParameter("id"), request.isEnabled("include_payloads"))
        .map(document -> new ApiResponse.Complete(200, "application/json", document));
  }

  public Future<ApiResponse> exportHistory(ApiRequest request) {
    return shards
        .readTask(request.getPathParameter("id"))
        .compose(
            task ->
                Offloading.processBytes(
                    task.getSerializedSize(), () -> Buffer.buffer(task.toByteArray())))
        .map(history -> new ApiResponse.Complete(200, "application/x-protobuf", history));
  }

  public Future<ApiResponse> streamEvents(ApiRequest request) {
    return new EventStream(shards, request).openStream();
  }

  public Future<ApiResponse> listTasks(ApiRequest request) {
    request.checkQueryNames(List.of("state", "type", "label", "page_size", "page_token"));
    ListTasks filter = parseFilter(request);
    return ShardListing.listPage(
        shards,
        request,
        TASKS,
        (cursor, limit) ->
            Query.newBuilder().setListTasks(filter.toBuilder().setAfter(cursor).setLimit(limit)));
  }

  private static ListTasks parseFilter(ApiRequest request) {
    var filter = ListTasks.newBuilder().setType(request.getQueryValue("type", ""));
    String stateName = request.getQueryValue("state", "");
    if (!stateName.isEmpty()) {
      filter.setState(ApiRequest.parseConstant("state", stateName, EnumNames.TASK_STATES));
    }
    for (String label : request.getQueryValues("label")) {
      int separatorIndex = label.indexOf(label.contains("=") ? '=' : ':');
      if (separatorIndex <= 0 || filter.containsLabels(label.substring(0, separatorIndex))) {
        throw rejectRequest(
            "label=%s must be KEY=VALUE or KEY:VALUE, with each key given once".formatted(label));
      }
      filter.putLabels(label.substring(0, separatorIndex), label.substring(separatorIndex + 1));
    }
    return filter.build();
  }
}
