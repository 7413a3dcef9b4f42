package dev.baton.server.http.document;

import dev.baton.protocol.EffectProgressed;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.StepScheduled;
import dev.baton.protocol.StepState;
import dev.baton.protocol.TaskSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The current state of one step, folded from a task's history. */
final class StepView {
  private final StepScheduled scheduled;
  private final long scheduledAtMillis;
  private StepState openState = StepState.STEP_STATE_PENDING;
  private String reason = "";
  private int attemptCount;
  private boolean isConflicted;
  private @Nullable HistoryEvent completion;

  private StepView(HistoryEvent event) {
    this.scheduled = event.getStepScheduled();
    this.scheduledAtMillis = event.getTimeMillis();
  }

  /** Returns the steps, by index, of a snapshot that holds the whole history. */
  static List<StepView> foldSteps(TaskSnapshot task) {
    List<StepView> steps = new ArrayList<>();
    for (HistoryEvent event : task.getEventsList()) {
      switch (event.getKindCase()) {
        case STEP_SCHEDULED -> steps.add(new StepView(event));
        case STEP_COMPLETED ->
            steps.get(event.getStepCompleted().getStepIndex()).completion = event;
        case EFFECT_PROGRESSED -> {
          EffectProgressed progress = event.getEffectProgressed();
          steps
              .get(progress.getStepIndex())
              .recordProgress(progress.getState(), progress.getReason(), progress.getAttempt());
        }
        case EFFECT_CONFLICTED ->
            steps.get(event.getEffectConflicted().getStepIndex()).isConflicted =
                !event.getEffectConflicted().getAcknowledged();
        default -> {}
      }
    }
    // A takeover lists effects without writing an event for each.
    for (EffectSummary effect : task.getUnresolvedEffectsList()) {
      steps
          .get(effect.getStep().getStepIndex())
          .recordProgress(
              StepState.STEP_STATE_UNRESOLVED, effect.getReason(), effect.getAttemptCount());
    }
    return steps;
  }

  void writeFields(JsonOutput json, boolean includePayloads) throws IOException {
    StepFields.writeDefinition(json, scheduled);
    json.writeOptionalTime("scheduled_at", scheduledAtMillis);
    if (completion == null) {
      json.writeStringField("state", EnumNames.STEP_STATES.getName(openState));
      json.writeOptionalText("reason", reason);
      json.writeOptionalNumber("attempt_count", attemptCount);
    } else {
      json.writeStringField("state", EnumNames.STEP_STATES.getName(StepState.STEP_STATE_COMPLETED));
      json.writeOptionalTime("completed_at", completion.getTimeMillis());
      StepFields.writeCompletion(json, completion.getStepCompleted(), includePayloads);
    }
    if (isConflicted) {
      json.writeBooleanField("conflicted", true);
    }
  }

  private void recordProgress(StepState state, String newReason, int attempt) {
    openState = state;
    reason = newReason;
    attemptCount = attempt;
  }
}
