package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.protocol.DiscardedSteps;
import dev.baton.protocol.EffectConflicted;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.InputBodies;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.RunIdentity;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskType;
import dev.baton.sdk.legacy.LegacyMapping;
import dev.baton.sdk.legacy.SetOrder;
import dev.baton.sdk.mapping.ValueMapping;
import dev.baton.sdk.mapping.ValueReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The part of a loaded history that the task's code has not yet replayed. */
final class RecordedHistory {
  /**
   * A step of the history, with the definition under which it was scheduled.
   *
   * @param isRequired it precedes the decision to compensate, so the replay must request it
   */
  record RecordedStep(StepDefinition definition, Step step, boolean isRequired) {}

  private final long startedAtMillis;
  private final long runSeed;
  private final String traceParent;
  private final Set<String> startLabelKeys;
  private final @Nullable String parentTaskId;
  private TaskType taskType;
  private final Map<String, RecordedStep> stepsByName = new LinkedHashMap<>();
  private ByteString input;
  private long lastStepAtMillis;
  private @Nullable String compensationReason;
  private @Nullable String suspensionReason;
  private @Nullable RecordedCompensations compensations;
  private TaskState stateAfterCompensations = TaskState.TASK_STATE_FAILED;
  private int mappingVersion = ValueMapping.VERSION;
  private @Nullable LegacyMapping legacyMapping;

