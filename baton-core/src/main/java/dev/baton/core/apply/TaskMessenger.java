package dev.baton.core.apply;

import static dev.baton.protocol.ChildAction.CHILD_ACTION_CANCEL;
import static dev.baton.protocol.ChildAction.CHILD_ACTION_COMPENSATE;
import static dev.baton.protocol.ChildAction.CHILD_ACTION_RELEASE;
import static dev.baton.protocol.ChildAction.CHILD_ACTION_TERMINATE;
import static dev.baton.protocol.Interruption.INTERRUPTION_NONE;
import static dev.baton.protocol.Interruption.INTERRUPTION_TASK_STOPPING;
import static dev.baton.protocol.StepKind.STEP_KIND_CHILD;
import static dev.baton.protocol.StepKind.STEP_KIND_SEND_SIGNAL;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.DataLosses;
import dev.baton.core.state.MessageOutbox;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StoredValues;
import dev.baton.core.state.Task;
import dev.baton.protocol.ChildAction;
import dev.baton.protocol.ChildStatus;
import dev.baton.protocol.Command;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.OutboundMessage;
import dev.baton.protocol.ParentLink;
import dev.baton.protocol.ReportChild;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StateChangedOrBuilder;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StopChild;
import dev.baton.protocol.TaskProgress;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Queues what a task has to tell its children, its parent and the recipients of its signals. {@link
 * ChildApplier} applies those messages.
 *
 * <p>Invariant: each open child step has a message in the outbox, or its child has received that
 * message and will report its end.
 */
final class TaskMessenger {
  private final ShardState state;
  private final StepTransitions steps;

  TaskMessenger(ShardState state, StepTransitions steps) {
    this.state = state;
    this.steps = steps;
  }

  static boolean isMessageKind(StepKind kind) {
    return kind == STEP_KIND_CHILD || kind == STEP_KIND_SEND_SIGNAL;
  }

  /** Returns whether {@code task} can still ask for the compensation of a completed child. */
  static boolean mayCompensateChildren(Task task) {
    return !task.isFinished() || task.isRetainedByParent();
  }

  /** Returns the {@code fan_out} of the children among {@code newSteps}, or 0 if there are none. */
  static long computeFanOut(Task task, List<StepView> newSteps) {
    int childCount = 0;
    for (int index = 0; index < newSteps.size(); index++) {
      StepView step = newSteps.get(index);
      childCount += step.kind == STEP_KIND_CHILD && !step.isCompensation ? 1 : 0;
    }
    return childCount == 0 ? 0 : (long) getFanOut(task) * (task.getOpenStepCount() + childCount);
  }

  /** Opens a child step or a step that sends a signal. */
  void openStep(Task task, StepDefinition definition, OpenStepRecord.Builder record, long fanOut) {
    if (definition.getKind() == STEP_KIND_SEND_SIGNAL) {
      sendSignal(state.getSteps().createStep(task, record.build()), definition);
      return;
    }
    record.setChildTaskId(definition.getTargetTaskId()).setCompensatesChild(!definition.hasChild());
    if (definition.getCompensation()) {
      record.setDeferralAtMillis(
          state.getTimeMillis() + StepTransitions.COMPENSATION_DEFERRAL_MILLIS);
    }
    OpenStep step = state.getSteps().createStep(task, record.build());
    if (definition.hasChild()) {
      StartTask start = buildStart(step, definition, Math.max(getFanOut(task), (int) fanOut));
      state
          .getAttachments()
          .putValue(task, StateKeys.encodeChildStartKey(step), start.toByteArray());
      sendStart(step, start);
    } else {
      sendStop(step, CHILD_ACTION_COMPENSATE);
    }
  }

  /** Only a termination completes the step before the other task has answered. */
  void interruptStep(OpenStep step) {
    boolean isChild = step.getKind() == STEP_KIND_CHILD;
    if (step.getTask().getProgress().getTerminated()) {
      if (isChild) {
        sendStop(step, CHILD_ACTION_TERMINATE);
      }
      completeStep(step, StepTransitions.buildInterruptedResult(INTERRUPTION_TASK_STOPPING));
    } else if (isChild && step.getRecord().getInterruption() == INTERRUPTION_NONE) {
      steps.updateChildStep(
          step, step.getRecord().toBuilder().setInterruption(INTERRUPTION_TASK_STOPPING));
      sendStop(step, CHILD_ACTION_CANCEL);
    }
  }

