package dev.baton.core.leader;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static java.util.Objects.requireNonNull;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.apply.StopReasons;
import dev.baton.core.leader.CallDispatcher.ProposedPermit;
import dev.baton.core.port.EffectGateway;
import dev.baton.core.port.ProviderPolicy;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.Task;
import dev.baton.protocol.Command;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.InitialPermit;
import dev.baton.protocol.InputBodies;
import dev.baton.protocol.Limits;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.UpdateTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Proposes workers' updates, each with permits for the calls that the gateway can take at once. */
final class UpdateProposer {
  private final LeaderContext context;
  private final OwnerNotifier owners;
  private final CallDispatcher dispatcher;
  private final ReconciliationScheduler reconciliation;
  private final LoadTracker loads;
  private final SignalPredictor signals;

  UpdateProposer(
      LeaderContext context,
      OwnerNotifier owners,
      CallDispatcher dispatcher,
      ReconciliationScheduler reconciliation,
      LoadTracker loads) {
    this.context = context;
    this.owners = owners;
    this.dispatcher = dispatcher;
    this.reconciliation = reconciliation;
    this.loads = loads;
    signals = new SignalPredictor(context.state(), owners);
  }

  /** Returns the task if {@code session} owns it and {@code execution} is its current one. */
  @Nullable Task findOwnedTask(WorkerSession session, ExecutionId execution) {
    Task task = context.state().getTasks().findLiveTask(execution.getTaskId());
    return task != null
            && owners.isCurrentExecution(task, execution)
            && session.equals(owners.findOwner(task.getGroup()))
        ? task
        : null;
  }

  void proposeUpdate(WorkerSession session, TaskUpdate update) {
    Task task = findOwnedTask(session, update.getExecution());
    if (task == null) {
      context.environment().metrics().recordFencedUpdate();
      return;
    }
    if (!StepRules.requestsLocalPermit(update)) {
      loads.removeTask(task);
    }
    String error =
        task.getProgress().getHasSkippedCompensation() && ignoresSkips(session)
            ? "The worker's SDK is too old for a task with a skipped compensation."
            : UpdateValidator.findError(task, update, context.getGateway());
    if (error != null) {
      proposeSuspension(task, update, error);
      return;
    }
    UpdateTask.Builder command =
        UpdateTask.newBuilder()
            .setUpdate(InputBodies.removeBodies(correctFinalState(task, update)));
    List<ProposedPermit> permits = new ArrayList<>(update.getStepsCount());
    for (int offset = 0; offset < update.getStepsCount(); offset++) {
      ProposedPermit permit = tryReservePermit(task, update, offset);
      if (permit != null) {
        permits.add(permit);
        command.addPermits(
            InitialPermit.newBuilder()
                .setStepIndex(permit.stepId().getStepIndex())
                .setPolicy(permit.policy()));
      }
    }
    Map<Integer, Integer> speculativeSignals = signals.showQueuedSignals(task, update);
    if (!speculativeSignals.isEmpty()) {
      command.putAllSpeculativeSignals(speculativeSignals);
    }
    context
        .proposals()
        .addCommand(
            Command.newBuilder().setUpdateTask(command).build(),
            result -> {
              signals.finishUpdate(task, update, speculativeSignals);
              for (ProposedPermit permit : permits) {
                StepDefinition step =
                    update.getSteps(permit.stepId().getStepIndex() - update.getFirstStepIndex());
                dispatcher.settlePermit(permit, step.getRequest(), result);
              }
            });
  }

  /** A worker of protocol 3 would take a skip for a retry, and send the compensation again. */
  private static boolean ignoresSkips(WorkerSession session) {
    return session.getHello().getFormatVersion() == 3;
  }

  /**
   * A worker of 866e7f8 reports a failure with the recorded reason whenever code returns after a
   * decision to compensate, also if the server made that decision because of a cancellation.
   */
  private static TaskUpdate correctFinalState(Task task, TaskUpdate update) {
    StateChanged change = update.getStateChange();
    if (change.getState() != TASK_STATE_FAILED
        || !task.getProgress().getCancelRequested()
        || !StopReasons.isStopReason(change.getReason())) {
      return update;
    }
    return update.toBuilder()
        .setStateChange(change.toBuilder().setState(TASK_STATE_CANCELLED))
        .build();
  }

  private @Nullable ProposedPermit tryReservePermit(Task task, TaskUpdate update, int offset) {
    StepDefinition step = update.getSteps(offset);
    String provider = step.getRequest().getProvider();
    if (!OpenStep.isCallKind(step.getKind())
        || step.getLocal()
        || context.lease().areGrantsStopped()
        || context.state().isProviderPaused(provider)) {
      return null;
    }
    ProviderPolicy policy = context.getGateway().getPolicy(provider);
    if (policy == null) {
      return null;
    }
    EffectGateway.Reservation reservation =
        reconciliation.tryReserveNewCall(task, step.getRequest(), offset);
    if (reservation == null) {
      return null;
    }
    Assignment assignment = requireNonNull(owners.findAssignment(task.getGroup()));
    return new ProposedPermit(
        task.buildStepId(update.getFirstStepIndex() + offset),
        1,
        CallDispatcher.buildSendPolicy(policy, step.getRequest().getMethod()),
        assignment,
        reservation,
        context.getNanos());
  }

  private void proposeSuspension(Task task, TaskUpdate update, String reason) {
    TaskUpdate.Builder suspension =
        TaskUpdate.newBuilder()
            .setExecution(update.getExecution())
            .setFirstStepIndex(update.getFirstStepIndex())
            .setStateChange(
                StateChanged.newBuilder().setState(TASK_STATE_SUSPENDED).setReason(reason));
    UpdateTask.Builder refusal = UpdateTask.newBuilder().setUpdate(suspension).setIsRefusal(true);
    if (update.getStepsCount() == 1
        && update.getSteps(0).getCompensation()
        && update.getSteps(0).getNameBytes().size() <= Limits.MAX_NAME_BYTES) {
      refusal.setRefusedCompensation(update.getSteps(0).toBuilder().clearRequest());
    }
    context
        .proposals()
        .addCommand(
            Command.newBuilder().setUpdateTask(refusal).build(),
            result -> {
              if (CommandResults.isOk(result)) {
                owners.restartExecution(task);
              }
            });
  }
}
