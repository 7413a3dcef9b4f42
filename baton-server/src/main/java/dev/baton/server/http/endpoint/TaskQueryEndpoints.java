package dev.baton.server.http.endpoint;

import static dev.baton.server.http.exchange.ApiException.rejectRequest;

import dev.baton.protocol.ListTasks;
import dev.baton.protocol.Query;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskSummary;
import dev.baton.server.http.document.EnumNames;
import dev.baton.server.http.document.JsonOutput;
import dev.baton.server.http.document.TaskDocuments;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.Offloading;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** The requests that read tasks. */
public final class TaskQueryEndpoints {
  private static final int STATUS_BYTES_PER_EVENT = 200;
  private static final ShardListing.ItemType<TaskSummary> TASKS =
      new ShardListing.ItemType<>(
          "tasks",
          result -> result.getTasks().getTasksList(),
          result -> result.getTasks().getNextCursor(),
          TaskSummary::getCursor,
          Comparator.comparingLong(TaskSummary::getStartedAtMillis).reversed(),
          TaskDocuments::writeSummary);

  private final ShardClient shards;

  public TaskQueryEndpoints(ShardClient shards) {
    this.shards = shards;
  }

  public Future<ApiResponse> getStatus(ApiRequest request) {
    boolean includePayloads = request.isEnabled("include_payloads");
    return renderTask(request, task -> renderStatus(task, includePayloads));
  }

  public Future<ApiResponse> exportHistory(ApiRequest request) {
    return renderTask(
        request,
        task ->
            new ApiResponse.Complete(
                200, "application/x-protobuf", Buffer.buffer(task.toByteArray())));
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

  private Future<ApiResponse> renderTask(
      ApiRequest request, Function<TaskSnapshot, ApiResponse> render) {
    return shards
        .readTask(request.getPathParameter("id"))
        .compose(
            task -> Offloading.processBytes(task.getSerializedSize(), () -> render.apply(task)));
  }

  private static ApiResponse renderStatus(TaskSnapshot task, boolean includePayloads) {
    int capacityBytes =
        task.getEventsCount() * STATUS_BYTES_PER_EVENT
            + (includePayloads ? task.getSerializedSize() : 0);
    return new ApiResponse.Complete(
        200,
        "application/json",
        JsonOutput.renderObject(
            capacityBytes, json -> TaskDocuments.writeStatus(json, task, includePayloads)));
  }

  private static ListTasks parseFilter(ApiRequest request) {
    var filter = ListTasks.newBuilder().setType(request.getQueryValue("type", ""));
    String stateName = request.getQueryValue("state", "");
    if (!stateName.isEmpty()) {
      TaskState state = EnumNames.TASK_STATES.findConstant(stateName);
      if (state == null) {
        throw rejectRequest(
            "state=%s must be one of %s".formatted(stateName, EnumNames.TASK_STATES.listNames()));
      }
      filter.setState(state);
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
