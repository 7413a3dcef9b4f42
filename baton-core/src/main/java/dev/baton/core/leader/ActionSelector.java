package dev.baton.core.leader;

import dev.baton.core.leader.WaitingCalls.Action;
import dev.baton.core.port.ProviderPolicy;
import dev.baton.core.port.ReconciliationStrategy;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.core.state.DataLosses;
import dev.baton.core.state.OpenStep;
import dev.baton.protocol.Interruption;
import org.jspecify.annotations.Nullable;

/** Decides from a provider's policy whether a waiting call is sent, resent or queried. */
record ActionSelector(ShardClock clock, InheritedCalls inheritedCalls) {
  /** Returns null if neither an attempt nor a status query is permitted. */
  @Nullable Action selectAction(OpenStep step, ProviderPolicy policy) {
    if (!step.mayHaveApplied()) {
      return Action.SEND;
    }
    if (!allowsAttempt(step, policy)) {
      // Another endpoint may have the record too, and its "not found" settles nothing.
      return policy.hasStatusQuery() ? Action.QUERY : null;
    }
    if (!policy.hasStatusQuery()) {
      return Action.RESEND;
    }
    return switch (policy.strategy()) {
      // A query would only delay a call that was probably never sent.
      case AUTO ->
          inheritedCalls.isInherited(step) && !inheritedCalls.wasSentByFormerLeader(step)
              ? Action.RESEND
              : Action.QUERY_OR_RESEND;
      case QUERY -> Action.QUERY;
      case RESEND -> Action.RESEND;
    };
  }

  /** {@code step} has no open permit, or its expiry is already proposed. */
  boolean allowsAttempt(OpenStep step, ProviderPolicy policy) {
    // Only a data loss keeps such a step open, and a resend could be its first send.
    boolean isInterruptedBeforeFirstAttempt =
        step.getRecord().getAttemptCount() == 0
            && step.getRecord().getInterruption() != Interruption.INTERRUPTION_NONE;
    return !step.getTask().getProgress().getTerminated()
        && !isInterruptedBeforeFirstAttempt
        && !DataLosses.hasLostAttempt(step)
        && step.allowsAttemptAfterPermit(
            CallDispatcher.buildSendPolicy(policy, step.getRecord().getMethod()),
            clock.getLatestMillis(step));
  }

  static boolean needsResend(StatusQueryResult result, ProviderPolicy policy) {
    return result instanceof StatusQueryResult.NotFound
        || (result instanceof StatusQueryResult.Inconclusive
            && policy.strategy() == ReconciliationStrategy.AUTO);
  }
}
