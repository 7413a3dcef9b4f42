package dev.baton.server.http.document;

import dev.baton.protocol.Interruption;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.ReplyHeaders;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.StepScheduled;
import java.io.IOException;

/** The fields of a step that the status document and the events share. */
final class StepFields {
  private StepFields() {}

  static void writeDefinition(JsonOutput json, StepScheduled step) throws IOException {
    StepDefinition definition = step.getDefinition();
    ProviderRequest request = definition.getRequest();
    json.writeStringField("name", definition.getName());
    json.writeStringField(
        "kind", EnumNames.STEP_KINDS.getName(StepRules.getPublicKind(definition)));
    json.writeOptionalText("effect_key", step.getEffectKey());
    json.writeOptionalText("provider", request.getProvider());
    json.writeOptionalText("method", request.getMethod());
    json.writeOptionalText("path", request.getPath());
    json.writeOptionalText("signal", definition.getSignalName());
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
    json.writeStringField("outcome", EnumNames.OUTCOMES.getName(result.getOutcome()));
    if (result.getInterruption() != Interruption.INTERRUPTION_NONE) {
      json.writeStringField(
          "interruption", EnumNames.INTERRUPTIONS.getName(result.getInterruption()));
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
