package dev.baton.server.http.document;

import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepState;
import dev.baton.protocol.TaskSnapshot;
import java.io.IOException;
import java.util.List;

/** An effect's entry in a listing, and the evidence for deciding its outcome. */
public final class EffectDocuments {
  private EffectDocuments() {}

  public static void writeSummary(JsonOutput json, EffectSummary effect) throws IOException {
    json.writeStringField("task_id", effect.getStep().getTaskId());
    json.writeStringField("step_name", effect.getStepName());
    json.writeStringField("provider", effect.getProvider());
    json.writeStringField("effect_key", effect.getEffectKey());
    json.writeStringField("reason", effect.getReason());
    json.writeOptionalTime("unresolved_at", effect.getListedAtMillis());
    json.writeNumberField("attempt_count", effect.getAttemptCount());
    json.writeOptionalNumber("last_status_code", effect.getLastStatusCode());
    json.writeOptionalTime("in_flight_until", effect.getInFlightUntilMillis());
    if (effect.getSavedOutcome() != Outcome.OUTCOME_UNSPECIFIED) {
      json.writeStringField("saved_outcome", EnumNames.OUTCOMES.getName(effect.getSavedOutcome()));
    }
  }

  /** Writes the fields of {@link #writeEvidence} that a conflict's record has without a history. */
  public static void writeExpiredConflict(JsonOutput json, EffectSummary effect)
      throws IOException {
    json.writeStringField("task_id", effect.getStep().getTaskId());
    json.writeStringField("conflict", effect.getReason());
    json.writeObjectFieldStart("step");
    json.writeStringField("name", effect.getStepName());
    json.writeStringField("kind", EnumNames.STEP_KINDS.getName(StepKind.STEP_KIND_EFFECT));
    json.writeStringField("effect_key", effect.getEffectKey());
    json.writeStringField("provider", effect.getProvider());
    json.writeStringField("state", EnumNames.STEP_STATES.getName(StepState.STEP_STATE_COMPLETED));
    json.writeStringField("reason", effect.getReason());
    json.writeOptionalNumber("attempt_count", effect.getAttemptCount());
    json.writeObjectFieldStart("result");
    json.writeStringField("outcome", EnumNames.OUTCOMES.getName(effect.getSavedOutcome()));
    json.writeEndObject();
    json.writeBooleanField("conflicted", true);
    json.writeEndObject();
    json.writeScalars("events", List.of());
  }

  /** Writes the state of the step of {@code found} and its events, which include the request. */
  public static void writeEvidence(
      JsonOutput json, TaskSnapshot task, EffectSummary found, boolean includePayloads)
      throws IOException {
    int stepIndex = found.getStep().getStepIndex();
    List<HistoryEvent> events =
        task.getEventsList().stream()
            .filter(event -> EventDocuments.getStepIndex(event) == stepIndex)
            .toList();
    StepView step = StepView.createScheduled(events.getFirst());
    for (HistoryEvent event : events) {
      step = step.applyEvent(event);
    }
    for (EffectSummary effect : task.getUnresolvedEffectsList()) {
      if (effect.getStep().getStepIndex() == stepIndex) {
        step = step.applyListing(effect);
      }
    }
    json.writeStringField("task_id", task.getSummary().getTaskId());
    json.writeOptionalText("conflict", step.isConflicted() ? found.getListedConflict() : "");
    json.writeObjectFieldStart("step");
    step.writeFields(json, includePayloads);
    json.writeEndObject();
    json.writeObjects(
        "events",
        events,
        (output, event) -> EventDocuments.writeEvent(output, event, includePayloads));
  }
}
