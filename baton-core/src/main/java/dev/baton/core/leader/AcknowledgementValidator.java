package dev.baton.core.leader;

import static dev.baton.protocol.ResultCode.RESULT_CODE_OUTCOME_CONFLICT;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StoredValues;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.StepId;
import org.jspecify.annotations.Nullable;

/**
 * Lets an acknowledgement remove only the conflict that it expects. A leader's commands apply in
 * their order, so the applied conflict is still listed at the acknowledgement's turn unless an
 * unapplied command reports an outcome of the same effect.
 */
record AcknowledgementValidator(LeaderContext context) {
  /** Returns null if {@code command}, which resolves an effect, may be proposed now. */
  @Nullable CommandResult findRefusal(Command command) {
    ResolveEffect acknowledgement = command.getResolveEffect();
    if (!acknowledgement.hasExpectedConflict()) {
      return null;
    }
    StepId step = acknowledgement.getStep();
    if (context.proposals().hasUnappliedCommand(other -> reportsOutcome(other, step))) {
      // The router repeats the command.
      return ShardLeader.NOT_LEADER;
    }
    String listedConflict =
        readSummary(StateKeys.encodeConflictKey(step.getInstance(), step.getStepIndex()))
            .getReason();
    if (listedConflict.isEmpty() || listedConflict.equals(acknowledgement.getExpectedConflict())) {
      return null;
    }
    boolean isRepeated =
        readSummary(StateKeys.encodeSavedOutcomeKey(step.getInstance(), step.getStepIndex()))
            .getAcknowledgementIdsList()
            .contains(command.getRequestId());
    return isRepeated
        ? CommandResults.DUPLICATE
        : CommandResults.buildRejection(
            RESULT_CODE_OUTCOME_CONFLICT,
            "The effect is now listed with conflict=%s. Read it again, and name that conflict to"
                + " acknowledge it.",
            listedConflict);
  }

  private static boolean reportsOutcome(Command command, StepId step) {
    return switch (command.getKindCase()) {
      case REPORT_ATTEMPT -> command.getReportAttempt().getStep().equals(step);
      case REPORT_STATUS_QUERY -> command.getReportStatusQuery().getStep().equals(step);
      case GATEWAY_REPORT ->
          command.getGatewayReport().getAttemptsList().stream()
              .anyMatch(report -> report.getStep().equals(step));
      case RESOLVE_EFFECT ->
          !command.getResolveEffect().getAcknowledgeConflict()
              && command.getResolveEffect().getStep().equals(step);
      default -> false;
    };
  }

  /** Returns an empty summary if the index lacks {@code key}. */
  private EffectSummary readSummary(byte[] key) {
    byte[] value = context.state().getTransaction().getIndexValue(key);
    return value == null
        ? EffectSummary.getDefaultInstance()
        : StoredValues.parseValue(EffectSummary.parser(), value);
  }
}
