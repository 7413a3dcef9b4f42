package dev.baton.core.leader;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.ResultCode.RESULT_CODE_COMMIT_UNKNOWN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.port.EffectGateway;
import dev.baton.core.port.ProviderCall;
import dev.baton.core.port.ProviderPolicy;
import dev.baton.core.port.SendPermit;
import dev.baton.core.port.TaskTracer;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.Task;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.ReportAttempt;
import dev.baton.protocol.SendPolicy;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepResult;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns committed permits into calls, and their results into commands.
 *
 * <p>A permit is consumed only through the callback of the proposal that asked for it. That
 * callback exists once, in this process and term, so neither log replay nor another replica can
 * send a call.
 */
final class CallDispatcher {
  /** How long a committed permit may wait for a connection or the send lease. */
  private static final long PERMIT_LIFETIME_MILLIS = 10_000;

  /**
   * This fraction of a provider's key retention is kept as a margin for clock and delivery errors.
   */
  private static final int RETENTION_MARGIN_DIVISOR = 10;

  /** A permit that has been proposed, and the gateway capacity that is held for it. */
  record ProposedPermit(
      StepId stepId,
      int attempt,
      SendPolicy policy,
      Assignment assignment,
      EffectGateway.Reservation reservation,
      long requestedAtNanos) {}

  private final Map<OpenStep, OneUsePermit> issuedPermits = new LinkedHashMap<>();
  private final Multiset<StepId> stepsBeingResolved = HashMultiset.create();
  private final Multiset<String> tasksBeingRevoked = HashMultiset.create();
  private final Multiset<String> providersBeingPaused = HashMultiset.create();

  /** Shared by a provider's status queries since its last pause, and read by gateway threads. */
  private final Map<String, AtomicBoolean> queryRevocationsByProvider = new HashMap<>();

  private final LeaderContext context;
  private final OwnerNotifier owners;
  private final ResultOutbox outbox;
  private final RequestLoader requests;

  /** The permits that were committed while their provider's pause was not applied yet. */
  private long permitsDuringPauseCount;

  CallDispatcher(LeaderContext context, OwnerNotifier owners, ResultOutbox outbox) {
    this.context = context;
    this.owners = owners;
    this.outbox = outbox;
    requests = new RequestLoader(context.state());
  }

  static SendPolicy buildSendPolicy(ProviderPolicy policy, String method) {
    long retentionMillis = policy.getKeyRetention(method).toMillis();
    return SendPolicy.newBuilder()
        .setEndpointFingerprint(policy.endpointFingerprint())
        .setResendWindowMillis(retentionMillis - retentionMillis / RETENTION_MARGIN_DIVISOR)
        .build();
  }

  /**
   * Sends the call if the command that carried {@code permit} has granted it.
   *
   * @param request null to read the request from the history
   */
  void settlePermit(
      ProposedPermit permit, @Nullable ProviderRequest request, CommandResult result) {
    OpenStep step = context.state().getTasks().findOpenStep(permit.stepId());
    if (CommandResults.isOk(result) && step != null && step.hasOpenPermit()) {
      if (request == null) {
        sendSavedRequest(step, permit);
      } else {
        sendCall(step, permit, request);
      }
      return;
    }
    permit.reservation().release();
    if (result.getCode() == RESULT_CODE_COMMIT_UNKNOWN && isUngranted(permit)) {
      // A later leader may still commit the permit, which nobody will then consume.
      outbox.addReport(buildReport(permit, buildUnsentResult("leader_changed")));
    }
  }

  /** Proposes a former leader's results, which share a commit with the next steps. */
  void proposeGatewayReport(Command command, Consumer<CommandResult> callback) {
    Command.Builder shown = command.toBuilder();
    shown.getGatewayReportBuilder().clearAttempts();
    for (ReportAttempt report : command.getGatewayReport().getAttemptsList()) {
      shown.getGatewayReportBuilder().addAttempts(showResult(report));
    }
    context.proposals().addCommand(shown.build(), callback);
  }