  /** Also adds the history's steps and results to {@code steps}. */
  RecordedHistory(int typeVersion, List<HistoryEvent> events, StepTable steps) {
    TaskSpecification specification = events.getFirst().getStarted();
    taskType =
        TaskType.newBuilder().setName(specification.getType()).setVersion(typeVersion).build();
    startedAtMillis = events.getFirst().getTimeMillis();
    runSeed = specification.getRunSeed();
    traceParent = specification.getTraceParent();
    startLabelKeys = Set.copyOf(specification.getLabelsMap().keySet());
    input = specification.getInput();
    parentTaskId = specification.hasParent() ? specification.getParent().getTaskId() : null;
    // By step index. An operator's outcome can precede an effect's last auxiliary step.
    Map<Integer, LocalEffect> localEffects = new HashMap<>();
    List<Step> stepsByIndex = new ArrayList<>();
    BitSet discardedIndexes = DiscardedSteps.findStepIndexes(events);
    for (HistoryEvent event : events) {
      switch (event.getKindCase()) {
        case STEP_SCHEDULED -> {
          lastStepAtMillis = event.getTimeMillis();
          StepDefinition definition =
              InputBodies.restoreBody(
                  event.getStepScheduled().getDefinition(), specification::getInput);
          int stepIndex = steps.getStepCount();
          if (stepIndex == 0) {
            // Also if a reset has discarded the step, because no later one names the mapping.
            mappingVersion = definition.getMappingVersion();
            legacyMapping = mappingVersion == 0 ? LegacyMapping.selectMapping(definition) : null;
          }
          Step step = steps.addRecordedStep(definition);
          stepsByIndex.add(step);
          if (step.getLocalEffect() != null) {
            localEffects.put(stepIndex, step.getLocalEffect());
          }
          if (definition.hasLocalEffectIndex()) {
            requireNonNull(localEffects.get(definition.getLocalEffectIndex()))
                .recordAuxiliaryStep(definition, step);
          } else if (!discardedIndexes.get(stepIndex)) {
            addStep(definition, step);
          }
        }
        case EFFECT_PROGRESSED -> steps.applyProgress(event.getEffectProgressed());
        case COMPENSATION_SKIPPED ->
            getCompensations().markSkipped(event.getCompensationSkipped().getStepName());
        case STEP_COMPLETED ->
            steps.completeStep(
                event.getStepCompleted().getStepIndex(), event.getStepCompleted().getResult());
        case EFFECT_CONFLICTED ->
            applyConflict(
                event.getEffectConflicted(),
                stepsByIndex.get(event.getEffectConflicted().getStepIndex()));
        case WAIT_WITHDRAWN ->
            stepsByIndex.get(event.getWaitWithdrawn().getStepIndex()).markWithdrawn();
        case CANCEL_REQUESTED -> {
          if (compensationReason == null) {
            stateAfterCompensations = TaskState.TASK_STATE_CANCELLED;
          }
        }
        case STATE_CHANGED -> applyStateChange(event.getStateChanged());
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

  String getTraceParent() {
    return traceParent;
  }

  RunIdentity buildIdentity(ExecutionId id) {
    return RunIdentity.of(
        id.getTaskId(), parentTaskId != null, runSeed, id.getInstance(), startedAtMillis);
  }

  long getStartedAtMillis() {
    return startedAtMillis;
  }

  @Nullable String getParentTaskId() {
    return parentTaskId;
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

  /** Returns the index of an unmatched step, or the highest value if there is none of this name. */
  int findStepIndex(String stepName) {
    RecordedStep recorded = stepsByName.get(stepName);
    return recorded == null ? Integer.MAX_VALUE : recorded.step().getIndex();
  }

  @Nullable RecordedStep takeStep(String stepName) {
    return stepsByName.remove(stepName);
  }

  /** Returns the first unmatched step that is required, or null when the replay is complete. */
  @Nullable String getNextStepName() {
    RecordedStep next = stepsByName.isEmpty() ? null : stepsByName.values().iterator().next();
    return next != null && next.isRequired() ? next.step().getName() : null;
  }

  /** Returns the reason of the task's latest suspension, if it has had one. */
  @Nullable String getSuspensionReason() {
    return suspensionReason;
  }

  /** Returns null unless the task has started to compensate. */
  @Nullable String getCompensationReason() {
    return compensationReason;
  }

  /**
   * Depends on whether a cancellation or the task's timeout preceded the decision to compensate.
   */
  TaskState getStateAfterCompensations() {
    return stateAfterCompensations;
  }

  /** Throws if a newer SDK has begun the task with a mapping that this one lacks. */
  ValueReader createValueReader(Supplier<SetOrder> setOrder) {
    checkState(
        mappingVersion <= ValueMapping.VERSION,
        "mapping_version=%s needs a newer SDK",
        mappingVersion);
    return legacyMapping == null
        ? ValueMapping.INSTANCE
        : legacyMapping.createReader(setOrder.get());
  }

  boolean hasCompensationAttempts() {
    return compensations != null && !compensations.getEffectNames().isEmpty();
  }

  RecordedCompensations getCompensations() {
    if (compensations == null) {
      compensations = new RecordedCompensations();
    }
    return compensations;
  }

  private void addStep(StepDefinition definition, Step step) {
    if (definition.getName().startsWith(StepScheduler.VERSION_STEP_PREFIX)) {
      getCompensations().addVersionStep(definition.getName());
    }
    if (definition.getCompensation()) {
      getCompensations().addAttempt(definition, step, stepsByName.keySet());
    } else {
      if (compensationReason != null) {
        step.detach(); // A compensation function has requested it, and waits for it.
      }
      stepsByName.put(
          definition.getName(), new RecordedStep(definition, step, compensationReason == null));
    }
  }

  /**
   * An acknowledgement says that an operator has reversed an effect that has no compensation yet.
   */
  private void applyConflict(EffectConflicted conflict, Step step) {
    if (conflict.getCompensable()) {
      step.setLateSuccess(
          StepResult.newBuilder()
              .setOutcome(Outcome.OUTCOME_SUCCEEDED)
              .setResponse(conflict.getResponse())
              .build());
    } else if (conflict.getAcknowledged()
        && stepsByName.containsKey(step.getName())
        && getCompensations().getAttempts(step.getName()).isEmpty()) {
      step.setLateSuccess(null);
    }
  }

  private void applyStateChange(StateChanged change) {
    if (change.getState() == TaskState.TASK_STATE_SUSPENDED) {
      suspensionReason = change.getReason();
    }
    if (change.getState() == TaskState.TASK_STATE_COMPENSATING && compensationReason == null) {
      compensationReason = change.getReason();
    }
    if (compensations != null || change.getState() == TaskState.TASK_STATE_COMPENSATION_FAILED) {
      getCompensations().applyStateChange(change);
    }
  }
}
