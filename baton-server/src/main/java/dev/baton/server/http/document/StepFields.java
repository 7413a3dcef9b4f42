package dev.baton.server.http.document;

import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;

import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.baton.protocol.Interruption;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.ReplyHeaders;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.StepScheduled;
import java.io.IOException;

/** The fields of a step that the status document and the events share. */
final class StepFields {
  private static final SerializableString NAME = new SerializedString("name");
  private static final SerializableString KIND = new SerializedString("kind");
  private static final SerializableString EFFECT_KEY = new SerializedString("effect_key");
  private static final SerializableString PROVIDER = new SerializedString("provider");
  private static final SerializableString METHOD = new SerializedString("method");
  private static final SerializableString PATH = new SerializedString("path");
  private static final SerializableString SIGNAL = new SerializedString("signal");
  private static final SerializableString UPDATE = new SerializedString("update");
  private static final SerializableString OUTCOME = new SerializedString("outcome");

  private StepFields() {}

  static void writeDefinition(JsonOutput json, StepScheduled step) throws IOException {
    StepDefinition definition = step.getDefinition();
    ProviderRequest request = definition.getRequest();
    json.writeOptionalText(NAME, definition.getName());
    json.writeOptionalText(KIND, EnumNames.STEP_KINDS.getName(StepRules.getPublicKind(definition)));
    json.writeOptionalText(EFFECT_KEY, step.getEffectKey());
    json.writeOptionalText(PROVIDER, request.getProvider());
    json.writeOptionalText(METHOD, request.getMethod());
    json.writeOptionalText(PATH, request.getPath());
    json.writeOptionalText(
        definition.getKind() == StepKind.STEP_KIND_UPDATE ? UPDATE : SIGNAL,
        definition.getSignalName());
    if (!definition.getTargetTaskId().isEmpty()) {
      json.writeStringField(
          definition.getKind() == StepKind.STEP_KIND_CHILD ? "child_task_id" : "recipient_task_id",
          definition.getTargetTaskId());
      json.writeOptionalText("child_type", definition.getChild().getType());
    }
    if (definition.hasDurationMillis()) {
      json.writeNumberField("duration_ms", definition.getDurationMillis());
    }
    if (definition.getCompensation()) {
      json.writeBooleanField("compensation", true);
      json.writeOptionalText("compensated_step", definition.getCompensatedStepName());
    }
  }

  static void writeCompletion(JsonOutput json, StepCompleted completion, boolean includePayloads)
      throws IOException {
    StepResult result = completion.getResult();
    json.writeOptionalNumber("attempt_count", completion.getAttemptCount());
    json.writeAttribution("resolved_by", completion.getAttribution());
    json.writeObjectFieldStart("result");
    json.writeOptionalText(OUTCOME, EnumNames.OUTCOMES.getName(result.getOutcome()));
    if (result.getInterruption() != Interruption.INTERRUPTION_NONE) {
      json.writeStringField(
          "interruption", EnumNames.INTERRUPTIONS.getName(result.getInterruption()));
    }
    json.writeOptionalText("update_id", result.getUpdateId());
    if (result.hasChild()) {
      json.writeStringField(
          "child_state", EnumNames.TASK_STATES.getName(result.getChild().getState()));
      json.writeOptionalText("reason", result.getChild().getReason());
      if (result.getChild().getResultOmitted()) {
        json.writeBooleanField("value_omitted", true);
      }
    } else if (result.getOutcome() == OUTCOME_DECLINED) {
      json.writeOptionalText("reason", result.getRefusal());
    }
    writeResponse(json, result.getResponse(), includePayloads);
    if (includePayloads) {
      json.writePayload("value", result.getValue());
    }
    json.writeEndObject();
  }

  static void writeResponse(JsonOutput json, ProviderResponse response, boolean includePayloads)
      throws IOException {
    json.writeOptionalNumber("status_code", response.getStatusCode());
    json.writeOptionalText("content_type", response.getContentType());
    if (response.getBodyOmitted()) {
      json.writeBooleanField("body_omitted", true);
    }
    if (includePayloads) {
      if (response.getHeadersCount() > 0) {
        json.writeTextMap("headers", ReplyHeaders.convertToMap(response));
      }
      json.writePayload("body", response.getBody());
    }
  }
}
