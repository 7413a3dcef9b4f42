package dev.baton.server.http.document;

import dev.baton.protocol.EffectProgressed;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.StepScheduled;
import dev.baton.protocol.StepState;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The current state of one step, folded from a task's history. */
record StepView(
    StepScheduled scheduled,
    long scheduledAtMillis,
    EffectProgressed progress,
    @Nullable HistoryEvent completion,
    boolean isConflicted) {
  private static final EffectProgressed NO_PROGRESS =
      EffectProgressed.newBuilder().setState(StepState.STEP_STATE_PENDING).build();

  /** Returns the step that {@code event} schedules. */
  static StepView createScheduled(HistoryEvent event) {
    return new StepView(event.getStepScheduled(), event.getTimeMillis(), NO_PROGRESS, null, false);
  }

  /** Returns the state after {@code event}, which must concern this step. */
  StepView applyEvent(HistoryEvent event) {
    return new StepView(
        scheduled,
        scheduledAtMillis,
        event.hasEffectProgressed() ? event.getEffectProgressed() : progress,
        event.hasStepCompleted() ? event : completion,
        event.hasEffectConflicted()
            ? !event.getEffectConflicted().getAcknowledged()
            : isConflicted);
  }

  /** A takeover lists effects without writing an event for each. */
  StepView applyListing(EffectSummary unresolvedEffect) {
    EffectProgressed listed =
        EffectProgressed.newBuilder()
            .setState(StepState.STEP_STATE_UNRESOLVED)
            .setReason(unresolvedEffect.getReason())
            .setAttempt(unresolvedEffect.getAttemptCount())
            .build();
    return new StepView(scheduled, scheduledAtMillis, listed, completion, isConflicted);
  }

  int getEventBytes() {
    return scheduled.getSerializedSize()
        + (completion == null ? 0 : completion.getSerializedSize());
  }

  void writeFields(JsonOutput json, boolean includePayloads) throws IOException {
    StepFields.writeDefinition(json, scheduled);
    json.writeOptionalTime("scheduled_at", scheduledAtMillis);
    if (completion == null) {
      json.writeStringField("state", EnumNames.STEP_STATES.getName(progress.getState()));
      json.writeOptionalText("reason", progress.getReason());
      json.writeOptionalNumber("attempt_count", progress.getAttempt());
    } else {
      json.writeStringField("state", EnumNames.STEP_STATES.getName(StepState.STEP_STATE_COMPLETED));
      json.writeOptionalTime("completed_at", completion.getTimeMillis());
      StepFields.writeCompletion(json, completion.getStepCompleted(), includePayloads);
    }
    if (isConflicted) {
      json.writeBooleanField("conflicted", true);
    }
  }
}
