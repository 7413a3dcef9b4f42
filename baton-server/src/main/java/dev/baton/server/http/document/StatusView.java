package dev.baton.server.http.document;

import com.google.protobuf.ByteString;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskState;
import java.io.IOException;
import java.util.List;

/**
 * What a status document shows of the events before {@link #getNextSequence}. It is immutable, and
 * so are those events, so a later read of the task needs only the events that follow.
 */
public final class StatusView {
  private static final long ANY_INSTANCE = 0;
  private static final StatusView EMPTY_WITH_PAYLOADS = new StatusView(true);
  private static final StatusView EMPTY_WITHOUT_PAYLOADS = new StatusView(false);

  private final long instance;
  private final int nextSequence;
  private final ByteString input;
  private final StateChanged lastChange;
  private final boolean isCancelRequested;
  private final boolean hasTimedOut;
  private final StepList steps;
  private final int sizeBytes;

  private StatusView(boolean includePayloads) {
    instance = ANY_INSTANCE;
    // Of the first event, which is usually the largest, the document shows only the input.
    nextSequence = includePayloads ? 0 : 1;
    input = ByteString.EMPTY;
    lastChange = StateChanged.getDefaultInstance();
    isCancelRequested = false;
    hasTimedOut = false;
    steps = StepList.createEmpty(includePayloads);
    sizeBytes = 0;
  }

  private StatusView(StatusView previous, TaskSnapshot task) {
    List<HistoryEvent> events = task.getEventsList();
    instance = task.getSummary().getInstance();
    nextSequence = previous.nextSequence + events.size();
    input = previous.nextSequence == 0 ? events.getFirst().getStarted().getInput() : previous.input;
    StateChanged change = previous.lastChange;
    boolean hasCancelRequest = previous.isCancelRequested;
    boolean hasTimeout = previous.hasTimedOut;
    for (HistoryEvent event : events) {
      change = event.hasStateChanged() ? event.getStateChanged() : change;
      hasCancelRequest |= event.hasCancelRequested();
      hasTimeout |= event.getCancelRequested().getTimedOut();
    }
    lastChange = change;
    isCancelRequested = hasCancelRequest;
    hasTimedOut = hasTimeout;
    steps = previous.steps.applyEvents(events);
    sizeBytes = input.size() + lastChange.getSerializedSize() + steps.estimateBytes();
  }

  public static StatusView getEmpty(boolean includePayloads) {
    return includePayloads ? EMPTY_WITH_PAYLOADS : EMPTY_WITHOUT_PAYLOADS;
  }

  public int getNextSequence() {
    return nextSequence;
  }

  /** Returns false if the ID now names another task. */
  public boolean canApply(TaskSnapshot task) {
    return instance == ANY_INSTANCE || instance == task.getSummary().getInstance();
  }

  /** {@code task} must hold consecutive events from {@link #getNextSequence} on. */
  public StatusView applyEvents(TaskSnapshot task) {
    return task.getEventsCount() == 0 ? this : new StatusView(this, task);
  }

  /** Estimates the memory that this view retains, which is at least its part of the document. */
  public int estimateBytes() {
    return sizeBytes;
  }

  /** {@code task} must describe the task after the events that have been applied. */
  public void writeStatus(JsonOutput json, TaskSnapshot task) throws IOException {
    TaskDocuments.writeSummary(json, task.getSummary());
    json.writeOptionalText("reason", TaskDocuments.describeReason(task.getSummary(), lastChange));
    if (lastChange.getUncompensatedStepNamesCount() > 0) {
      json.writeScalars("uncompensated_steps", lastChange.getUncompensatedStepNamesList());
    }
    if (isCancelRequested) {
      json.writeBooleanField("cancel_requested", true);
    }
    if (hasTimedOut) {
      json.writeBooleanField("timed_out", true);
    }
    if (steps.includePayloads()) {
      json.writeValidatedJson("input", input);
      boolean isSuspended = lastChange.getState() == TaskState.TASK_STATE_SUSPENDED;
      json.writePayload(isSuspended ? "exception" : "result", lastChange.getResult());
    }
    steps.writeField(json, task.getUnresolvedEffectsList());
    json.writeObjects(
        "unresolved_effects", task.getUnresolvedEffectsList(), EffectDocuments::writeSummary);
  }
}
