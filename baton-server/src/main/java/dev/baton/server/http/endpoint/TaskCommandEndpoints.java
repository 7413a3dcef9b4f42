package dev.baton.server.http.endpoint;

import com.google.protobuf.TextFormat;
import dev.baton.core.port.EffectGateway;
import dev.baton.core.query.ResetPlanner;
import dev.baton.core.query.SkipPlanner;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.CancelRequested;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.DeletePayloads;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ReleaseTask;
import dev.baton.protocol.ResetPlan;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.SkipCompensation;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TerminateTask;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.ErrorCode;
import dev.baton.server.http.exchange.JsonBody;
import dev.baton.server.http.exchange.JsonPayload;
import dev.baton.server.tracing.StartTracer;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The requests that change a task. Each is answered after its command is committed. */
public final class TaskCommandEndpoints {
  private static final Logger logger = LoggerFactory.getLogger(TaskCommandEndpoints.class);

  private static final int MAX_SKIP_ATTEMPTS = 5;

  private final ShardClient shards;
  private final StartRequestParser startParser;
  private final StartTracer startTracer;

  public TaskCommandEndpoints(ShardClient shards, EffectGateway gateway, StartTracer startTracer) {
    this.startTracer = startTracer;
    this.shards = shards;
    this.startParser = new StartRequestParser(gateway);
  }

  public Future<ApiResponse> startTask(ApiRequest request) {
    String taskId = request.getPathParameter("id");
    shards.addShardHint(request);
    StartRequestParser.ParsedStart start = startParser.parseRequest(taskId, request);
    Map<String, String> labels = start.command().getSpecification().getLabelsMap();
    return saveStart(start)
        .compose(
            isDuplicate ->
                isDuplicate && !labels.isEmpty()
                    ? acknowledgeRepeatedStart(taskId, labels)
                    : Future.succeededFuture(
                        createAcknowledgement(isDuplicate ? 200 : 201, taskId)));
  }

  /** Yields whether the task had already been saved. */
  private Future<Boolean> saveStart(StartRequestParser.ParsedStart start) {
    ApiException refusal = start.providerRefusal();
    if (refusal != null) {
      // The providers may have changed since this start was saved.
      return shards
          .checkStartIsSaved(start.command())
          .map(true)
          .recover(
              failure ->
                  Future.failedFuture(
                      failure instanceof ApiException e && e.getCode() == ErrorCode.TASK_NOT_FOUND
                          ? refusal
                          : failure));
    }
    return startTracer.traceStart(
        start.command(),
        command ->
            shards.submitCommand(command.getTaskId(), Command.newBuilder().setStartTask(command)));
  }

  /** The start is saved, so a failed read of the task's labels only makes labels_saved null. */
  private Future<ApiResponse> acknowledgeRepeatedStart(String taskId, Map<String, String> labels) {
    var summaryRead =
        GetTask.newBuilder()
            .setTaskId(taskId)
            .setFirstSequence(Integer.MAX_VALUE)
            .setOmitUnresolvedEffects(true);
    return shards
        .readPage(summaryRead.build(), /* allowStale= */ false, () -> false, _ -> {})
        .map(task -> task.getSummary().getLabelsMap().entrySet().containsAll(labels.entrySet()))
        .otherwiseEmpty()
        .map(
            areLabelsSaved ->
                ApiResponse.createJson(
                    200,
                    json -> {
                      json.writeStringField("id", taskId);
                      json.writeObjectField("labels_saved", areLabelsSaved);
                    }));
  }

  public Future<ApiResponse> signalTask(ApiRequest request) {
    String taskId = request.getPathParameter("id");
    shards.addShardHint(request);
    JsonPayload value = request.parsePayload();
    var signal =
        SignalTask.newBuilder()
            .setTaskId(taskId)
            .setName(request.getPathParameter("name"))
            .setSignalId(request.getPathParameter("signal_id"))
            .setValue(value.source())
            .setDigest(value.digest());
    return shards
        .submitCommand(taskId, Command.newBuilder().setSignalTask(signal))
        .map(isDuplicate -> createAcknowledgement(isDuplicate ? 200 : 201, taskId));
  }

  public Future<ApiResponse> cancelTask(ApiRequest request) {
    String taskId = request.getPathParameter("id");
    String reason = request.parseFields(List.of("reason")).getOptionalText("reason");
    var cancel =
        CancelTask.newBuilder()
            .setTaskId(taskId)
            .setRequest(
                CancelRequested.newBuilder().setAttribution(request.createAttribution(reason)));
    return submitAction(taskId, Command.newBuilder().setCancelTask(cancel));
  }

  public Future<ApiResponse> retryTask(ApiRequest request) {
    String taskId = request.getPathParameter("id");
    JsonBody body = request.parseFields(List.of("reason", "type_version"));
    return submitAction(
        taskId, request.addRequestId(Command.newBuilder().setRetryTask(parseRetry(request, body))));
  }

  public Future<ApiResponse> terminateTask(ApiRequest request) {
    String taskId = request.getPathParameter("id");
    String reason = request.parseFields(List.of("reason")).getText("reason");
    var terminate =
        TerminateTask.newBuilder()
            .setTaskId(taskId)
            .setAttribution(request.createAttribution(reason));
    return submitAction(taskId, Command.newBuilder().setTerminateTask(terminate));
  }

