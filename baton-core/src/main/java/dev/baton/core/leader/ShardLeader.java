package dev.baton.core.leader;

import static dev.baton.protocol.ResultCode.RESULT_CODE_NOT_LEADER;

import dev.baton.core.admission.ShardAdmission;
import dev.baton.core.apply.ApplyObserver;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.apply.Completion;
import dev.baton.core.apply.EntryView;
import dev.baton.core.apply.StateMachine;
import dev.baton.core.port.Election;
import dev.baton.core.port.ReplicatedLog;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.port.ShardSettings;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.DataLoss;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TaskUpdate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A replica's leadership of its shard, for one term. */
public final class ShardLeader implements ApplyObserver {
  public static final CommandResult NOT_LEADER =
      CommandResults.buildRejection(RESULT_CODE_NOT_LEADER, "This server does not lead the shard.");

  private final LeaderContext context;
  private final StateMachine stateMachine;
  private final OwnerNotifier owners;
  private final GroupAssigner assigner;
  private final CallDispatcher dispatcher;
  private final ReconciliationScheduler reconciliation;
  private final UpdateProposer updates;
  private final LoadTracker loads;
  private final TimerScheduler timers;
  private final TaskPrefetcher prefetcher;
  private final SuspensionResumer resumer;
  private final CommandAdmission admission;
  private final InheritedPermits inheritedPermits;
  private final InFlightValidator inFlightCalls;
  private final StartProposer starts;
  private final UpdateReplies updateReplies;
  private final ScheduleRunner schedules;
  private final MessageSender messages;
  private final DeliveryProposer deliveries;

  private @Nullable Handover handover;

  /** The state does not show yet which calls and timers to hold. */
  private boolean isDataLossUnapplied;

  /** The parts of a replica that outlive a term. */
  public record ReplicaParts(
      ShardSettings settings,
      ShardEnvironment environment,
      TermStartClock clock,
      ResultOutbox outbox,
      ShardAdmission admission,
      SuspectTasks suspects) {}

  public ShardLeader(
      ReplicaParts replica,
      ShardState state,
      WorkerDirectory workers,
      ReplicatedLog log,
      Election election) {
    long term = election.term();
    long nowNanos = replica.environment().monotonicClock().getNanos();
    ShardClock clock = replica.clock().startTerm(state, election);
    var lease = new SendLease(state.getRecord(), election, nowNanos);
    context =
        new LeaderContext(
            term,
            replica.settings(),
            replica.environment(),
            state,
            clock,
            lease,
            new ProposalQueue(
                log,
                term,
                lease,
                clock,
                new EntryPacer(replica.environment().minimumCommitLatency())));
    context.proposals().raiseEntryFormat(state.getRecord().getFormatVersion());
    owners = new OwnerNotifier(state, replica.settings().shard(), term);
    dispatcher = new CallDispatcher(context, owners, replica.outbox());
    prefetcher = new TaskPrefetcher(context, owners);
    assigner = new GroupAssigner(context, owners, dispatcher, prefetcher, workers, election);
    reconciliation = new ReconciliationScheduler(context, owners, dispatcher);
    loads = new LoadTracker(context, replica.suspects());
    updates = new UpdateProposer(context, owners, dispatcher, reconciliation, loads);
    loads.setWorkers(workers);
    admission = new CommandAdmission(context, replica.admission(), reconciliation);
    timers = new TimerScheduler(context, owners, dispatcher);
    resumer = new SuspensionResumer(context, owners);
    inheritedPermits = new InheritedPermits(context, election, replica.outbox().listOpenTerms());
    inFlightCalls = new InFlightValidator(context, dispatcher, inheritedPermits);
    starts = new StartProposer(context);
    updateReplies = new UpdateReplies(context);
    schedules = new ScheduleRunner(context, this::submitCommand);
    messages = new MessageSender(context);
    deliveries = new DeliveryProposer(context, assigner, dispatcher);
    stateMachine = new StateMachine(replica.settings().clusterName(), state, this);
    DataLoss loss = new DataLossDetector(replica, state, election).findLoss();
    if (loss != null) {
      proposeDataLoss(loss);
    }
  }

  public long getTerm() {
    return context.term();
  }

  /**
   * Returns whether {@code entry} is the oldest proposal of this leader that is not applied yet.
   */
  public boolean isNextEntry(long term, LogEntry entry) {
    return term == context.term() && context.proposals().isNextEntry(entry.getSequence());
  }