  /** Proposes an operator's or a webhook's outcome, after revoking the effect's unsent permits. */
  void proposeResolution(Command command, Consumer<CommandResult> callback) {
    StepId stepId = command.getResolveEffect().getStep();
    OpenStep step = context.state().getTasks().findOpenStep(stepId);
    if (step != null) {
      revokePermit(step);
    }
    stepsBeingResolved.add(stepId);
    context
        .proposals()
        .addCommand(
            command,
            result -> {
              stepsBeingResolved.remove(stepId);
              callback.accept(result);
            });
  }

  /** A repeated or refused cancellation revokes nothing, so that it delays no compensation. */
  void proposeCancellation(Command command, Consumer<CommandResult> callback) {
    String taskId = command.getCancelTask().getTaskId();
    Task task = context.state().getTasks().findLiveTask(taskId);
    if (task != null && (task.getProgress().getCancelRequested() || task.isFinished())) {
      context.proposals().addCommand(command, callback);
    } else {
      proposeRevocation(taskId, command, callback);
    }
  }

  /**
   * Proposes {@code command} after revoking the task's unsent permits, including those that precede
   * it in the log. A call that the command leaves open gets a new permit.
   */
  void proposeRevocation(String taskId, Command command, Consumer<CommandResult> callback) {
    proposeRevocation(List.of(taskId), command, callback);
  }

  void proposeRevocation(List<String> taskIds, Command command, Consumer<CommandResult> callback) {
    for (String taskId : taskIds) {
      Task task = context.state().getTasks().findLiveTask(taskId);
      if (task != null) {
        task.getOpenSteps().forEach(this::endUnsentAttempt);
        task.getOpenSteps().forEach(this::revokePermit);
      }
    }
    tasksBeingRevoked.addAll(taskIds);
    context
        .proposals()
        .addCommand(
            command,
            result -> {
              taskIds.forEach(tasksBeingRevoked::remove);
              callback.accept(result);
            });
  }

  /**
   * Proposes a pause after ending the provider's unsent attempts, so that no crash after its
   * confirmation makes them unknown.
   */
  void proposePause(Command command, Consumer<CommandResult> callback) {
    String provider = command.getSetProviderPaused().getProvider();
    for (OpenStep step : context.state().getSteps().getCalls()) {
      if (step.getRecord().getProvider().equals(provider)) {
        endUnsentAttempt(step);
        revokePermit(step);
      }
    }
    AtomicBoolean areQueriesRevoked = queryRevocationsByProvider.remove(provider);
    if (areQueriesRevoked != null) {
      areQueriesRevoked.set(true);
    }
    providersBeingPaused.add(provider);
    long earlierPermitCount = permitsDuringPauseCount;
    context
        .proposals()
        .addCommand(
            command,
            result -> {
              providersBeingPaused.remove(provider);
              if (permitsDuringPauseCount == earlierPermitCount
                  || ProposalQueue.isAborted(result)) {
                callback.accept(result);
              } else {
                // The reports of those permits follow the pause in the log.
                context.proposals().addBarrier(() -> callback.accept(result));
              }
            });
  }

  /** Returns a permit that the provider's next pause or the end of this term revokes. */
  SendPermit issueQueryPermit(String provider) {
    if (providersBeingPaused.contains(provider)) {
      return () -> SendPermit.Decision.DROP;
    }
    AtomicBoolean isRevoked =
        queryRevocationsByProvider.computeIfAbsent(provider, unused -> new AtomicBoolean());
    return () ->
        isRevoked.get() || context.lease().isReleased()
            ? SendPermit.Decision.DROP
            : SendPermit.Decision.SEND;
  }