  void completeStep(OpenStep step, StepResult result) {
    if (step.getKind() == STEP_KIND_CHILD && !step.getRecord().getCompensatesChild()) {
      state.getAttachments().deleteValue(step.getTask(), StateKeys.encodeChildStartKey(step));
    }
    steps.completeStep(step, result);
  }

  /** Must follow each change of a task's state, from {@code previousState}. */
  void announceState(Task task, TaskState previousState, StateChangedOrBuilder change) {
    boolean wasHalted =
        previousState == TASK_STATE_SUSPENDED || previousState == TASK_STATE_COMPENSATION_FAILED;
    if (task.isActive() && !wasHalted) {
      return;
    }
    ParentLink parent = task.findParent();
    if (parent != null) {
      reportState(task, parent, change);
    }
    if (!mayCompensateChildren(task)) {
      releaseChildren(task);
    }
  }

  /** Returns null unless {@code child} has finished, and its history is retained. */
  @Nullable ReportChild findFinalReport(Task child) {
    byte[] value =
        child.isFinished()
            ? state
                .getTransaction()
                .getIndexValue(StateKeys.encodeChildReportKey(child.getInstance()))
            : null;
    return value == null ? null : StoredValues.parseValue(ReportChild.parser(), value);
  }

  void sendReport(ReportChild report) {
    state
        .getOutbox()
        .addMessage(report.getParent().getTaskId(), Command.newBuilder().setReportChild(report));
  }

  void sendStop(OpenStep step, ChildAction action) {
    String childTaskId = step.getRecord().getChildTaskId();
    OutboundMessage.Builder message =
        MessageOutbox.buildMessage(
            childTaskId,
            buildStop(
                buildLink(step.getTask()).setStepIndex(step.getIndex()).build(),
                childTaskId,
                action));
    if (action == CHILD_ACTION_COMPENSATE) {
      message.setStep(step.buildId());
    }
    state.getOutbox().addMessage(message.build());
  }

  void sendRelease(ParentLink parent, String childTaskId) {
    state.getOutbox().addMessage(childTaskId, buildStop(parent, childTaskId, CHILD_ACTION_RELEASE));
  }

  /** Remembers a child that stays live until {@link #releaseChildren}. */
  void retainChild(Task parent, String childTaskId) {
    if (!hasRetainedChildren(parent)) {
      state
          .getTasks()
          .editProgress(parent)
          .editMessage(progress -> progress.setHasRetainedChildren(true));
    }
    state
        .getTransaction()
        .putValue(
            Keyspace.INDEX,
            StateKeys.encodeRetainedChildKey(parent.getInstance(), childTaskId),
            childTaskId.getBytes(UTF_8));
  }

  void forgetChild(Task parent, String childTaskId) {
    state
        .getTransaction()
        .deleteValue(
            Keyspace.INDEX, StateKeys.encodeRetainedChildKey(parent.getInstance(), childTaskId));
  }

  void releaseChildren(Task parent) {
    if (!hasRetainedChildren(parent)) {
      return;
    }
    byte[] prefix = StateKeys.encodeRetainedChildKey(parent.getInstance(), "");
    List<String> childTaskIds = new ArrayList<>();
    state
        .getTransaction()
        .scanIndex(
            prefix,
            StateKeys.computePrefixEnd(prefix),
            (key, value) -> childTaskIds.add(new String(value, UTF_8)));
    ParentLink link = buildLink(parent).build();
    for (String childTaskId : childTaskIds) {
      forgetChild(parent, childTaskId);
      sendRelease(link, childTaskId);
    }
  }

  /** Restores this class's invariant for a child step after either shard has lost writes. */
  void repeatMessages(OpenStep step) {
    if (step.getRecord().getCompensatesChild()) {
      sendStop(step, CHILD_ACTION_COMPENSATE);
      return;
    }
    byte[] value =
        requireNonNull(state.getTransaction().getIndexValue(StateKeys.encodeChildStartKey(step)));
    StartTask.Builder start = StoredValues.parseValue(StartTask.parser(), value).toBuilder();
    start.getSpecificationBuilder().getParentBuilder().setMayHaveStarted(true);
    sendStart(step, start.build());
    if (step.getRecord().getInterruption() != INTERRUPTION_NONE) {
      sendStop(step, CHILD_ACTION_CANCEL);
    }
  }

