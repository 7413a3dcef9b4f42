package dev.baton.server.http.document;

import com.google.common.base.Ascii;
import dev.baton.protocol.EffectConflicted;
import dev.baton.protocol.EffectProgressed;
import dev.baton.protocol.Header;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepScheduled;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.UpdateReply;
import java.io.IOException;
import java.util.stream.Collectors;

/** The events of a task's history. */
public final class EventDocuments {
  private static final int NO_STEP = -1;

  private EventDocuments() {}

  public static void writeEvent(JsonOutput json, HistoryEvent event, boolean includePayloads)
      throws IOException {
    json.writeNumberField("sequence", event.getSequence());
    json.writeStringField("event", Ascii.toLowerCase(event.getKindCase().name()));
    json.writeOptionalTime("time", event.getTimeMillis());
    json.writeNumberField("owner_epoch", event.getOwnerEpoch());
    if (getStepIndex(event) != NO_STEP) {
      json.writeNumberField("step_index", getStepIndex(event));
    }
    switch (event.getKindCase()) {
      case STARTED -> writeStart(json, event.getStarted(), includePayloads);
      case STEP_SCHEDULED -> writeSchedule(json, event.getStepScheduled(), includePayloads);
      case STEP_COMPLETED ->
          StepFields.writeCompletion(json, event.getStepCompleted(), includePayloads);
      case EFFECT_PROGRESSED -> writeProgress(json, event.getEffectProgressed(), includePayloads);
      case SIGNAL_RECEIVED -> {
        json.writeStringField("signal", event.getSignalReceived().getName());
        json.writeOptionalText("signal_id", event.getSignalReceived().getSignalId());
      }
      case UPDATE_RECEIVED -> {
        json.writeStringField("update", event.getUpdateReceived().getName());
        json.writeStringField("update_id", event.getUpdateReceived().getSignalId());
      }
      case UPDATE_ANSWERED -> {
        json.writeStringField("update", event.getUpdateAnswered().getName());
        json.writeStringField("update_id", event.getUpdateAnswered().getUpdateId());
        json.writeFieldName("reply");
        writeReplyObject(json, event.getUpdateAnswered().getReply(), includePayloads);
      }
      case CANCEL_REQUESTED -> {
        json.writeBooleanField("timed_out", event.getCancelRequested().getTimedOut());
        json.writeAttribution("requested_by", event.getCancelRequested().getAttribution());
      }
      case STATE_CHANGED -> writeStateChange(json, event.getStateChanged(), includePayloads);
      case EFFECT_CONFLICTED -> writeConflict(json, event.getEffectConflicted(), includePayloads);
      case STEPS_DISCARDED -> {
        json.writeNumberField("first_step_index", event.getStepsDiscarded().getFirstStepIndex());
        json.writeNumberField("end_step_index", event.getStepsDiscarded().getEndStepIndex());
        json.writeAttribution("requested_by", event.getStepsDiscarded().getAttribution());
      }
      case TASK_RELEASED -> json.writeAttribution("requested_by", event.getTaskReleased());
      case COMPENSATION_SKIPPED -> {
        json.writeStringField("compensated_step", event.getCompensationSkipped().getStepName());
        json.writeAttribution("requested_by", event.getCompensationSkipped().getAttribution());
      }
      case WAIT_WITHDRAWN, KIND_NOT_SET -> {}
    }
  }

  public static void writeUpdateReply(JsonOutput json, UpdateReply reply, boolean includePayloads)
      throws IOException {
    json.writeStringField("state", reply.getRejected() ? "rejected" : "completed");
    if (includePayloads && reply.getRejected()) {
      json.writeStringField("reason", reply.getValue().toStringUtf8());
    } else if (includePayloads) {
      json.writePayload("result", reply.getValue());
    }
  }

  static void writeReplyObject(JsonOutput json, UpdateReply reply, boolean includePayloads)
      throws IOException {
    json.writeStartObject();
    writeUpdateReply(json, reply, includePayloads);
    json.writeEndObject();
  }

  /** Returns a negative value for an event that concerns no step. */
  public static int getStepIndex(HistoryEvent event) {
    return switch (event.getKindCase()) {
      case STEP_SCHEDULED -> event.getStepScheduled().getStepIndex();
      case STEP_COMPLETED -> event.getStepCompleted().getStepIndex();
      case EFFECT_PROGRESSED -> event.getEffectProgressed().getStepIndex();
      case EFFECT_CONFLICTED -> event.getEffectConflicted().getStepIndex();
      case WAIT_WITHDRAWN -> event.getWaitWithdrawn().getStepIndex();
      case UPDATE_ANSWERED ->
          event.getUpdateAnswered().hasStepIndex()
              ? event.getUpdateAnswered().getStepIndex()
              : NO_STEP;
      default -> NO_STEP;
    };
  }

  private static void writeStart(JsonOutput json, TaskSpecification task, boolean includePayloads)
      throws IOException {
    json.writeStringField("type", task.getType());
    json.writeTextMap("labels", task.getLabelsMap());
    json.writeOptionalText("parent_task_id", task.getParent().getTaskId());
    json.writeOptionalNumber("timeout_ms", task.getTimeoutMillis());
    json.writeOptionalText("traceparent", task.getTraceParent());
    if (includePayloads) {
      json.writeValidatedJson("input", task.getInput());
    }
  }

  private static void writeSchedule(JsonOutput json, StepScheduled step, boolean includePayloads)
      throws IOException {
    ProviderRequest request = step.getDefinition().getRequest();
    StepFields.writeDefinition(json, step);
    json.writeOptionalText("content_type", request.getContentType());
    if (includePayloads) {
      if (request.getHeadersCount() > 0) {
        json.writeTextMap(
            "headers",
            request.getHeadersList().stream()
                .collect(
                    Collectors.groupingBy(
                        Header::getName,
                        Collectors.mapping(Header::getValue, Collectors.joining(", ")))));
      }
      json.writePayload("body", request.getBody());
      json.writePayload("input", step.getDefinition().getChild().getInput());
      json.writePayload("value", step.getDefinition().getSignalValue());
    }
  }

  private static void writeProgress(
      JsonOutput json, EffectProgressed progress, boolean includePayloads) throws IOException {
    json.writeStringField("state", EnumNames.STEP_STATES.getName(progress.getState()));
    json.writeNumberField("attempt", progress.getAttempt());
    json.writeOptionalText("reason", progress.getReason());
    if (progress.getDeferred()) {
      json.writeBooleanField("deferred", true);
    }
    json.writeAttribution("resent_by", progress.getResentBy());
    StepFields.writeResponse(
        json,
        progress.getResponse().toBuilder().setStatusCode(progress.getStatusCode()).build(),
        includePayloads);
  }

  private static void writeStateChange(
      JsonOutput json, StateChanged change, boolean includePayloads) throws IOException {
    json.writeStringField("state", EnumNames.TASK_STATES.getName(change.getState()));
    json.writeOptionalText("reason", change.getReason());
    json.writeAttribution("requested_by", change.getAttribution());
    if (change.getContinuesAsNewRun()) {
      json.writeBooleanField("continued", true);
    }
    if (includePayloads) {
      json.writePayload("value", change.getResult());
    }
  }

  private static void writeConflict(
      JsonOutput json, EffectConflicted conflict, boolean includePayloads) throws IOException {
    StepFields.writeResponse(json, conflict.getResponse(), includePayloads);
    json.writeBooleanField("acknowledged", conflict.getAcknowledged());
    json.writeAttribution("reported_by", conflict.getAttribution());
  }
}