  public void applyEntry(long index, EntryView entry) {
    long nowNanos = context.getNanos();
    long proposedAtNanos = context.proposals().acknowledgeEntry(nowNanos);
    context
        .lease()
        .recordCommit(
            proposedAtNanos, entry.getOtherFields().getSendLeaseExtensionMillis(), nowNanos);
    context.environment().metrics().recordCommitLatency(nowNanos - proposedAtNanos);
    stateMachine.applyEntry(index, context.term(), entry);
    updateReplies.sendNewReplies(index);
  }

  public void setWorkers(WorkerDirectory workers) {
    assigner.setWorkers(workers);
    loads.setWorkers(workers);
  }

  public boolean isOwner(WorkerSession session) {
    return context.state().getOwnership().getGroups().stream()
        .anyMatch(group -> session.equals(owners.findOwner(group)));
  }

  /** Returns null unless {@code session} owns the task and {@code execution} is its current one. */
  public @Nullable LoadDecision recordLoad(
      WorkerSession session, ExecutionId execution, boolean isIsolated) {
    Task task = updates.findOwnedTask(session, execution);
    return task == null ? null : loads.recordLoad(task, session, isIsolated);
  }

  public void submitUpdate(WorkerSession session, TaskUpdate update) {
    // The term would end before the worker has used a local permit.
    if (!context.lease().isReleased()
        && (handover == null || !StepRules.requestsLocalPermit(update))) {
      timers.proposeOverdueTimeout(update.getExecution().getTaskId());
      updates.proposeUpdate(session, update);
    }
  }

  public void submitCommand(Command command, Consumer<CommandResult> callback) {
    boolean changesVersion = command.getRetryTask().getTypeVersion() != 0;
    // Only the expiry of its send lease revokes the permits of a former leader.
    boolean revokesPermits =
        changesVersion
            || command.hasResolveEffect()
            || command.hasResendEffect()
            || command.hasCancelTask()
            || command.hasTerminateTask()
            || (command.hasDeliverMessages()
                && DeliveryProposer.revokesPermits(command.getDeliverMessages()))
            || command.getSetProviderPaused().getPaused();
    if (context.lease().isReleased() || (revokesPermits && !mayChangeEpochs())) {
      callback.accept(NOT_LEADER);
      return;
    }
    if (command.hasGatewayReport()) {
      // A confirmation counts even if the results are refused, and needs no commit.
      inheritedPermits.confirmTerms(command.getGatewayReport().getOpenTermsList());
      if (command.getGatewayReport().getAttemptsCount() == 0) {
        callback.accept(CommandResults.OK);
        return;
      }
    }
    Command versioned = command.hasStartTask() ? assigner.selectVersion(command) : command;
    CommandResult refusal = admission.findRefusal(versioned, assigner.getWorkers());
    if (refusal == null && command.hasResolveEffect()) {
      refusal =
          command.getResolveEffect().getAcknowledgeConflict()
              ? new AcknowledgementValidator(context).findRefusal(command)
              : inFlightCalls.findRefusal(command.getResolveEffect());
    } else if (refusal == null && command.hasResendEffect()) {
      refusal = inFlightCalls.findRefusal(command.getResendEffect());
    }
    if (refusal != null) {
      callback.accept(refusal);
    } else if (command.hasStartTask()) {
      starts.submitStart(versioned, callback);
    } else if (command.hasPutSchedule() || command.hasDeleteSchedule()) {
      schedules.proposeChange(command, callback);
    } else if (command.getSignalTask().getIsUpdate()) {
      updateReplies.proposeUpdate(command, callback);
    } else if (command.hasResolveEffect()) {
      dispatcher.proposeResolution(command, callback);
    } else if (command.hasCancelTask()) {
      dispatcher.proposeCancellation(command, callback);
    } else if (command.hasTerminateTask()) {
      dispatcher.proposeRevocation(command.getTerminateTask().getTaskId(), command, callback);
    } else if (command.getSetProviderPaused().getPaused()) {
      dispatcher.proposePause(command, callback);
    } else if (command.hasGatewayReport()) {
      dispatcher.proposeGatewayReport(command, callback);
    } else if (command.hasDeliverMessages()) {
      deliveries.proposeDelivery(command.getDeliverMessages(), callback);
    } else if (changesVersion) {
      assigner.proposeVersionChange(command, callback);
    } else {
      context.proposals().addCommand(command, callback);
    }
  }