  /**
   * Ends the attempt of a step that is being interrupted, unless it was sent. The gateway can be
   * waiting for a token, a connection or a rate limit, and its later report is then a repetition.
   */
  void endUnsentAttempt(OpenStep step) {
    OneUsePermit permit = issuedPermits.get(step);
    // A resend finds the outcome of an earlier attempt, so it outlasts the step's timeout.
    if (permit == null
        || !step.hasOpenPermit()
        || step.getRecord().getUncertainAttemptsCount() > 1
        || !permit.tryRevoke()) {
      return;
    }
    ReportAttempt report = buildRevocationReport(step, permit);
    context
        .proposals()
        .addCommand(Command.newBuilder().setReportAttempt(report).build(), result -> {});
  }

  void endUnsentAttempts() {
    issuedPermits.keySet().forEach(this::endUnsentAttempt);
  }

  /**
   * At the end of the term, tells the next leader of the calls that still wait in the gateway. A
   * crash before the gateway's own reports would otherwise make them unknown.
   */
  void reportUnusedPermits() {
    issuedPermits.forEach(
        (step, permit) -> {
          if (step.hasOpenPermit() && permit.tryRevoke()) {
            outbox.addReport(buildRevocationReport(step, permit));
          }
        });
  }

  private ReportAttempt buildRevocationReport(OpenStep step, OneUsePermit permit) {
    return ReportAttempt.newBuilder()
        .setStep(step.buildId())
        .setAttempt(permit.getAttempt())
        .setPermitTerm(context.term())
        .setReceivedAtMillis(context.clock().getMillis())
        .setResult(buildUnsentResult(SendPermit.REVOCATION_REASON))
        .build();
  }

  /**
   * Returns true if the step's open permit is this leader's and unused, so that it is never sent.
   */
  boolean tryRevokePermit(OpenStep step) {
    OneUsePermit permit = issuedPermits.get(step);
    return permit != null
        && permit.getAttempt() == step.getRecord().getAttemptCount()
        && permit.tryRevoke();
  }

  boolean hasUnusedPermit() {
    return issuedPermits.values().stream().anyMatch(OneUsePermit::isAvailable);
  }

  void revokePermit(OpenStep step) {
    OneUsePermit permit = issuedPermits.remove(step);
    if (permit != null) {
      permit.revoke();
    }
  }

  /**
   * Returns false if an earlier proposal has obtained the same attempt, which may have been sent.
   */
  private boolean isUngranted(ProposedPermit permit) {
    Task task = context.state().getTasks().findLiveTask(permit.stepId());
    if (task == null) {
      return false;
    }
    int stepIndex = permit.stepId().getStepIndex();
    OpenStep step = task.findOpenStep(stepIndex);
    return step == null
        ? stepIndex >= task.getProgress().getStepCount()
        : step.getRecord().getAttemptCount() < permit.attempt();
  }

  /** A damaged history is repaired from a peer, so the call is repeated after its backoff. */
  private void sendSavedRequest(OpenStep step, ProposedPermit permit) {
    ProviderRequest request;
    try {
      request = requests.readRequest(step);
    } catch (RuntimeException e) {
      context.environment().metrics().recordHistoryReadFailure(context.settings().shard(), e);
      permit.reservation().release();
      queueResult(permit, buildUnsentResult("request_unreadable"));
      outbox.openCall(context.term());
      return;
    }
    sendCall(step, permit, request);
  }

