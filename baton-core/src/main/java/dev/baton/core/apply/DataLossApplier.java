package dev.baton.core.apply;

import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;

import com.google.common.collect.Streams;
import dev.baton.core.state.DataLosses;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.DataLoss;
import dev.baton.protocol.DecideDataLoss;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.ReleaseTask;
import dev.baton.protocol.ShardRecord;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.TaskProgress;
import java.util.List;
import java.util.stream.Stream;

/**
 * Applies the commands about writes that may be lost. In those writes a surviving task may have
 * sent any of its remaining effects, so each gets one uncertain attempt that no report can clear.
 * The rules for unknown outcomes then decide whether it is sent, queried or listed.
 */
final class DataLossApplier {

  private final ShardState state;
  private final StepTransitions steps;

  DataLossApplier(ShardState state, StepTransitions steps) {
    this.state = state;
    this.steps = steps;
  }

  CommandResult applyLoss(DataLoss loss) {
    ShardRecord.Builder record = state.editRecord();
    long oldestInstance =
        state
            .getTasks()
            .streamLiveTasks()
            .mapToLong(Task::getFirstInstance)
            .min()
            .orElse(Long.MAX_VALUE);
    List<DataLoss> earlierLosses =
        record.getDataLossesList().stream()
            .filter(
                earlier -> !earlier.getAccepted() || earlier.getLastInstance() >= oldestInstance)
            .toList();
    record
        .clearDataLosses()
        .addAllDataLosses(earlierLosses)
        .addDataLosses(loss)
        .setLastEpoch(record.getLastEpoch() + DataLosses.SKIPPED_EPOCH_COUNT);
    skipLostDueTimes(loss.getAccepted());
    updateOpenEffects();
    return CommandResults.OK;
  }

  CommandResult applyDecision(DecideDataLoss decision) {
    if (!state.isDataLossSuspected()) {
      return CommandResults.DUPLICATE;
    }
    List<DataLoss> losses =
        state.getRecord().getDataLossesList().stream()
            .filter(loss -> loss.getAccepted() || decision.getAccepted())
            .map(loss -> loss.toBuilder().setAccepted(true).build())
            .toList();
    state.editRecord().clearDataLosses().addAllDataLosses(losses);
    skipLostDueTimes(decision.getAccepted());
    updateOpenEffects();
    return CommandResults.OK;
  }

  /**
   * Lets {@code task} send the effects that it schedules from now on. Its open effects keep their
   * lost attempt, and {@link StepTransitions} holds the task again if one turns out to be applied.
   * A second release can extend the first to the task's further children.
   */
  static CommandResult releaseTask(ShardState state, Task task, ReleaseTask release) {
    boolean isHeld = DataLosses.isHeld(state, task);
    TaskProgress earlier = task.getProgress().buildMessage();
    boolean releasesChildren = earlier.getHoldsChildren() && !release.getHoldsChildren();
    String refusal = null;
    if (state.areTimeoutsHeld(task)) {
      refusal = "the disks are unconfirmed. Confirm them or accept the data loss first";
    } else if (!isHeld && earlier.getReleasedAtMillis() != 0) {
      if (!releasesChildren) {
        return CommandResults.DUPLICATE;
      }
    } else if (!isHeld) {
      refusal = "no data loss holds it";
    } else if (task.isActive() && !task.getProgress().getBlocked()) {
      // The operator has not seen its next effect, which is the likeliest to be in the lost writes.
      refusal =
          "its code has not reached its next step. Repeat the request once a worker has run it";
    }
    if (refusal != null) {
      return CommandResults.buildRejection(
          RESULT_CODE_INVALID_TASK_STATE,
          "Cannot release the task with id=%s: %s.",
          task.getId(),
          refusal);
    }
    state
        .getTasks()
        .editProgress(task)
        .editMessage(
            progress -> {
              progress.setHoldsChildren(release.getHoldsChildren());
              if (isHeld) {
                progress
                    .setReleasedAtMillis(state.getTimeMillis())
                    .setReleasedStepCount(progress.getStepCount());
              }
            });
    state.appendEvent(task, HistoryEvent.newBuilder().setTaskReleased(release.getAttribution()));
    return CommandResults.OK;
  }

