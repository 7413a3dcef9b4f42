package dev.baton.core.apply;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_ACCEPTED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_APPLIED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.StepKind.STEP_KIND_QUERY;
import static dev.baton.protocol.StepState.STEP_STATE_ACCEPTED;
import static dev.baton.protocol.StepState.STEP_STATE_PENDING;

import dev.baton.core.state.DataLosses;
import dev.baton.core.state.DeliveryDeadlines;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.AttemptId;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.ExpirePermits;
import dev.baton.protocol.GatewayReport;
import dev.baton.protocol.GrantPermit;
import dev.baton.protocol.Limits;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ReportAttempt;
import dev.baton.protocol.SendPolicy;
import dev.baton.protocol.SetProviderPaused;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireWriter;

/** Applies the commands that open and end the attempts of effects and queries. */
final class CallApplier {
  /**
   * Bounds the record of an effect that is resent for a long time. Beyond it, the oldest attempts
   * are merged into one that no report can clear.
   */
  private static final int MAX_UNCERTAIN_ATTEMPT_COUNT = 16;

  private final ShardState state;
  private final StepTransitions steps;
  private final OutcomeApplier outcomes;

  CallApplier(ShardState state, StepTransitions steps, OutcomeApplier outcomes) {
    this.state = state;
    this.steps = steps;
    this.outcomes = outcomes;
  }

  CommandResult applyPermit(GrantPermit command) {
    OpenStep step = state.getTasks().findOpenStep(command.getStep());
    if (step == null
        || command.getEpoch() != step.getTask().getGroup().getEpoch()
        || command.getAttempt() != step.getRecord().getAttemptCount() + 1
        || !step.allowsAttempt(command.getPolicy(), state.getTimeMillis())
        || (DataLosses.hasLostAttempt(step) && !state.isBeforeFormat7())
        || state.isProviderPaused(step.getRecord().getProvider())) {
      return CommandResults.STALE;
    }
    OpenStepRecord.Builder record = step.getRecord().toBuilder();
    openAttempt(record, command.getPolicy());
    state.getSteps().updateStep(step, record.build());
    return CommandResults.OK;
  }

  /** Does for the serialized record of a new step what {@link #openAttempt} does. */
  void writeFirstAttempt(WireWriter record, StepKind kind, Slice policy) {
    long term = state.getRecord().getLastTerm();
    record
        .writeInt(OpenStepRecord.ATTEMPT_COUNT_FIELD_NUMBER, 1)
        .writeLong(OpenStepRecord.OPEN_PERMIT_TERM_FIELD_NUMBER, term);
    if (kind == STEP_KIND_QUERY) {
      return;
    }
    int attemptOffset = record.startMessage(OpenStepRecord.UNCERTAIN_ATTEMPTS_FIELD_NUMBER);
    record
        .writeInt(AttemptId.ATTEMPT_FIELD_NUMBER, 1)
        .writeLong(AttemptId.PERMIT_TERM_FIELD_NUMBER, term)
        .finishMessage(attemptOffset)
        .writeMessage(OpenStepRecord.POLICY_FIELD_NUMBER, policy)
        .writeLong(OpenStepRecord.UNCERTAIN_SINCE_MILLIS_FIELD_NUMBER, state.getTimeMillis());
  }

  private void openAttempt(OpenStepRecord.Builder record, SendPolicy policy) {
    long term = state.getRecord().getLastTerm();
    record.setAttemptCount(record.getAttemptCount() + 1).setOpenPermitTerm(term);
    if (record.getKind() == STEP_KIND_QUERY) {
      return;
    }
    if (record.getUncertainAttemptsCount() == 0) {
      record
          .setPolicy(policy)
          .setUncertainSinceMillis(state.getTimeMillis())
          .setCalendarOffsetMillis(state.getCalendarOffsetMillis());
    } else if (!record.hasPolicy()) {
      record.setPolicy(policy);
    } else if (record.getUncertainAttemptsCount() >= MAX_UNCERTAIN_ATTEMPT_COUNT) {
      record.removeUncertainAttempts(0).setUncertainAttempts(0, AttemptId.getDefaultInstance());
    }
    record.addUncertainAttempts(
        AttemptId.newBuilder().setAttempt(record.getAttemptCount()).setPermitTerm(term));
  }

  /** Results are facts, so they are accepted under any epoch and term. */
  CommandResult applyAttemptReport(ReportView report) {
    OpenStep step = report.step.findOpenStep(state.getTasks());
    Outcome outcome = step == null ? null : step.findFinalOutcome(report.status, report.attempt);
    boolean isSavedAsReported = false;
    if (step == null) {
      outcomes.applyLateReport(report.parseMessage());
    } else if (outcome == null) {
      endAttempt(step, report.parseMessage());
    } else {
      isSavedAsReported =
          steps.completeStep(
              step, new Completion(outcome, report), report.receivedAtMillis, report.attempt);
    }
    if (report.isSpeculative && !isSavedAsReported) {
      steps.invalidateExecution(report.step);
    }
    return CommandResults.OK;
  }

  CommandResult applyGatewayReport(GatewayReport report) {
    for (ReportAttempt attempt : report.getAttemptsList()) {
      applyAttemptReport(new ReportView(Slice.encodeMessage(attempt)));
      // Two reports may concern the same archived task, which each of them reads from the store.
      state.getTasks().finishCommand(state.getTimeMillis());
    }
    return CommandResults.OK;
  }

