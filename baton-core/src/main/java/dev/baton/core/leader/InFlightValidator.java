package dev.baton.core.leader;

import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_CALL_IN_FLIGHT;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.state.DeliveryDeadlines;
import dev.baton.core.state.OpenStep;
import dev.baton.protocol.AttemptId;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.ResendEffect;
import dev.baton.protocol.ResolveEffect;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Refuses "not applied" and a resend while an attempt of the effect can still reach its provider.
 *
 * <p>Only the leader knows which permits it has consumed and which former leaders report open
 * calls. No attempt can begin between its check and the command's turn in the log: a resolution
 * revokes the permits that precede it, and apply refuses a resend that follows one.
 */
record InFlightValidator(
    LeaderContext context, CallDispatcher dispatcher, InheritedPermits inheritedPermits) {
  /** Returns null if {@code resolution} may be proposed now. */
  @Nullable CommandResult findRefusal(ResolveEffect resolution) {
    OpenStep step = context.state().getTasks().findOpenStep(resolution.getStep());
    if (step == null || resolution.getResult().getOutcome() != OUTCOME_NOT_APPLIED) {
      return null;
    }
    CommandResult refusal = checkEndedAttempts(step, resolution.getSenderOff());
    return refusal == null && step.hasOpenPermit() && !dispatcher.tryRevokePermit(step)
        ? rejectOpenAttempt(step, step.getRecord().getAttemptCount())
        : refusal;
  }

  /** Returns null if {@code resend} may be proposed now. */
  @Nullable CommandResult findRefusal(ResendEffect resend) {
    OpenStep step = context.state().getTasks().findOpenStep(resend.getStep());
    if (step == null || step.isRepeatedResend(resend)) {
      return null;
    }
    return step.hasOpenPermit()
        ? rejectOpenAttempt(step, step.getRecord().getAttemptCount())
        : checkEndedAttempts(step, resend.getSenderOff());
  }

  private @Nullable CommandResult checkEndedAttempts(OpenStep step, boolean isSenderOff) {
    OpenStepRecord record = step.getRecord();
    for (AttemptId attempt : record.getUncertainAttemptsList()) {
      // A sender that reports is not off, whatever the operator has declared.
      if (attempt.getAttempt() > 0 && inheritedPermits.hasOpenCalls(attempt.getPermitTerm())) {
        return rejectOpenAttempt(step, attempt.getAttempt());
      }
    }
    long nowMillis = context.clock().getMillis();
    long deadlineMillis = DeliveryDeadlines.getDeadlineMillis(step);
    boolean isRetransmitted =
        step.mayHaveApplied() && nowMillis < record.getUnansweredUntilMillis();
    if (nowMillis >= deadlineMillis || (isSenderOff && !isRetransmitted)) {
      return null;
    }
    long untilMillis = isSenderOff ? record.getUnansweredUntilMillis() : deadlineMillis;
    return CommandResults.buildRejection(
        RESULT_CODE_CALL_IN_FLIGHT,
        "An attempt can still reach provider=%s until %s, for %d s more. After that, check the provider's records again and repeat the request.%s",
        record.getProvider(),
        Instant.ofEpochMilli(untilMillis + context.state().getCalendarOffsetMillis()),
        Math.ceilDiv(untilMillis - nowMillis, 1_000),
        isRetransmitted
            ? ""
            : " Its sender is unreachable: if that machine is off, check the records now and set sender_off.");
  }

  private CommandResult rejectOpenAttempt(OpenStep step, int attempt) {
    String provider = step.getRecord().getProvider();
    return CommandResults.buildRejection(
        RESULT_CODE_CALL_IN_FLIGHT,
        "The server that sent attempt=%d may still have it open, for up to the request_timeout of provider=%s, %d s. After that, check the provider's records again and repeat the request.",
        attempt,
        provider,
        context.getGateway().getRequestTimeout(provider).toSeconds());
  }
}
