package dev.baton.server.http.document;

import com.google.protobuf.ByteString;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The steps of a status document. Those before the first open step are held as JSON, which a read
 * only copies.
 *
 * @param renderedArray a JSON array of the first {@code renderedCount} steps
 */
record StepList(
    boolean includePayloads,
    int renderedCount,
    ByteString renderedArray,
    List<StepView> laterSteps) {
  /** Estimates both a step's objects and its JSON, without payloads. */
  private static final int STEP_OVERHEAD_BYTES = 400;

  static StepList createEmpty(boolean includePayloads) {
    return new StepList(includePayloads, 0, ByteString.copyFromUtf8("[]"), List.of());
  }

  /** Only a conflict changes a completed step. */
  boolean changesRenderedStep(HistoryEvent event) {
    return event.hasEffectConflicted()
        && event.getEffectConflicted().getStepIndex() < renderedCount;
  }

  /** None of {@code events} may change a rendered step. */
  StepList applyEvents(List<HistoryEvent> events) {
    List<StepView> steps = new ArrayList<>(laterSteps);
    for (HistoryEvent event : events) {
      int stepIndex = EventDocuments.getStepIndex(event);
      if (event.hasStepScheduled()) {
        steps.add(StepView.createScheduled(event));
      } else if (stepIndex >= 0) {
        int offset = stepIndex - renderedCount;
        steps.set(offset, steps.get(offset).applyEvent(event));
      }
    }
    List<StepView> completedSteps =
        steps.stream().takeWhile(step -> step.completion() != null).toList();
    return new StepList(
        includePayloads,
        renderedCount + completedSteps.size(),
        completedSteps.isEmpty()
            ? renderedArray
            : JsonOutput.renderValue(json -> writeArray(json, completedSteps)),
        List.copyOf(steps.subList(completedSteps.size(), steps.size())));
  }

  int estimateBytes() {
    return renderedArray.size()
        + laterSteps.stream().mapToInt(step -> STEP_OVERHEAD_BYTES + step.getEventBytes()).sum();
  }

  void writeField(JsonOutput json, List<EffectSummary> unresolvedEffects) throws IOException {
    List<StepView> steps = new ArrayList<>(laterSteps);
    for (EffectSummary effect : unresolvedEffects) {
      int offset = effect.getStep().getStepIndex() - renderedCount;
      steps.set(offset, steps.get(offset).applyListing(effect));
    }
    json.writeFieldName("steps");
    writeArray(json, steps);
  }

  private void writeArray(JsonOutput json, List<StepView> additionalSteps) throws IOException {
    json.writeStartArray();
    if (renderedCount > 0) {
      json.writeValidatedJson(renderedArray.substring(1, renderedArray.size() - 1));
    }
    for (StepView step : additionalSteps) {
      json.writeStartObject();
      step.writeFields(json, includePayloads);
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
