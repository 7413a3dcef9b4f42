package dev.baton.core.apply;

import static dev.baton.protocol.ChildAction.CHILD_ACTION_COMPENSATE;
import static dev.baton.protocol.ChildAction.CHILD_ACTION_RELEASE;
import static dev.baton.protocol.Interruption.INTERRUPTION_NONE;
import static dev.baton.protocol.Interruption.INTERRUPTION_TASK_STOPPING;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;
import static dev.baton.protocol.StepKind.STEP_KIND_CHILD;
import static dev.baton.protocol.StepKind.STEP_KIND_SEND_SIGNAL;
import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.CancelRequested;
import dev.baton.protocol.ChildStatus;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.DataLoss;
import dev.baton.protocol.Limits;
import dev.baton.protocol.OutboundMessage;
import dev.baton.protocol.ParentLink;
import dev.baton.protocol.ReportChild;
import dev.baton.protocol.SlotRange;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StopChild;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.TaskProgress;
import dev.baton.protocol.TaskState;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies the messages between parents and children, and their results. Each can arrive again, also
 * after later ones, and after a data loss the two shards can be at different moments.
 */
final class ChildApplier {
  private static final Attribution PARENT =
      Attribution.newBuilder().setActor("baton:parent").build();

  private final ShardState state;
  private final StepTransitions steps;
  private final TaskApplier tasks;
  private final TaskMessenger messenger;

  ChildApplier(ShardState state, StepTransitions steps, TaskApplier tasks) {
    this.state = state;
    this.steps = steps;
    this.tasks = tasks;
    messenger = new TaskMessenger(state, steps);
  }

  /** A repeated start repeats the child's final report, which its parent may have lost. */
  CommandResult applyStart(StartTask start) {
    ParentLink link = start.getSpecification().getParent();
    // This shard may also have lost a delivery that the parent's shard has yet to acknowledge.
    boolean isSurvivor =
        state.getRecord().getDataLossesCount() > 0
            && (link.getMayHaveStarted()
                || link.getScheduledAtMillis() <= state.getRecord().getLossRecordedAtMillis());
    StartTask.Builder marked = start.toBuilder();
    marked.getSpecificationBuilder().getParentBuilder().setMayHaveStarted(isSurvivor);
    CommandResult result = tasks.applyStart(marked.build());
    if (isSurvivor && CommandResults.isOk(result)) {
      state.editRecord().setLastRestartedInstance(state.getRecord().getLastInstance());
    }
    if (result.getCode() != RESULT_CODE_DUPLICATE) {
      return result;
    }
    Task child = requireNonNull(state.getTasks().findTask(start.getTaskId()));
    if (child.isExpired() && link.getMayHaveStarted()) {
      return CommandResults.buildRejection(
          RESULT_CODE_TASK_NOT_FOUND,
          "The child with id=%s has run, and its result has expired.",
          start.getTaskId());
    }
    repeatReport(child);
    return result;
  }

  CommandResult applyStop(StopChild stop) {
    Task child = state.getTasks().findRetainedTask(stop.getTaskId());
    ParentLink parent = child == null ? null : child.findParent();
    if (child == null || parent == null || !isSameTask(parent, stop.getParent())) {
      return CommandResults.rejectUnknownTask(stop.getTaskId());
    }
    CancelRequested cancellation = CancelRequested.newBuilder().setAttribution(PARENT).build();
    if (stop.getAction() == CHILD_ACTION_COMPENSATE
        && (!child.isFinished() || child.isRetainedByParent())) {
      state
          .getTasks()
          .editProgress(child)
          .editMessage(
              progress -> progress.setCompensationStepIndex(stop.getParent().getStepIndex()));
    }
    if (!child.isFinished()) {
      return switch (stop.getAction()) {
        case CHILD_ACTION_CANCEL, CHILD_ACTION_COMPENSATE -> tasks.cancelTask(child, cancellation);
        case CHILD_ACTION_TERMINATE -> tasks.terminateTask(child, PARENT);
        default -> CommandResults.DUPLICATE;
      };
    }
    if (stop.getAction() == CHILD_ACTION_COMPENSATE) {
      return compensateFinishedChild(child, stop.getParent(), cancellation);
    }
    if (stop.getAction() == CHILD_ACTION_RELEASE && child.isRetainedByParent()) {
      state.getTasks().editProgress(child).editMessage(TaskProgress.Builder::clearRetainedByParent);
      messenger.releaseChildren(child);
      return CommandResults.OK;
    }
    return CommandResults.DUPLICATE;
  }