  CommandResult applyPermitExpiry(ExpirePermits command) {
    for (OpenStep step :
        state.getSteps().listCalls(call -> isExpiredBy(call.getRecord(), command))) {
      if (step.getRecord().getOpenPermitTerm() != command.getTerm()) {
        steps.listEffect(step);
        continue;
      }
      OpenStepRecord.Builder record =
          step.getRecord().toBuilder().clearOpenPermitTerm().setReason("gateway_unreachable");
      long deliveryMillis = command.getDeliveryMillisByProviderOrDefault(record.getProvider(), 0);
      if (deliveryMillis > 0 && !state.isBeforeFormat7()) {
        record.setUnreportedUntilMillis(
            Math.max(record.getUnreportedUntilMillis(), state.getTimeMillis() + deliveryMillis));
      }
      if (command.getDefersListing() && record.getKind() != STEP_KIND_QUERY) {
        steps.updateEffectWithoutListing(step, record);
      } else {
        steps.updateCall(step, record);
      }
    }
    return CommandResults.OK;
  }

  private static boolean isExpiredBy(OpenStepRecord record, ExpirePermits command) {
    if (record.getOpenPermitTerm() == command.getTerm()) {
      return true;
    }
    return !command.getDefersListing()
        && record.getState() == STEP_STATE_PENDING
        && record.getUncertainAttemptsList().stream()
            .anyMatch(attempt -> attempt.getPermitTerm() == command.getTerm());
  }

  CommandResult applyProviderPause(SetProviderPaused command) {
    if (state.isProviderPaused(command.getProvider()) == command.getPaused()) {
      return CommandResults.DUPLICATE;
    }
    state.setProviderPaused(
        command.getProvider(), command.getPaused() ? command.getAttribution() : null);
    return CommandResults.OK;
  }

  /** Returns whether the provider has accepted an attempt that an operator declared not applied. */
  private static boolean contradictsResend(OpenStepRecord.Builder record, ReportAttempt report) {
    return report.getResult().getStatus() == ATTEMPT_STATUS_ACCEPTED
        && report.getAttempt() <= record.getResentAfterAttempt();
  }

  /** {@code record} must still list the attempt of {@code result} as uncertain. */
  private void updateDeliveryDeadlines(OpenStepRecord.Builder record, AttemptResult result) {
    if (record.getUncertainAttemptsCount() == 1) {
      record.clearUnreportedUntilMillis();
    }
    if (result.getStatus() == ATTEMPT_STATUS_UNKNOWN
        && !result.hasResponse()
        && !state.isBeforeFormat7()) {
      record.setUnansweredUntilMillis(
          state.getTimeMillis() + DeliveryDeadlines.computeDeliveryMillis(0));
    }
  }

  private void endAttempt(OpenStep step, ReportAttempt report) {
    OpenStepRecord.Builder record = step.getRecord().toBuilder();
    AttemptResult result = report.getResult();
    int uncertainIndex =
        record
            .getUncertainAttemptsList()
            .indexOf(
                AttemptId.newBuilder()
                    .setAttempt(report.getAttempt())
                    .setPermitTerm(report.getPermitTerm())
                    .build());
    if (report.getAttempt() == record.getAttemptCount()
        && report.getPermitTerm() == record.getOpenPermitTerm()) {
      record.clearOpenPermitTerm();
    } else if (uncertainIndex < 0 && contradictsResend(record, report)) {
      record.addUncertainAttempts(
          AttemptId.newBuilder()
              .setAttempt(report.getAttempt())
              .setPermitTerm(report.getPermitTerm()));
    } else if (uncertainIndex < 0) {
      return; // A repeated report, or one for a permit that was never committed.
    }
    updateDeliveryDeadlines(record, result);
    boolean isKnownNotApplied =
        switch (result.getStatus()) {
          case ATTEMPT_STATUS_DECLINED, ATTEMPT_STATUS_NOT_APPLIED, ATTEMPT_STATUS_NOT_SENT -> true;
          default -> false;
        };
    if (isKnownNotApplied && uncertainIndex >= 0) {
      record.removeUncertainAttempts(uncertainIndex);
    }
    if (result.getStatus() == ATTEMPT_STATUS_ACCEPTED) {
      record.setState(STEP_STATE_ACCEPTED);
    } else if (result.getStatus() == ATTEMPT_STATUS_DECLINED) {
      record.setHasProvisionalDecline(true);
      state
          .getAttachments()
          .putValue(
              step.getTask(),
              StateKeys.encodeProvisionalDeclineKey(step),
              StepResult.newBuilder()
                  .setOutcome(OUTCOME_DECLINED)
                  .setResponse(result.getResponse())
                  .build()
                  .toByteArray());
    }
    if (result.getForbidsResend() && record.hasPolicy()) {
      record.getPolicyBuilder().clearResendWindowMillis();
    }
    // While an earlier attempt is unknown, the listing keeps the reason for that attempt.
    if (!isKnownNotApplied || record.getUncertainAttemptsCount() == 0) {
      record.setReason(result.getReason());
    }
    if (result.hasResponse()) {
      record.setLastStatusCode(result.getResponse().getStatusCode());
    }
    record.setRetryAtMillis(
        state.getTimeMillis()
            + Math.clamp(result.getRetryAfterMillis(), 0, Limits.MAX_RETRY_AFTER.toMillis()));
    // The listing of an earlier attempt is deferred, and its result may settle this attempt too.
    if (uncertainIndex > 0 && record.getState() == STEP_STATE_PENDING && !state.isBeforeFormat7()) {
      steps.updateEffectWithoutListing(step, record);
      return;
    }
    steps.updateCall(
        step,
        record,
        result.getStatus() == ATTEMPT_STATUS_ACCEPTED && !state.isFormat3()
            ? result.getResponse()
            : null);
  }
}
