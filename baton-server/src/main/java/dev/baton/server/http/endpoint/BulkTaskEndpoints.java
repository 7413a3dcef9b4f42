package dev.baton.server.http.endpoint;

import static dev.baton.protocol.TaskAction.TASK_ACTION_RELEASE;
import static dev.baton.protocol.TaskAction.TASK_ACTION_RETRY;

import com.google.common.collect.Lists;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.CancelRequested;
import dev.baton.protocol.Command;
import dev.baton.protocol.TaskAction;
import dev.baton.protocol.TaskFilter;
import dev.baton.protocol.TaskSummary;
import dev.baton.server.http.document.JsonOutput;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.ErrorCode;
import dev.baton.server.http.exchange.JsonBody;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Retries, cancels, terminates or releases one page of the tasks that match a filter. Each command
 * carries the filter as its condition, so a task that has changed since it was listed is skipped.
 */
public final class BulkTaskEndpoints {
  /** The number of tasks that one request may change. */
  public static final int MAX_TASK_COUNT = 500;

  private static final List<String> FIELD_NAMES =
      List.of("filter", "reason", "dry_run", "task_ids", "page_size", "page_token");
  private static final List<String> RETRY_FIELD_NAMES =
      Stream.concat(FIELD_NAMES.stream(), Stream.of("to_type_version")).toList();

  private final ShardClient shards;
  private final BulkPacer pacer = new BulkPacer(System::nanoTime);

  private record Action(TaskFilter filter, Attribution attribution, int typeVersion) {
    Command.Builder createCommand(ApiRequest request, String taskId) {
      var command = Command.newBuilder();
      switch (filter.getAction()) {
        case TASK_ACTION_RETRY ->
            command
                .getRetryTaskBuilder()
                .setTaskId(taskId)
                .setCondition(filter)
                .setAttribution(attribution)
                .setTypeVersion(typeVersion);
        case TASK_ACTION_CANCEL ->
            command
                .getCancelTaskBuilder()
                .setTaskId(taskId)
                .setCondition(filter)
                .setRequest(CancelRequested.newBuilder().setAttribution(attribution));
        case TASK_ACTION_TERMINATE ->
            command
                .getTerminateTaskBuilder()
                .setTaskId(taskId)
                .setCondition(filter)
                .setAttribution(attribution);
        case TASK_ACTION_RELEASE ->
            command
                .getReleaseTaskBuilder()
                .setTaskId(taskId)
                .setCondition(filter)
                .setAttribution(attribution);
        default -> throw new IllegalStateException("action=" + filter.getAction());
      }
      // A task that was suspended or held again must not be changed by a repeat of the same
      // request.
      return command.hasRetryTask() || command.hasReleaseTask()
          ? request.addRequestId(command)
          : command;
    }
  }

  public BulkTaskEndpoints(ShardClient shards) {
    this.shards = shards;
  }

  public Future<ApiResponse> runAction(TaskAction kind, ApiRequest request) {
    // "?dry_run=true" must not be ignored.
    request.checkQueryNames(List.of());
    JsonBody body =
        request.parseFields(kind == TASK_ACTION_RETRY ? RETRY_FIELD_NAMES : FIELD_NAMES);
    TaskFilter filter = TaskFilterParser.parseBody(body).setAction(kind).build();
    if (!body.hasField("dry_run")) {
      throw ApiException.rejectRequest(
          "dry_run is required: true lists the tasks, false changes them");
    }
    boolean isDryRun = body.getOptionalBoolean("dry_run");
    var action =
        new Action(
            filter,
            request.createAttribution(
                isDryRun ? body.getOptionalText("reason") : body.getText("reason")),
            body.getOptionalInteger("to_type_version", 1, Integer.MAX_VALUE));
    if (body.containsName("task_ids")) {
      if (isDryRun || body.hasField("page_token") || body.hasField("page_size")) {
        throw ApiException.rejectRequest(
            "task_ids excludes dry_run=true, page_size and page_token");
      }
      List<String> taskIds = body.getTextList("task_ids", MAX_TASK_COUNT);
      return changeTasks(
          request, action, taskIds, new ShardListing.Page<>(List.of(), null, List.of()));
    }
    return readPage(filter, body, isDryRun ? ShardListing.MAX_PAGE_SIZE : MAX_TASK_COUNT)
        .compose(
            page ->
                isDryRun
                    ? Future.succeededFuture(page.renderItems(TaskQueryEndpoints.TASKS))
                    : changeTasks(
                        request,
                        action,
                        Lists.transform(page.items(), TaskSummary::getTaskId),
                        page));
  }

  private Future<ShardListing.Page<TaskSummary>> readPage(
      TaskFilter filter, JsonBody body, int maxPageSize) {
    int pageSize = body.getOptionalInteger("page_size", 1, maxPageSize);
    return new ShardListing<>(
            shards,
            TaskQueryEndpoints.TASKS,
            TaskQueryEndpoints.createQueries(filter),
            pageSize == 0 ? MAX_TASK_COUNT : pageSize,
            body.getOptionalToken("page_token"))
        .readPage();
  }

  private Future<ApiResponse> changeTasks(
      ApiRequest request, Action action, List<String> taskIds, ShardListing.Page<?> page) {
    Duration delay = pacer.reserveBatch(taskIds.size());
    Map<String, Future<Boolean>> replies = new LinkedHashMap<>();
    return Vertx.currentContext()
        .owner()
        .timer(Math.max(1, delay.toMillis()))
        .compose(
            _ -> {
              for (String taskId : taskIds) {
                replies.computeIfAbsent(
                    taskId,
                    _ -> shards.submitCommand(taskId, action.createCommand(request, taskId)));
              }
              return Future.join(List.copyOf(replies.values())).otherwiseEmpty();
            })
        .map(
            _ ->
                ApiResponse.createJson(
                    200,
                    json -> {
                      json.writeObjects(
                          "results", replies.entrySet(), BulkTaskEndpoints::writeResult);
                      page.writePosition(json);
                    }));
  }

  private static void writeResult(JsonOutput json, Map.Entry<String, Future<Boolean>> entry)
      throws IOException {
    json.writeStringField("id", entry.getKey());
    Future<Boolean> reply = entry.getValue();
    if (reply.succeeded()) {
      json.writeStringField("result", "changed");
    } else if (reply.cause() instanceof ApiException refusal) {
      ErrorCode code = refusal.getCode();
      boolean isSkipped = code == ErrorCode.INVALID_TASK_STATE || code == ErrorCode.TASK_NOT_FOUND;
      json.writeStringField("result", isSkipped ? "skipped" : "unconfirmed");
      json.writeStringField("code", code.name());
      json.writeStringField("detail", refusal.getMessage());
    } else {
      throw new IllegalStateException("Cannot change taskId=" + entry.getKey(), reply.cause());
    }
  }
}