  CommandResult applyReport(ReportChild report) {
    Task parent = findParent(report.getParent());
    if (report.getStatus().getCompensable()) {
      if (parent != null && TaskMessenger.mayCompensateChildren(parent)) {
        messenger.retainChild(parent, report.getChildTaskId());
      } else {
        messenger.sendRelease(report.getParent(), report.getChildTaskId());
      }
    }
    OpenStep step = parent == null ? null : findStep(parent, report);
    if (step == null) {
      return CommandResults.DUPLICATE;
    }
    if (!Task.isFinalState(report.getStatus().getState())) {
      steps.updateChildStep(
          step,
          step.getRecord().toBuilder().setReason(describeDelay(report.getStatus().getState())));
    } else if (step.getRecord().getCompensatesChild()) {
      finishCompensation(step, report.getStatus());
    } else {
      messenger.completeStep(step, buildResult(step, report));
    }
    return CommandResults.OK;
  }

  /**
   * Applies the result of the start, the compensation or the signal that {@code stepId} has sent.
   */
  void applyAcknowledgement(StepId stepId, CommandResult result) {
    OpenStep step = state.getTasks().findOpenStep(stepId);
    if (step == null) {
      return;
    }
    if (!CommandResults.isOk(result) && result.getCode() != RESULT_CODE_DUPLICATE) {
      messenger.completeStep(
          step,
          StepResult.newBuilder()
              .setOutcome(OUTCOME_DECLINED)
              .setRefusal(result.getMessage())
              .build());
    } else if (step.getKind() == STEP_KIND_SEND_SIGNAL) {
      messenger.completeStep(step, StepResult.newBuilder().setOutcome(OUTCOME_SUCCEEDED).build());
    }
  }

  /** Repeats this shard's messages, and asks every other shard to repeat those to this one. */
  void applyLoss(DataLoss loss) {
    if (loss.getShardCount() == 0 || state.isBeforeFormat7()) {
      return;
    }
    state.editRecord().setLossRecordedAtMillis(state.getCalendarMillis());
    repeatMessages(taskId -> true);
    Command.Builder command =
        Command.newBuilder()
            .setRepeatMessages(
                SlotRange.newBuilder()
                    .setFirstSlot(TaskHash.getFirstSlot(loss.getShard(), loss.getShardCount()))
                    .setLastSlot(
                        TaskHash.getFirstSlot(loss.getShard() + 1, loss.getShardCount()) - 1));
    for (int shard = 0; shard < loss.getShardCount(); shard++) {
      if (shard != loss.getShard()) {
        state
            .getOutbox()
            .addMessage(
                OutboundMessage.newBuilder()
                    .setTargetSlot(TaskHash.getFirstSlot(shard, loss.getShardCount()))
                    .setCommand(command)
                    .build());
      }
    }
  }

  CommandResult applyRepetition(SlotRange range) {
    repeatMessages(
        taskId ->
            Integer.compareUnsigned(
                    TaskHash.computeSlot(taskId) - range.getFirstSlot(),
                    range.getLastSlot() - range.getFirstSlot())
                <= 0);
    return CommandResults.OK;
  }

  private void repeatMessages(Predicate<String> isTarget) {
    for (Task task : state.getTasks().getLiveTasks()) {
      for (OpenStep step : task.getOpenSteps()) {
        if (step.getKind() == STEP_KIND_CHILD && isTarget.test(step.getRecord().getChildTaskId())) {
          messenger.repeatMessages(step);
        }
      }
      if (task.isRetainedByParent()
          && isTarget.test(requireNonNull(task.findParent()).getTaskId())) {
        repeatReport(task);
      }
    }
  }