  private void reportState(Task child, ParentLink parent, StateChangedOrBuilder change) {
    boolean isCompleted = change.getState() == TASK_STATE_COMPLETED;
    boolean isCompensable = isCompleted && !change.getHasNoCompensations();
    WireReader compensationIndex =
        child.getProgress().findField(TaskProgress.COMPENSATION_STEP_INDEX_FIELD_NUMBER);
    ReportChild report =
        ReportChild.newBuilder()
            .setParent(
                compensationIndex.isPresent()
                    ? parent.toBuilder().setStepIndex(compensationIndex.getInt()).build()
                    : parent)
            .setChildTaskId(child.getId())
            .setStatus(
                ChildStatus.newBuilder()
                    .setState(change.getState())
                    .setReason(change.getReason())
                    .setCompensable(isCompensable)
                    .setTerminated(child.getProgress().getTerminated()))
            .setResult(isCompleted ? change.getResult() : ByteString.EMPTY)
            .build();
    if (isCompensable) {
      state
          .getTasks()
          .editProgress(child)
          .editMessage(progress -> progress.setRetainedByParent(true));
    }
    if (child.isFinished()) {
      state
          .getAttachments()
          .putValue(
              child, StateKeys.encodeChildReportKey(child.getInstance()), report.toByteArray());
    }
    sendReport(report);
  }

  private StartTask buildStart(OpenStep step, StepDefinition definition, int fanOut) {
    Task task = step.getTask();
    ParentLink.Builder link =
        buildLink(task)
            .setStepIndex(step.getIndex())
            .setScheduledAtMillis(state.getCalendarMillis())
            .setDepth(task.getAncestorCount() + 1)
            .setFanOut(fanOut)
            .setMayHaveStarted(DataLosses.mayHaveStartedChild(state, task));
    // No other task's step and no client's start has this digest.
    byte[] digest =
        Hashing.sha256()
            .newHasher()
            .putLong(link.getInstance())
            .putString(task.getId(), UTF_8)
            .hash()
            .asBytes();
    return StartTask.newBuilder()
        .setTaskId(definition.getTargetTaskId())
        .setSpecification(
            definition.getChild().toBuilder().setParent(link).setTraceParent(task.getTraceParent()))
        .setDigest(ByteString.copyFrom(digest))
        .build();
  }

  private void sendStart(OpenStep step, StartTask start) {
    state
        .getOutbox()
        .addMessage(
            MessageOutbox.buildMessage(start.getTaskId(), Command.newBuilder().setStartTask(start))
                .setStep(step.buildId())
                .build());
  }

  /** The ID identifies the step, so the recipient saves the signal once, and needs no digest. */
  private void sendSignal(OpenStep step, StepDefinition definition) {
    Task task = step.getTask();
    SignalTask.Builder signal =
        SignalTask.newBuilder()
            .setTaskId(definition.getTargetTaskId())
            .setName(definition.getSignalName())
            .setSignalId(task.buildIdentity().deriveMessageKey(definition.getName()))
            .setValue(definition.getSignalValue());
    state
        .getOutbox()
        .addMessage(
            MessageOutbox.buildMessage(
                    signal.getTaskId(), Command.newBuilder().setSignalTask(signal))
                .setStep(step.buildId())
                .build());
  }

  private static int getFanOut(Task task) {
    ParentLink parent = task.findParent();
    return parent == null ? 1 : parent.getFanOut();
  }

  private static boolean hasRetainedChildren(Task task) {
    return task.getProgress()
        .findField(TaskProgress.HAS_RETAINED_CHILDREN_FIELD_NUMBER)
        .isPresent();
  }

  private static ParentLink.Builder buildLink(Task parent) {
    return ParentLink.newBuilder()
        .setTaskId(parent.getId())
        .setInstance(parent.buildIdentity().instance());
  }

  private static Command.Builder buildStop(
      ParentLink parent, String childTaskId, ChildAction action) {
    return Command.newBuilder()
        .setStopChild(
            StopChild.newBuilder().setParent(parent).setTaskId(childTaskId).setAction(action));
  }
}
