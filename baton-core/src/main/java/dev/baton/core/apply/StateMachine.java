package dev.baton.core.apply;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.core.state.ShardState;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.ShardRecord;
import dev.baton.protocol.StartTask;
import java.util.function.Function;

/** Applies a shard's committed log entries to its state. */
public final class StateMachine {
  private final ShardState state;
  private final ApplyObserver observer;
  private final TaskApplier tasks;
  private final SignalApplier signals;
  private final ClientUpdateApplier clientUpdates;
  private final UpdateApplier updates;
  private final CallApplier calls;
  private final OutcomeApplier outcomes;
  private final StepTransitions steps;
  private final OwnershipApplier ownership;
  private final ExpiryApplier expiry;
  private final ScheduleApplier schedules;
  private final DataLossApplier losses;
  private final RequestDeduplicator requests;
  private final MessageApplier messages;
  private final ChildApplier children;
  private final Function<Command, CommandResult> parsedCommandApplier = this::applyParsedCommand;

  public StateMachine(String clusterName, ShardState state, ApplyObserver observer) {
    this.state = state;
    this.observer = observer;
    steps = new StepTransitions(state, observer);
    ownership = new OwnershipApplier(state, observer);
    tasks = new TaskApplier(state, observer, steps, ownership);
    signals = new SignalApplier(state, steps);
    clientUpdates = new ClientUpdateApplier(state, signals);
    outcomes = new OutcomeApplier(state, steps);
    calls = new CallApplier(state, steps, outcomes);
    losses = new DataLossApplier(state, steps);
    updates =
        new UpdateApplier(
            clusterName,
            state,
            observer,
            steps,
            tasks,
            signals,
            clientUpdates,
            calls,
            losses,
            new LocalEffectApplier(state, observer, steps, outcomes, losses));
    expiry = new ExpiryApplier(state);
    schedules = new ScheduleApplier(state, observer, tasks);
    requests = new RequestDeduplicator(state);
    children = new ChildApplier(state, steps, tasks);
    messages = new MessageApplier(state, children, parsedCommandApplier);
  }

  public void applyEntry(long index, long term, LogEntry entry) {
    applyEntry(index, term, new EntryView(entry));
  }

  public void applyEntry(long index, long term, EntryView view) {
    LogEntry entry = view.getOtherFields();
    checkState(
        FormatVersions.isSupported(entry.getFormatVersion()),
        "The log entry at index=%s has format_version=%s, which this release cannot apply.",
        index,
        entry.getFormatVersion());
    state.getStops().startEntry(index);
    ShardRecord.Builder record = state.editRecord();
    long expectedSequence = term == record.getLastTerm() ? record.getLastSequence() + 1 : 1;
    if (entry.getSequence() == expectedSequence) {
      if (entry.hasClockOffsets()) {
        record.setClockOffsets(entry.getClockOffsets());
      } else if (expectedSequence == 1 && record.hasClockOffsets()) {
        // They hold only for the clock of the term that recorded them.
        record.getClockOffsetsBuilder().clearMaxWallOffsetsMillis();
      }
      // A leader never writes an older format than that of its state.
      record
          .setFormatVersion(entry.getFormatVersion())
          .setLastTerm(term)
          .setLastSequence(expectedSequence)
          .setSendLeaseExtensionMillis(entry.getSendLeaseExtensionMillis())
          .setTimeMillis(Math.max(record.getTimeMillis(), entry.getTimeMillis()));
      state.getTasks().prefetchTasks(view.taskKeys);
      for (CommandView command : view.commands) {
        CommandResult result = applyCommand(command);
        state.getTasks().finishCommand(state.getTimeMillis());
        observer.onCommandApplied(result);
      }
    }
    state.finishEntry(index);
  }

