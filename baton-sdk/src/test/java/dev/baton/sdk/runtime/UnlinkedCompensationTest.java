package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StepScheduled;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskUpdate;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.TaskFailedException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replays histories whose compensations lack {@code compensated_step_name}. */
class UnlinkedCompensationTest extends RuntimeFixture {
  private static final EffectRequest<?> HOLD = EffectRequest.delete("shop", "/hold");

  private final TaskHistory.Builder history = createHistory(ID);
  private int stepCount;

  private void addEvent(HistoryEvent.Builder event) {
    history.addEvents(event.build().toByteString());
  }

  private void addStateChange(TaskState state) {
    addEvent(HistoryEvent.newBuilder().setStateChanged(StateChanged.newBuilder().setState(state)));
  }

  private void addEffect(String name, Outcome outcome) {
    var definition =
        StepDefinitions.createCall(name, StepKind.STEP_KIND_EFFECT, HOLD)
            .setCompensation(name.startsWith("compensate:"));
    addEvent(
        HistoryEvent.newBuilder()
            .setStepScheduled(StepScheduled.newBuilder().setDefinition(definition)));
    addEvent(
        HistoryEvent.newBuilder()
            .setStepCompleted(
                StepCompleted.newBuilder()
                    .setStepIndex(stepCount++)
                    .setResult(StepResult.newBuilder().setOutcome(outcome))));
  }

  private void addEffects(List<String> names) {
    names.forEach(name -> addEffect(name, Outcome.OUTCOME_SUCCEEDED));
    addStateChange(TaskState.TASK_STATE_COMPENSATING);
    openSession(
        (context, input) -> {
          for (String name : names) {
            context.runEffect(
                name,
                HOLD.withCompensation(reply -> EffectRequest.delete("shop", "/{name}", name)));
          }
          throw new TaskFailedException("sold out");
        });
  }

  private void addRetriedSeatCompensation() {
    addEffect("compensate:seat", Outcome.OUTCOME_DECLINED);
    addStateChange(TaskState.TASK_STATE_COMPENSATION_FAILED);
    addStateChange(TaskState.TASK_STATE_COMPENSATING);
    addEffect("compensate:seat#2", Outcome.OUTCOME_SUCCEEDED);
  }

  private TaskUpdate replayHistory() {
    wakeTask(ID);
    takeMessages();
    sendHistory(history);
    return takeOnlyUpdate();
  }

  @Test
  void repeatsNeitherOfTwoCompensationsWithOneName() {
    addEffects(List.of("seat", "seat#2"));
    addEffect("compensate:seat#2", Outcome.OUTCOME_SUCCEEDED);
    addRetriedSeatCompensation();

    TaskUpdate update = replayHistory();

    assertThat(update.getStepsList()).isEmpty();
    assertThat(update.getStateChange().getState()).isEqualTo(TaskState.TASK_STATE_FAILED);
  }

  @Test
  void doesNotMistakeARetryForAnotherEffectsCompensation() {
    addEffects(List.of("seat#2", "seat"));
    addRetriedSeatCompensation();

    assertThat(replayHistory().getStepsList())
        .extracting(step -> step.getName() + " " + step.getRequest().getPath())
        .containsExactly("compensate:seat#2#2 /seat%232");
  }
}
