package dev.baton.core.leader;

import static dev.baton.protocol.Interruption.INTERRUPTION_NONE;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.StepKind.STEP_KIND_LOCAL;
import static java.util.Objects.requireNonNull;

import dev.baton.core.apply.Completion;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.Checkpoints;
import dev.baton.core.state.DataLosses;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.OwnershipGroup;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.Checkpoint;
import dev.baton.protocol.EpochsRevoked;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.LocalPermit;
import dev.baton.protocol.Messages;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskNotificationOrBuilder;
import dev.baton.protocol.TaskSpecification;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Maps each group to the session that owns it, and notifies that session of its tasks' events. */
final class OwnerNotifier {
  private static final int TERM_ORDER_PROTOCOL_VERSION = 4;

  private record StepKey(Task task, int stepIndex) {}

  private record Speculation(ExecutionId execution, StepResult result) {}

  private final Map<OwnershipGroup, Assignment> assignments = new HashMap<>();
  private final Map<StepKey, Speculation> speculations = new HashMap<>();
  private final ShardState state;
  private final int shard;
  private final long term;

  OwnerNotifier(ShardState state, int shard, long term) {
    this.state = state;
    this.shard = shard;
    this.term = term;
  }

  /** An older worker would ignore the next leader after an epoch that is never committed. */
  static boolean ordersByTerm(@Nullable WorkerSession owner) {
    return owner == null || owner.getHello().getFormatVersion() >= TERM_ORDER_PROTOCOL_VERSION;
  }

  /** Returns null until this leader has transferred the group, and during a transfer. */
  @Nullable Assignment findAssignment(OwnershipGroup group) {
    return assignments.get(group);
  }

  @Nullable WorkerSession findOwner(OwnershipGroup group) {
    Assignment assignment = assignments.get(group);
    return assignment == null ? null : assignment.getOwner();
  }

  /** Returns whether {@code execution} is current under the epoch that this leader has granted. */
  boolean isCurrentExecution(Task task, ExecutionId execution) {
    Assignment assignment = assignments.get(task.getGroup());
    return assignment != null
        && execution.getTerm() == getVisibleTerm(assignment)
        && task.isCurrentExecution(execution, assignment.getEpoch());
  }

  /** Records a transfer that gives the group {@code epoch}, and wakes its runnable tasks. */
  void assignGroup(OwnershipGroup group, long epoch, @Nullable WorkerSession owner) {
    assignments.put(group, new Assignment(epoch, owner));
    group.getRunnableTasks().forEach(this::restartExecution);
  }

  /** Must be called before a command that supersedes the group's epoch is proposed. */
  void revokeGroup(OwnershipGroup group) {
    Assignment assignment = assignments.remove(group);
    if (assignment == null) {
      return;
    }
    assignment.revoke();
    WorkerSession owner = assignment.getOwner();
    if (owner != null) {
      owner.sendMessage(
          ServerMessage.newBuilder()
              .setRevoked(
                  EpochsRevoked.newBuilder().setShard(shard).addEpochs(assignment.getEpoch()))
              .build());
    }
  }

  void retainGroups(Collection<OwnershipGroup> groups) {
    assignments.keySet().retainAll(new HashSet<>(groups));
  }

  void announceStart(Task task, TaskSpecification specification) {
    sendNotification(
        task,
        TaskNotification.newBuilder()
            .setStarted(specification)
            .setStartedAtMillis(task.getStartedAtMillis()));
  }

  void restartExecution(Task task) {
    TaskNotification.Builder notification = TaskNotification.newBuilder();
    sendNotification(
        task, task.isActive() ? notification.setWake(true) : notification.setDiscard(true));
  }

  /**
   * Shows the owner a result before it is committed, so that the task's next step shares the
   * result's quorum round trip. If this returns true, the caller must at once queue the command
   * that saves the result, marked as speculative.
   */
  boolean showSpeculativeResult(OpenStep step, StepResult result) {
    return showSpeculativeResult(step.getTask(), step.getIndex(), result);
  }

  /** The step need not be saved yet. If it may never be, call {@link #removeSpeculation} later. */
  boolean showSpeculativeResult(Task task, int stepIndex, StepResult result) {
    var key = new StepKey(task, stepIndex);
    if (!task.isActive() || findOwner(task.getGroup()) == null || speculations.containsKey(key)) {
      return false;
    }
    sendNotification(
        task,
        TaskNotification.newBuilder()
            .setSpeculative(StepCompleted.newBuilder().setStepIndex(stepIndex).setResult(result)));
    speculations.put(key, new Speculation(buildExecutionId(task), result));
    return true;
  }