  private void sendCall(OpenStep step, ProposedPermit proposed, ProviderRequest request) {
    long deadlineNanos =
        context.getNanos() + MILLISECONDS.toNanos(computeLifetimeMillis(step, proposed.policy()));
    OneUsePermit permit = new OneUsePermit(context, proposed, deadlineNanos);
    dev.baton.protocol.StageTrace.record("P", step.getTask().getId());
    issuedPermits.put(step, permit);
    boolean isProviderBeingPaused =
        !providersBeingPaused.isEmpty() && providersBeingPaused.contains(request.getProvider());
    if (isProviderBeingPaused) {
      endUnsentAttempt(step);
      permitsDuringPauseCount++;
    }
    if ((!stepsBeingResolved.isEmpty() && stepsBeingResolved.contains(proposed.stepId()))
        || (!tasksBeingRevoked.isEmpty() && tasksBeingRevoked.contains(step.getTask().getId()))
        || isProviderBeingPaused
        || step.getTask().getProgress().getTerminated()) {
      revokePermit(step);
    }
    TaskTracer.AttemptSpan span =
        context.environment().tracer().startAttempt(step, request.getMethod(), proposed.attempt());
    ProviderCall call =
        new ProviderCall(
            request,
            step.getEffectKey(),
            proposed.assignment().getEpoch(),
            span == null ? step.getTask().getTraceParent() : span.getTraceParent());
    proposed
        .reservation()
        .sendCall(
            call,
            permit,
            result -> {
              if (span != null) {
                span.end(result);
              }
              queueResult(proposed, result);
            });
    // If the gateway has thrown, no result follows, so the call must not be confirmed as open.
    outbox.openCall(context.term());
  }

  private void queueResult(ProposedPermit permit, AttemptResult result) {
    context.environment().shardExecutor().execute(() -> handleReport(buildReport(permit, result)));
  }

  /**
   * A resend must stay within the key's retention, and any other attempt within the step's timeout.
   * No permit outlives the task's timeout.
   */
  private long computeLifetimeMillis(OpenStep step, SendPolicy policy) {
    long remainingMillis = PERMIT_LIFETIME_MILLIS;
    if (step.getUncertainAttemptCount() > 1) {
      remainingMillis =
          step.getResendDeadlineMillis(policy) - context.clock().getLatestMillis(step);
    } else if (step.getDueAtMillis() != Long.MAX_VALUE) {
      remainingMillis = step.getDueAtMillis() - context.clock().getMillis();
    }
    long taskRemainingMillis =
        context.state().areTimeoutsHeld(step.getTask())
            ? Long.MAX_VALUE
            : step.getTask().getPendingTimeoutMillis() - context.clock().getMillis();
    return Math.clamp(Math.min(remainingMillis, taskRemainingMillis), 0, PERMIT_LIFETIME_MILLIS);
  }

  /** A result is never dropped: the outbox delivers one that this leader cannot propose. */
  private void handleReport(ReportAttempt report) {
    try {
      proposeReport(report);
    } catch (RuntimeException e) {
      outbox.closeCall(report, /* isSaved= */ false);
      throw e;
    }
  }

  private void proposeReport(ReportAttempt report) {
    if (context.lease().isReleased()) {
      outbox.closeCall(report, /* isSaved= */ false);
      return;
    }
    context
        .proposals()
        .addCommand(
            Command.newBuilder().setReportAttempt(showResult(report)).build(),
            result -> outbox.closeCall(report, /* isSaved= */ !ProposalQueue.isAborted(result)));
  }

  /** Shows the owner a final result, and returns the report that must be queued at once. */
  private ReportAttempt.Builder showResult(ReportAttempt report) {
    OpenStep step = context.state().getTasks().findOpenStep(report.getStep());
    StepResult expectedResult = step == null ? null : step.findFinalResult(report);
    return report.toBuilder()
        .setSpeculative(
            step != null
                && expectedResult != null
                && owners.showSpeculativeResult(step, expectedResult));
  }

  private ReportAttempt buildReport(ProposedPermit permit, AttemptResult result) {
    return ReportAttempt.newBuilder()
        .setStep(permit.stepId())
        .setAttempt(permit.attempt())
        .setPermitTerm(context.term())
        .setReceivedAtMillis(context.clock().getMillis())
        .setResult(result)
        .build();
  }

  private static AttemptResult buildUnsentResult(String reason) {
    return AttemptResult.newBuilder().setStatus(ATTEMPT_STATUS_NOT_SENT).setReason(reason).build();
  }
}
