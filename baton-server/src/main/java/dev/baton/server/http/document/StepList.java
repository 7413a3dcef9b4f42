package dev.baton.server.http.document;

import com.google.protobuf.ByteString;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.UpdateReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The steps of a status document. Completed ones are held as JSON, which a read only copies, and
 * which has payloads only if the document does.
 */
record StepList(boolean includePayloads, List<Entry> entries) {
  /** Estimates an open step's objects and its JSON, without payloads. */
  private static final int OPEN_STEP_OVERHEAD_BYTES = 400;

  private static final int RENDERED_BYTES_PER_EVENT = 200;
  private static final int RENDERED_STEP_OVERHEAD_BYTES = 80;
  private static final ByteString CONFLICTED_SUFFIX =
      ByteString.copyFromUtf8(",\"conflicted\":true}");

  private static final ByteString DISCARDED_PREFIX =
      ByteString.copyFromUtf8("{\"discarded\":true,");

  private static final ByteString REPLY_FIELD = ByteString.copyFromUtf8(",\"reply\":");
  private static final ByteString OBJECT_END = ByteString.copyFromUtf8("}");
  private static final String RESULT_FIELD = ",\"result\":";
  private static final String WITHDRAWN_RESULT =
      "{\"outcome\":\"not_applied\",\"interruption\":\"withdrawn\"}";

  private sealed interface Entry {}

  private record Open(StepView step) implements Entry {}

  /** A conflict can be acknowledged, so {@code object} is rendered without it. */
  private record Completed(ByteString object, boolean isConflicted) implements Entry {}

  static StepList createEmpty(boolean includePayloads) {
    return new StepList(includePayloads, List.of());
  }

  StepList applyEvents(List<HistoryEvent> events) {
    try (var json = JsonOutput.createForValues(events.size() * RENDERED_BYTES_PER_EVENT)) {
      return applyEvents(events, json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private StepList applyEvents(List<HistoryEvent> events, JsonOutput json) throws IOException {
    List<Entry> steps = new ArrayList<>(entries);
    for (HistoryEvent event : events) {
      int stepIndex = EventDocuments.getStepIndex(event);
      if (event.hasStepScheduled()) {
        steps.add(new Open(StepView.createScheduled(event)));
      } else if (event.hasStepsDiscarded()) {
        steps
            .subList(event.getStepsDiscarded().getFirstStepIndex(), steps.size())
            .replaceAll(StepList::markDiscarded);
      } else if (stepIndex >= 0) {
        steps.set(stepIndex, applyEvent(steps.get(stepIndex), event, json));
      }
    }
    return new StepList(includePayloads, steps);
  }

  int estimateBytes() {
    int sizeBytes = 0;
    for (Entry entry : entries) {
      sizeBytes +=
          switch (entry) {
            case Open(StepView step) -> OPEN_STEP_OVERHEAD_BYTES + step.getEventBytes();
            case Completed(ByteString object, _) -> RENDERED_STEP_OVERHEAD_BYTES + object.size();
          };
    }
    return sizeBytes;
  }

  void writeField(JsonOutput json, List<EffectSummary> unresolvedEffects) throws IOException {
    List<Entry> steps = new ArrayList<>(entries);
    for (EffectSummary effect : unresolvedEffects) {
      int stepIndex = effect.getStep().getStepIndex();
      if (steps.get(stepIndex) instanceof Open(StepView step)) {
        steps.set(stepIndex, new Open(step.applyListing(effect)));
      }
    }
    json.writeArrayFieldStart("steps");
    for (Entry entry : steps) {
      switch (entry) {
        case Open(StepView step) -> writeStep(json, step);
        case Completed(ByteString object, boolean isConflicted) ->
            json.writeValidatedJson(
                isConflicted
                    ? object.substring(0, object.size() - 1).concat(CONFLICTED_SUFFIX)
                    : object);
      }
    }
    json.writeEndArray();
  }

  private Entry applyEvent(Entry entry, HistoryEvent event, JsonOutput json) throws IOException {
    return switch (entry) {
      case Open(StepView step) when event.hasStepCompleted() ->
          new Completed(json.renderValue(_ -> writeStep(json, step.applyEvent(event))), false);
      case Open(StepView step) -> new Open(step.applyEvent(event));
      case Completed(ByteString object, _) when event.hasEffectConflicted() ->
          new Completed(object, !event.getEffectConflicted().getAcknowledged());
      case Completed(ByteString object, _) when event.hasWaitWithdrawn() ->
          new Completed(markWithdrawn(object), false);
      case Completed(ByteString object, _) when event.hasUpdateAnswered() ->
          new Completed(addReply(object, event.getUpdateAnswered().getReply(), json), false);
      case Completed completed -> completed;
    };
  }

  private ByteString addReply(ByteString object, UpdateReply reply, JsonOutput json)
      throws IOException {
    return ByteString.copyFrom(
        List.of(
            object.substring(0, object.size() - 1),
            REPLY_FIELD,
            json.renderValue(_ -> EventDocuments.writeReplyObject(json, reply, includePayloads)),
            OBJECT_END));
  }

  /** Only a reply follows a step's result, and a JSON string cannot contain its unescaped name. */
  private static ByteString markWithdrawn(ByteString object) {
    String json = object.toStringUtf8();
    return ByteString.copyFromUtf8(
        json.substring(0, json.indexOf(RESULT_FIELD)) + RESULT_FIELD + WITHDRAWN_RESULT + "}");
  }

  /** A reset completes every step that it discards, and its range can include an earlier one's. */
  private static Entry markDiscarded(Entry entry) {
    return entry instanceof Completed(ByteString object, boolean isConflicted)
            && !object.startsWith(DISCARDED_PREFIX)
        ? new Completed(DISCARDED_PREFIX.concat(object.substring(1)), isConflicted)
        : entry;
  }

  private void writeStep(JsonOutput json, StepView step) throws IOException {
    json.writeStartObject();
    step.writeFields(json, includePayloads);
    json.writeEndObject();
  }
}