  void removeSpeculation(Task task, int stepIndex) {
    speculations.remove(new StepKey(task, stepIndex));
  }

  void announceCompletion(
      Task task, int stepIndex, StepKind kind, int attemptCount, Completion completion) {
    Speculation speculation = speculations.remove(new StepKey(task, stepIndex));
    if (!task.isActive()) {
      return;
    }
    // Only the worker gives an effect a value.
    boolean hasResult =
        kind == STEP_KIND_LOCAL
            || (kind == STEP_KIND_EFFECT && !completion.getOutline().getValue().isEmpty());
    if (speculation != null && isCurrentExecution(task, speculation.execution())) {
      if (!completion.isSpeculative() && !speculation.result().equals(completion.buildResult())) {
        return; // The speculative command will invalidate the execution.
      }
      hasResult = true;
    }
    TaskNotification.Builder notification = TaskNotification.newBuilder();
    sendNotification(
        task,
        hasResult
            ? notification.setConfirmedStepIndex(stepIndex)
            : notification.setCompleted(completion.buildEvent(stepIndex, attemptCount)));
  }

  void announcePermit(OpenStep step, boolean isGranted) {
    sendNotification(
        step.getTask(),
        TaskNotification.newBuilder()
            .setLocalPermit(
                LocalPermit.newBuilder()
                    .setStepIndex(step.getIndex())
                    .setGranted(isGranted)
                    .setHeld(
                        DataLosses.hasLostAttempt(step)
                            && step.getRecord().getInterruption() == INTERRUPTION_NONE)));
  }

  /** Lets the owner load a task whose sleep is about to end. */
  void announceTimer(Task task) {
    if (task.isActive() && ordersByTerm(findOwner(task.getGroup()))) {
      sendNotification(task, TaskNotification.newBuilder().setPrefetch(true));
    }
  }

  void announceDeferral(OpenStep step) {
    if (step.getTask().isActive()) {
      sendNotification(
          step.getTask(), TaskNotification.newBuilder().setDeferredStepIndex(step.getIndex()));
    }
  }

  private void sendNotification(Task task, TaskNotification.Builder notification) {
    WorkerSession owner = findOwner(task.getGroup());
    if (owner != null) {
      if (task.getUpdateStamp() != Messages.computeUpdateStamp(buildExecutionId(task))) dev.baton.protocol.StageTrace.record(notification.hasPrefetch() ? "F" : notification.hasWake() ? "W" : "N", task.getId()); else if (!notification.hasConfirmedStepIndex() && !notification.hasPrefetch()) dev.baton.protocol.StageTrace.record("N", task.getId());
      ExecutionId execution = buildExecutionId(task);
      notification.setExecution(execution).setHistoryBytes(task.getProgress().getHistoryBytes());
      if (task.getUpdateStamp() != Messages.computeUpdateStamp(execution) && ordersByTerm(owner)) {
        notification.setCheckpoint(buildCheckpoint(task, notification));
      }
      owner.sendMessage(ServerMessage.newBuilder().setNotification(notification).build());
    }
  }

  private Checkpoint.Builder buildCheckpoint(Task task, TaskNotificationOrBuilder notification) {
    Checkpoint.Builder checkpoint = Checkpoints.buildCheckpoint(state, task);
    // The state already has the result that the notification announces.
    return notification.hasCompleted()
            && task.findOpenStep(notification.getCompleted().getStepIndex()) == null
        ? checkpoint.setCompletedCount(checkpoint.getCompletedCount() - 1)
        : checkpoint;
  }

  private long getVisibleTerm(Assignment assignment) {
    return ordersByTerm(assignment.getOwner()) ? term : 0;
  }

  private ExecutionId buildExecutionId(Task task) {
    Assignment assignment = requireNonNull(findAssignment(task.getGroup()));
    return ExecutionId.newBuilder()
        .setShard(shard)
        .setTaskId(task.getId())
        .setInstance(task.getInstance())
        .setTerm(getVisibleTerm(assignment))
        .setEpoch(assignment.getEpoch())
        .setGeneration(task.getProgress().getGeneration())
        .build();
  }
}
