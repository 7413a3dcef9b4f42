package dev.baton.sdk.runtime;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.baton.protocol.DiscardedSteps;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.InputBodies;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskType;
<<<<<<< HEAD
import dev.baton.protocol.json.JsonCodec;
||||||| 866e7f8
=======
import java.util.BitSet;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The part of a loaded history that the task's code has not yet replayed. */
final class RecordedHistory {
  /**
   * A step of the history, with the definition under which it was scheduled.
   *
   * @param isRequired it precedes the decision to compensate, so the replay must request it
   */
  record RecordedStep(StepDefinition definition, Step step, boolean isRequired) {}

  private final Map<String, RecordedStep> stepsByName = new LinkedHashMap<>();
  private final long startedAtMillis;
  private final Set<String> startLabelKeys;
  private TaskType taskType;
  private ByteString input;
<<<<<<< HEAD
  private long lastStepAtMillis;
||||||| 866e7f8
=======
  private @Nullable RecordedCompensations compensations;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  private @Nullable String compensationReason;
<<<<<<< HEAD
  private @Nullable RecordedCompensations compensations;
  private TaskState stateAfterCompensations = TaskState.TASK_STATE_FAILED;
  private JsonCodec valueCodec = JsonCodec.TYPED_VALUE;
||||||| 866e7f8
  private int compensationFailureCount;
=======
  private boolean isCompensatingAfterCancellation;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

  /** Also adds the history's steps and results to {@code steps}. */
  RecordedHistory(int typeVersion, List<HistoryEvent> events, StepTable steps) {
    TaskSpecification specification = events.getFirst().getStarted();
    taskType =
        TaskType.newBuilder().setName(specification.getType()).setVersion(typeVersion).build();
    startedAtMillis = events.getFirst().getTimeMillis();
    startLabelKeys = Set.copyOf(specification.getLabelsMap().keySet());
    input = specification.getInput();
    boolean isCancelled = false;
    BitSet discardedIndexes = DiscardedSteps.findStepIndexes(events);
    for (HistoryEvent event : events) {
      switch (event.getKindCase()) {
        case STEP_SCHEDULED -> {
          lastStepAtMillis = event.getTimeMillis();
          StepDefinition definition =
              InputBodies.restoreBody(
                  event.getStepScheduled().getDefinition(), specification::getInput);
<<<<<<< HEAD
          if (steps.getStepCount() == 0) {
            valueCodec = selectCodec(definition);
          }
          addStep(definition, steps.addRecordedStep(definition));
||||||| 866e7f8
          stepsByName.put(
              definition.getName(),
              new RecordedStep(definition, steps.addRecordedStep(definition)));
=======
          Step step = steps.addRecordedStep(definition);
          if (!discardedIndexes.get(event.getStepScheduled().getStepIndex())) {
            addStep(definition, step);
          }
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
        }
        case STEP_COMPLETED ->
            steps.completeStep(
                event.getStepCompleted().getStepIndex(), event.getStepCompleted().getResult());
<<<<<<< HEAD
        case CANCEL_REQUESTED -> {
          if (compensationReason == null) {
            stateAfterCompensations = TaskState.TASK_STATE_CANCELLED;
          }
        }
        case STATE_CHANGED -> applyStateChange(event.getStateChanged());
||||||| 866e7f8
        case STATE_CHANGED -> applyStateChange(event.getStateChanged());
=======
        case CANCEL_REQUESTED -> isCancelled = true;
        case STATE_CHANGED -> applyStateChange(event.getStateChanged(), isCancelled);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
        default -> {}
      }
    }
  }

  /** Returns the type once, so that a waiting task does not retain it. */
  TaskType takeTaskType() {
    TaskType taken = taskType;
    taskType = TaskType.getDefaultInstance();
    return taken;
  }

  long getStartedAtMillis() {
    return startedAtMillis;
  }

  Set<String> getStartLabelKeys() {
    return startLabelKeys;
  }

  /** Returns the input once, so that only the task's code retains it. */
  ByteString takeInput() {
    ByteString taken = input;
    input = ByteString.EMPTY;
    return taken;
  }

