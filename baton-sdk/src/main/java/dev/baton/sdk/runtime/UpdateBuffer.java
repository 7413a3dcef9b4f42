package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.Limits;
import dev.baton.protocol.LocalReport;
import dev.baton.protocol.Messages;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.UpdateAnswered;
import dev.baton.protocol.WaitWithdrawal;
import dev.baton.protocol.WorkerMessage;
import dev.baton.sdk.mapping.ValueMapping;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The steps that an execution has not yet sent. Guarded by the execution's monitor. */
final class UpdateBuffer {
  private ExecutionId executionId;
  private Consumer<WorkerMessage> sender;
  private TaskUpdate.@Nullable Builder update;
  private int byteCount;
  private int maxStepCount = Limits.MAX_STEP_COUNT;
  private boolean hasSentUpdate;
  private long updateStamp;

  UpdateBuffer(ExecutionId executionId, Consumer<WorkerMessage> sender) {
    this.executionId = executionId;
    this.sender = sender;
  }

  void changeOwnership(ExecutionId executionId, Consumer<WorkerMessage> sender) {
    this.executionId = executionId;
    this.sender = sender;
  }

  /**
   * Returns the stamp that, with the step count, proves that every update is applied. Returns 0 if
   * the loss of the last update would change neither.
   */
  long getUpdateStamp() {
    return update == null ? updateStamp : 0;
  }

  void setMaxStepCount(int maxStepCount) {
    this.maxStepCount = maxStepCount;
  }

  void addDetachedIndexes(int stepCount, List<Integer> stepIndexes) {
    openUpdate(stepCount).addAllDetachedStepIndexes(stepIndexes);
  }

  void addStep(int stepIndex, StepDefinition definition) {
    int stepBytes = definition.getSerializedSize();
    checkArgument(
        stepBytes <= Limits.MAX_UPDATE_BYTES,
        "Step \"%s\" exceeds the limit of %s bytes",
        definition.getName(),
        Limits.MAX_UPDATE_BYTES);
    checkState(
        stepIndex < maxStepCount,
        "Step \"%s\" exceeds the limit of %s steps. A loop can call continueAsNewRun",
        definition.getName(),
        maxStepCount);
    // The server can refuse a compensation without suspending the task only if it is sent alone.
    if (definition.getCompensation() || byteCount + stepBytes > Limits.MAX_UPDATE_BYTES) {
      flush();
    }
    openUpdate(stepIndex)
        .addSteps(
            stepIndex == 0
                ? definition.toBuilder().setMappingVersion(ValueMapping.VERSION).build()
                : definition);
    byteCount += stepBytes;
  }

  /**
   * The server applies a report before the steps of its update, so earlier steps are sent first.
   */
  void addLocalReport(int stepCount, LocalReport report) {
    flush();
    openUpdate(stepCount).setLocalReport(report);
    byteCount += report.getSerializedSize();
  }

  void addWithdrawal(int stepCount, WaitWithdrawal withdrawal) {
    reserveBytes(stepCount, withdrawal.getSerializedSize()).addWithdrawnWaits(withdrawal);
  }

  void addAnswer(int stepCount, UpdateAnswered answer) {
    reserveBytes(stepCount, answer.getSerializedSize()).addUpdateAnswers(answer);
  }

  void addClosedName(int stepCount, String updateName) {
    openUpdate(stepCount).addClosedUpdateNames(updateName);
  }

  private TaskUpdate.Builder reserveBytes(int stepCount, int addedBytes) {
    if (byteCount + addedBytes > Limits.MAX_UPDATE_BYTES) {
      flush();
    }
    byteCount += addedBytes;
    return openUpdate(stepCount);
  }

  void putLabel(int stepCount, String key, String value) {
    openUpdate(stepCount).putLabels(key, value);
  }

  /**
   * Only an execution's first update may be empty: it answers the load. Later, a stale count costs
   * less than a journal command, namely one load after a takeover.
   */
  void flushAsBlocked(int stepCount, int completedCount) {
    if (update != null || !hasSentUpdate) {
      openUpdate(stepCount).setBlockedAtCompletedCount(completedCount);
      flush();
    }
  }

  /** Does nothing while steps are buffered, since the code may still suspend the task. */
  void answerLoad(int stepCount) {
    if (update == null && !hasSentUpdate) {
      flushAsRunnable(stepCount);
    }
  }

  void flushAsRunnable(int stepCount) {
    openUpdate(stepCount);
    flush();
  }

  void flushWithStateChange(int stepCount, StateChanged change) {
    openUpdate(stepCount).setStateChange(change);
    flush();
  }

  void flush() {
    if (update != null) {
      sender.accept(WorkerMessage.newBuilder().setUpdate(update).build());
      boolean isProvable =
          update.getStepsCount() > 0 || (!hasSentUpdate && StepRules.isEmptyUpdate(update));
      updateStamp = isProvable ? Messages.computeUpdateStamp(executionId) : 0;
      hasSentUpdate |= !StepRules.requestsLocalPermit(update);
      update = null;
      byteCount = 0;
    }
  }

  void dropSteps() {
    if (update != null) {
      update.clearSteps().clearWithdrawnWaits().clearUpdateAnswers().clearClosedUpdateNames();
    }
  }

  private TaskUpdate.Builder openUpdate(int nextStepIndex) {
    if (update == null) {
      update = TaskUpdate.newBuilder().setExecution(executionId).setFirstStepIndex(nextStepIndex);
    }
    return update;
  }
}