  private CommandResult applyCommand(CommandView command) {
    // A pattern switch would search its cases at run time.
    if (command instanceof UpdateView update) {
      return updates.applyUpdate(update);
    }
    if (command instanceof ReportView report) {
      return calls.applyAttemptReport(report);
    }
    if (command instanceof TimerView timer) {
      return steps.applyTimer(timer);
    }
    return requests.applyOnce(((CommandView.Parsed) command).command(), parsedCommandApplier);
  }

  private CommandResult applyStart(StartTask start) {
    if (start.hasScheduleAdvance()) {
      return schedules.applyStart(start);
    }
    return start.getSpecification().hasParent()
        ? children.applyStart(start)
        : tasks.applyStart(start);
  }

  private CommandResult applyParsedCommand(Command command) {
    return switch (command.getKindCase()) {
      case GRANT_PERMIT -> calls.applyPermit(command.getGrantPermit());
      case REPORT_STATUS_QUERY -> outcomes.applyStatusReport(command.getReportStatusQuery());
      case TRANSFER_GROUPS -> ownership.applyTransfer(command.getTransferGroups());
      case EXPIRE_PERMITS -> calls.applyPermitExpiry(command.getExpirePermits());
      case RELEASE_SEND_LEASE -> ownership.applyLeaseRelease();
      case EXPIRE_TASKS -> expiry.applyExpiry(command.getExpireTasks());
      case DELETE_PAYLOADS -> expiry.applyDeletion(command.getDeletePayloads());
      case BIND_VERSION -> ownership.applyVersionBinding(command.getBindVersion());
      case RECORD_DATA_LOSS -> {
        children.applyLoss(command.getRecordDataLoss());
        yield losses.applyLoss(command.getRecordDataLoss());
      }
      case DECIDE_DATA_LOSS -> losses.applyDecision(command.getDecideDataLoss());
      case START_TASK -> applyStart(command.getStartTask());
      case SKIP_DUE_TIME -> schedules.applySkip(command.getSkipDueTime());
      case PUT_SCHEDULE -> schedules.applyDefinition(command.getPutSchedule());
      case DELETE_SCHEDULE -> schedules.applyDeletion(command.getDeleteSchedule());
      case SIGNAL_TASK ->
          command.getSignalTask().getIsUpdate()
              ? clientUpdates.applyRequest(command.getSignalTask())
              : signals.applySignal(command.getSignalTask());
      case CANCEL_TASK -> tasks.applyCancel(command.getCancelTask());
      case RETRY_TASK -> tasks.applyRetry(command.getRetryTask());
      case SKIP_COMPENSATION -> tasks.applySkip(command.getSkipCompensation());
      case TERMINATE_TASK -> tasks.applyTerminate(command.getTerminateTask());
      case RESOLVE_EFFECT ->
          outcomes.applyResolution(command.getResolveEffect(), command.getRequestId());
      case RESEND_EFFECT -> outcomes.applyResend(command.getResendEffect());
      case RELEASE_TASK -> tasks.applyRelease(command.getReleaseTask());
      case SET_PROVIDER_PAUSED -> calls.applyProviderPause(command.getSetProviderPaused());
      case GATEWAY_REPORT -> calls.applyGatewayReport(command.getGatewayReport());
      case UPDATE_MEMBERSHIP -> MembershipApplier.applyUpdate(state, command.getUpdateMembership());
      case SET_MESSAGES_PAUSED -> messages.applyPause(command.getSetMessagesPaused());
      case DELIVER_MESSAGES -> messages.applyDelivery(command.getDeliverMessages());
      case ACKNOWLEDGE_MESSAGES -> messages.applyAcknowledgements(command.getAcknowledgeMessages());
      case REPORT_CHILD -> children.applyReport(command.getReportChild());
      case STOP_CHILD -> children.applyStop(command.getStopChild());
      case REPEAT_MESSAGES -> children.applyRepetition(command.getRepeatMessages());
      case UPDATE_TASK, REPORT_ATTEMPT, FIRE_TIMER, KIND_NOT_SET ->
          throw new IllegalStateException(
              "The log holds a command that this release cannot apply.");
    };
  }
}