  long getLastStepAtMillis() {
    return lastStepAtMillis;
  }

  boolean hasUnmatchedVersionStep() {
    return stepsByName.keySet().stream()
        .anyMatch(name -> name.startsWith(StepScheduler.VERSION_STEP_PREFIX));
  }

  int getUnmatchedStepCount() {
    return stepsByName.size();
  }

  boolean hasStep(String stepName) {
    return stepsByName.containsKey(stepName);
  }

  @CanIgnoreReturnValue
  @Nullable RecordedStep takeStep(String stepName) {
    return stepsByName.remove(stepName);
  }

  /** Returns the first unmatched step that is required, or null when the replay is complete. */
  @Nullable String getNextStepName() {
    RecordedStep next = stepsByName.isEmpty() ? null : stepsByName.values().iterator().next();
    return next != null && next.isRequired() ? next.step().getName() : null;
<<<<<<< HEAD
||||||| 866e7f8
    return stepsByName.isEmpty() ? null : stepsByName.keySet().iterator().next();
=======
  }

  /** Compensations do not count. */
  boolean hasUnmatchedSteps() {
    return !stepsByName.isEmpty();
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

  /** Returns null unless the task has started to compensate. */
  @Nullable String getCompensationReason() {
    return compensationReason;
  }

<<<<<<< HEAD
  /**
   * Depends on whether a cancellation or the task's timeout preceded the decision to compensate.
   */
  TaskState getStateAfterCompensations() {
    return stateAfterCompensations;
  }

  JsonCodec getValueCodec() {
    return valueCodec;
  }

  RecordedCompensations getCompensations() {
    if (compensations == null) {
      compensations = new RecordedCompensations();
    }
    return compensations;
  }

  private static JsonCodec selectCodec(StepDefinition firstStep) {
    if (!firstStep.getUsesStrictMapping()) {
      return JsonCodec.LENIENT_VALUE;
    }
    if (!firstStep.getChecksHiddenPrimitives()) {
      return JsonCodec.GETTER_CHECKED_VALUE;
    }
    return firstStep.getProbesMissingProperties()
        ? JsonCodec.TYPED_VALUE
        : JsonCodec.PATH_CHECKED_VALUE;
  }

  private void addStep(StepDefinition definition, Step step) {
    if (definition.getName().startsWith(StepScheduler.VERSION_STEP_PREFIX)) {
      getCompensations().addVersionStep(definition.getName());
    }
    if (definition.getCompensation()) {
      getCompensations().addAttempt(definition, step, stepsByName.keySet());
    } else {
      stepsByName.put(
          definition.getName(), new RecordedStep(definition, step, compensationReason == null));
    }
||||||| 866e7f8
  /** The task is running again, so an operator has retried each of these failures. */
  int getCompensationFailureCount() {
    return compensationFailureCount;
=======
  /** Returns whether a cancellation or the task's timeout preceded the decision to compensate. */
  boolean isCompensatingAfterCancellation() {
    return isCompensatingAfterCancellation;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

  RecordedCompensations getCompensations() {
    if (compensations == null) {
      compensations = new RecordedCompensations();
    }
    return compensations;
  }

  private void addStep(StepDefinition definition, Step step) {
    if (definition.getCompensation()) {
      getCompensations().addAttempt(definition, step, stepsByName.keySet());
    } else if (!definition.getName().equals(LocalStepRunner.START_MARKER_NAME) || !step.isLocal()) {
      stepsByName.put(
          definition.getName(), new RecordedStep(definition, step, compensationReason == null));
    }
  }

  private void applyStateChange(StateChanged change, boolean isCancelled) {
    if (change.getState() == TaskState.TASK_STATE_COMPENSATING && compensationReason == null) {
      compensationReason = change.getReason();
      isCompensatingAfterCancellation = isCancelled;
    } else if (change.getState() == TaskState.TASK_STATE_COMPENSATION_FAILED) {
      getCompensations().markFailuresReported();
    }
  }
}