  private void repeatReport(Task child) {
    ReportChild report = messenger.findFinalReport(child);
    if (report != null) {
      messenger.sendReport(report);
    }
  }

  private CommandResult compensateFinishedChild(
      Task child, ParentLink step, CancelRequested cancellation) {
    if (child.isRetainedByParent()) {
      tasks.cancelCompletedTask(child, cancellation);
      return CommandResults.OK;
    }
    ReportChild report = requireNonNull(messenger.findFinalReport(child));
    if (report.getStatus().getCompensable()) {
      return CommandResults.buildRejection(
          RESULT_CODE_INVALID_TASK_STATE,
          "The child with id=%s was released in writes that its parent has lost.",
          child.getId());
    }
    messenger.sendReport(report.toBuilder().setParent(step).build());
    return CommandResults.DUPLICATE;
  }

  private void finishCompensation(OpenStep step, ChildStatus status) {
    if (status.getCompensable()) {
      // The report is a repetition, or the child was still running and has ignored the request.
      messenger.sendStop(step, CHILD_ACTION_COMPENSATE);
      return;
    }
    messenger.forgetChild(step.getTask(), step.getRecord().getChildTaskId());
    messenger.completeStep(
        step,
        StepResult.newBuilder()
            .setOutcome(status.getTerminated() ? OUTCOME_DECLINED : OUTCOME_SUCCEEDED)
            .setChild(status)
            .build());
  }

  private static StepResult buildResult(OpenStep step, ReportChild report) {
    ChildStatus status = report.getStatus();
    StepResult.Builder result = StepResult.newBuilder().setChild(status);
    if (status.getState() == TASK_STATE_COMPLETED) {
      boolean fits =
          step.getTask().getProgress().getHistoryBytes() + report.getResult().size()
              <= Limits.MAX_HISTORY_BYTES_WITH_REPLIES;
      result.getChildBuilder().setResultOmitted(!fits);
      return result
          .setOutcome(OUTCOME_SUCCEEDED)
          .setValue(fits ? report.getResult() : ByteString.EMPTY)
          .build();
    }
    boolean isInterrupted =
        status.getState() == TASK_STATE_CANCELLED
            && step.getRecord().getInterruption() != INTERRUPTION_NONE;
    return isInterrupted
        ? result.setOutcome(OUTCOME_NOT_APPLIED).setInterruption(INTERRUPTION_TASK_STOPPING).build()
        : result.setOutcome(OUTCOME_DECLINED).build();
  }

  private @Nullable Task findParent(ParentLink link) {
    Task task = state.getTasks().findLiveTask(link.getTaskId());
    return task != null && task.buildIdentity().instance() == link.getInstance() ? task : null;
  }

  /** A parent has at most one open step for a child. Only lost writes change that step's index. */
  private @Nullable OpenStep findStep(Task parent, ReportChild report) {
    OpenStep hinted = parent.findOpenStep(report.getParent().getStepIndex());
    if (hinted != null && isStepOf(hinted, report)) {
      return hinted;
    }
    if (state.getRecord().getDataLossesCount() == 0) {
      return null;
    }
    return parent.getOpenSteps().stream()
        .filter(step -> isStepOf(step, report))
        .findFirst()
        .orElse(null);
  }

  private static boolean isStepOf(OpenStep step, ReportChild report) {
    return step.getKind() == STEP_KIND_CHILD
        && step.getChildTaskId().equals(report.getChildTaskId());
  }

  private static boolean isSameTask(ParentLink first, ParentLink second) {
    return first.getTaskId().equals(second.getTaskId())
        && first.getInstance() == second.getInstance();
  }

  private static String describeDelay(TaskState childState) {
    return switch (childState) {
      case TASK_STATE_SUSPENDED -> "child_suspended";
      case TASK_STATE_COMPENSATION_FAILED -> "child_compensation_failed";
      default -> "";
    };
  }
}