  public Future<ApiResponse> releaseTask(ApiRequest request) {
    String taskId = request.getPathParameter("id");
    JsonBody body = request.parseFields(List.of("reason", "hold_children"));
    var release =
        ReleaseTask.newBuilder()
            .setTaskId(taskId)
            .setHoldsChildren(body.getOptionalBoolean("hold_children"))
            .setAttribution(request.createAttribution(body.getText("reason")));
    return submitAction(taskId, request.addRequestId(Command.newBuilder().setReleaseTask(release)));
  }

  public Future<ApiResponse> resetTask(ApiRequest request) {
    String taskId = request.getPathParameter("id");
    JsonBody body =
        request.parseFields(List.of("step", "reason", "type_version", "discard_signals"));
    RetryTask.Builder retry = parseRetry(request, body);
    var planner =
        new ResetPlanner(
            body.getText("step"),
            body.getOptionalBoolean("discard_signals"),
            retry.getAttribution());
    // The request ID must not depend on the plan, which can differ between two attempts.
    Command.Builder command = request.addRequestId(Command.newBuilder().setRetryTask(retry));
    return readEvents(request, planner::addEvent)
        .compose(
            task ->
                switch (planner.planReset(task.getSummary())) {
                  case ResetPlanner.Planned(ResetPlan plan) ->
                      submitAction(taskId, command.setRetryTask(retry.setReset(plan)));
                  case ResetPlanner.Repeated _ ->
                      Future.succeededFuture(createAcknowledgement(202, taskId));
                  case ResetPlanner.Refused(String reason) ->
                      throw new ApiException(
                          ErrorCode.INVALID_TASK_STATE,
                          "Cannot reset the task with id=%s: %s.".formatted(taskId, reason));
                });
  }

  public Future<ApiResponse> skipCompensation(ApiRequest request) {
    String reason = request.parseFields(List.of("reason")).getText("reason");
    return submitSkip(request, request.createAttribution(reason), MAX_SKIP_ATTEMPTS);
  }

  /** Plans again if the history changes first, as it does when the command is delivered twice. */
  private Future<ApiResponse> submitSkip(
      ApiRequest request, Attribution attribution, int remainingAttempts) {
    String taskId = request.getPathParameter("id");
    String stepName = request.getPathParameter("step_name");
    var planner = new SkipPlanner(stepName);
    return readEvents(request, planner::addEvent)
        .compose(
            task ->
                switch (planner.planSkip(task.getSummary(), attribution)) {
                  case SkipPlanner.Planned(SkipCompensation skip) ->
                      submitAction(taskId, Command.newBuilder().setSkipCompensation(skip))
                          .recover(
                              failure ->
                                  remainingAttempts > 1
                                          && failure instanceof ApiException e
                                          && e.getCode() == ErrorCode.INVALID_TASK_STATE
                                      ? submitSkip(request, attribution, remainingAttempts - 1)
                                      : Future.failedFuture(failure));
                  case SkipPlanner.Repeated _ ->
                      Future.succeededFuture(createAcknowledgement(202, taskId));
                  case SkipPlanner.Refused(String reason) ->
                      throw new ApiException(
                          ErrorCode.INVALID_TASK_STATE,
                          "Cannot skip the compensation of step \"%s\" in the task with id=%s: %s."
                              .formatted(stepName, taskId, reason));
                });
  }

  /** Passes every event of the request's task to {@code consumer}, without its payload. */
  private Future<TaskSnapshot> readEvents(ApiRequest request, Consumer<HistoryEvent> consumer) {
    var read = GetTask.newBuilder().setTaskId(request.getPathParameter("id")).setOmitPayloads(true);
    return new HistoryPager(shards, request.getMemory(), read, /* allowStale= */ false)
        .streamPages(
            page -> {
              page.getEventsList().forEach(consumer);
              return Future.succeededFuture();
            });
  }

  public Future<ApiResponse> deletePayloads(ApiRequest request) {
    String taskId = request.getPathParameter("id");
    String reason = request.parseFields(List.of("reason")).getText("reason");
    DeletePayloads deletion =
        DeletePayloads.newBuilder()
            .setTaskId(taskId)
            .setAttribution(request.createAttribution(reason))
            .build();
    // No history remains to record this action. The text format escapes the ID and the reason.
    logger.info("Payload deletion requested: {}", TextFormat.shortDebugString(deletion));
    return shards
        .submitCommand(taskId, Command.newBuilder().setDeletePayloads(deletion))
        .map(_ -> createAcknowledgement(200, taskId));
  }

  private static RetryTask.Builder parseRetry(ApiRequest request, JsonBody body) {
    return RetryTask.newBuilder()
        .setTaskId(request.getPathParameter("id"))
        .setAttribution(request.createAttribution(body.getText("reason")))
        .setTypeVersion(body.getOptionalInteger("type_version", 1, Integer.MAX_VALUE));
  }

  private Future<ApiResponse> submitAction(String taskId, Command.Builder command) {
    return shards.submitCommand(taskId, command).map(_ -> createAcknowledgement(202, taskId));
  }

  static ApiResponse createAcknowledgement(int statusCode, String taskId) {
    return ApiResponse.createJson(statusCode, json -> json.writeStringField("id", taskId));
  }
}