  public void tick() {
    ProposalQueue proposals = context.proposals();
    context.clock().sampleWallClocks();
    proposals.raiseEntryFormat(context.environment().peers().getCommonEntryFormat());
    updateReplies.releaseDueResults();
    starts.proposeStarts();
    if (!context.lease().isReleased() && !isDataLossUnapplied) {
      inheritedPermits.proposeExpiries(reconciliation::scheduleUnsentCalls);
      if (handover == null && mayChangeEpochs()) {
        assigner.proposeTransfers();
        reconciliation.startDueActions();
        resumer.proposeRetries();
        schedules.proposeDueTimes();
        prefetcher.announceTimers(context.clock().getMillis());
      }
      timers.proposeDueCommands(context.clock().getMillis());
      messages.sendDueBatches();
      if (context.lease().isRenewalRequested() && proposals.isIdle()) {
        proposals.proposeEntry(context.getNanos());
      }
    }
    if (handover != null) {
      handover.releaseLeaseIfDue();
    }
    proposals.proposeQueuedCommands(context.getNanos());
    if (handover != null) {
      handover.finishIfProposed();
    }
  }

  /** See {@link dev.baton.core.Shard#prepareHandover}. */
  public boolean prepareHandover(Runnable onPrepared) {
    if (handover != null || !mayChangeEpochs()) {
      return false;
    }
    // The successor would wait for a failed leader to confirm its permits.
    inheritedPermits.proposeExpiries(reconciliation::scheduleUnsentCalls);
    handover = new Handover(context, dispatcher, onPrepared);
    return true;
  }

  public void stopLeading() {
    context.lease().release();
    context.state().getOwnership().getGroups().forEach(owners::revokeGroup);
    context.proposals().abortCommands();
    updateReplies.releaseAllResults();
    starts.proposeStarts();
    dispatcher.reportUnusedPermits();
  }

  @Override
  public void onCommandApplied(CommandResult result) {
    context.proposals().completeCommand(result);
  }

  @Override
  public void onTaskStarted(Task task, TaskSpecification specification) {
    assigner.requestOwner(task.getGroup());
    owners.announceStart(task, specification);
    context.environment().metrics().recordTaskStart(specification.getType());
  }

  @Override
  public void onScheduleSkipped() {
    context.environment().metrics().recordScheduleSkip();
  }

  @Override
  public void onStateChanged(Task task) {
    if (!task.isActive()) {
      long ageMillis = context.state().getCalendarMillis(task) - task.getStartedAtMillis();
      context
          .environment()
          .metrics()
          .recordTaskOutcome(task.getType(), task.getProgress().getState(), ageMillis);
      context.environment().tracer().recordStop(task, ageMillis);
    }
  }

  @Override
  public void onOwnerChanged(Task task) {
    context.environment().tracer().recordTakeover(task);
  }

  @Override
  public void onExecutionInvalidated(Task task) {
    if (!task.isActive()) {
      loads.removeTask(task);
    }
    owners.restartExecution(task);
  }

  @Override
  public void onStepCompleted(
      Task task, int stepIndex, StepKind kind, int attemptCount, Completion completion) {
    owners.announceCompletion(task, stepIndex, kind, attemptCount, completion);
  }

  @Override
  public void onLocalPermit(OpenStep step, boolean isGranted) {
    owners.announcePermit(step, isGranted);
  }

  @Override
  public void onCompensationDeferred(OpenStep step) {
    owners.announceDeferral(step);
  }

  @Override
  public void onCallWaiting(OpenStep step) {
    reconciliation.scheduleCall(step);
  }

  @Override
  public void onCallClosed(OpenStep step) {
    dispatcher.revokePermit(step);
    reconciliation.removeCall(step);
  }

  private void proposeDataLoss(DataLoss loss) {
    isDataLossUnapplied = true;
    context
        .proposals()
        .addCommand(
            Command.newBuilder()
                .setRecordDataLoss(
                    loss.toBuilder()
                        .setShard(context.settings().shard())
                        .setShardCount(context.settings().shardCount()))
                .build(),
            result -> isDataLossUnapplied = false);
  }

  private boolean mayChangeEpochs() {
    return context.lease().haveEarlierLeasesExpired(context.getNanos());
  }
}