  /** Returns whether lost writes may have sent a remaining step of {@code task}. */
  boolean mayHaveSent(Task task, StepKind kind) {
    return !DataLosses.listHoldingLosses(state, task, kind, DataLosses.NEW_STEP_INDEX).isEmpty();
  }

  /** Adds the lost attempt to {@code record} and returns true, if it is an effect of a survivor. */
  boolean addLostAttempt(Task task, OpenStepRecord.Builder record) {
    List<DataLoss> losses =
        DataLosses.listHoldingLosses(state, task, record.getKind(), record.getStepIndex());
    if (losses.isEmpty()) {
      return false;
    }
    DataLoss first = losses.getFirst();
    if (record.getUncertainAttemptsCount() == 0) {
      record.clearPolicy().clearReason();
    }
    if (record.getUncertainAttemptsCount() == 0
        || first.getTimeMillis() < record.getUncertainSinceMillis()) {
      record
          .setUncertainSinceMillis(first.getTimeMillis())
          .setCalendarOffsetMillis(first.getCalendarOffsetMillis());
    }
    if (record.getReason().isEmpty()) {
      record.setReason(DataLosses.selectReason(losses));
    }
    if (record.hasResentAfterAttempt()
        && record.getResentAfterAttempt() == record.getAttemptCount()) {
      // The lost writes may have made the resend's attempt, so a repeat must not permit another.
      record.setAttemptCount(record.getAttemptCount() + 1);
    }
    record.addUncertainAttempts(DataLosses.LOST_ATTEMPT);
    return true;
  }

  private void skipLostDueTimes(boolean isAccepted) {
    if (isAccepted && !state.isBeforeFormat7()) {
      state.editRecord().setLossAcceptedAtMillis(state.getCalendarMillis());
    }
  }

  private void updateOpenEffects() {
    for (OpenStep step : listOpenEffects()) {
      OpenStepRecord.Builder record = step.getRecord().toBuilder();
      int lostIndex = record.getUncertainAttemptsList().indexOf(DataLosses.LOST_ATTEMPT);
      if (lostIndex >= 0) {
        record.removeUncertainAttempts(lostIndex);
      }
      if (record.getReason().equals(DataLosses.SUSPECTED_REASON)) {
        record.clearReason();
      }
      if (addLostAttempt(step.getTask(), record)) {
        steps.updateCall(step, record);
      } else if (lostIndex >= 0) {
        restartTimeout(record);
        steps.updateCall(step, record);
        if (record.getLocal()) {
          steps.invalidateExecution(
              step.getTask()); // Its worker requests the denied attempt again.
        }
      }
    }
  }

  private List<OpenStep> listOpenEffects() {
    Stream<OpenStep> localEffects =
        Streams.stream(state.getTasks().getLiveTasks())
            .flatMap(task -> task.getOpenSteps().stream())
            .filter(step -> step.getRecord().getLocal());
    return Stream.concat(state.getSteps().listCalls(call -> true).stream(), localEffects).toList();
  }

  /**
   * An effect that was scheduled after the suspected loss could not be sent before the
   * confirmation. It gets the deadline that it would have if its task had scheduled it now.
   */
  private void restartTimeout(OpenStepRecord.Builder record) {
    // Without an attempt of its own, uncertain_since_millis is the time of the loss.
    boolean isScheduledDuringHold =
        record.getAttemptCount() == 0
            && record.getScheduledAtMillis() > record.getUncertainSinceMillis();
    if (isScheduledDuringHold && record.hasDueAtMillis() && !state.isBeforeFormat6()) {
      long holdMillis = state.getTimeMillis() - record.getScheduledAtMillis();
      record.setDueAtMillis(record.getDueAtMillis() + holdMillis);
    }
  }
}
