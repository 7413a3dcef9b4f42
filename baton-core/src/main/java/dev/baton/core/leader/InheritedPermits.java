package dev.baton.core.leader;

import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.port.Election;
import dev.baton.core.state.OpenStep;
import dev.baton.protocol.AttemptId;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.ExpirePermits;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.ShardRecordOrBuilder;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists the open permits of earlier terms as unresolved, unless their gateway keeps confirming
 * them. See journal/inherited-permits.md.
 */
final class InheritedPermits {
  private static final long CONFIRMATION_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** A server that has never been silent still has its calls, and is at most overloaded. */
  private static final long LIVE_SERVER_CONFIRMATION_TIMEOUT_NANOS = SECONDS.toNanos(20);

  private final Map<Long, Long> confirmedAtNanosByTerm = new TreeMap<>();
  // Also for terms whose permits have expired, because their gateway can return.
  private final Map<Long, Long> reportedAtNanosByTerm = new TreeMap<>();
  private final LeaderContext context;
  private final LongPredicate hasLiveLeader;

  /** This server's own gateway has calls or results of {@code localOpenTerms}. */
  InheritedPermits(LeaderContext context, Election election, List<Long> localOpenTerms) {
    this.context = context;
    hasLiveLeader = election.hasLiveLeader();
    for (OpenStep step : context.state().getSteps().getCalls()) {
      if (step.hasOpenPermit()) {
        confirmedAtNanosByTerm.put(step.getRecord().getOpenPermitTerm(), context.getNanos());
      }
    }
    // A term before the last is still open only because its gateway kept confirming it.
    ShardRecordOrBuilder record = context.state().getRecord();
    boolean isPlannedHandover = record.getReleasedTerm() == record.getLastTerm();
    if (!isPlannedHandover
        && !election.areAllVotersAlive()
        && !hasLiveLeader.test(record.getLastTerm())) {
      confirmedAtNanosByTerm.replace(
          record.getLastTerm(), context.getNanos() - CONFIRMATION_TIMEOUT_NANOS);
    }
    confirmTerms(localOpenTerms);
  }

  void confirmTerms(List<Long> terms) {
    for (Long term : terms) {
      confirmedAtNanosByTerm.replace(term, context.getNanos());
      reportedAtNanosByTerm.put(term, context.getNanos());
    }
  }

  /**
   * Refuses "not applied" while a former leader is known to have open calls in the term of one of
   * the effect's attempts, because that attempt can still arrive. Returns null otherwise.
   */
  @Nullable CommandResult findRefusal(ResolveEffect resolution) {
    OpenStep step = context.state().getTasks().findOpenStep(resolution.getStep());
    if (step == null || resolution.getResult().getOutcome() != OUTCOME_NOT_APPLIED) {
      return null;
    }
    for (AttemptId attempt : step.getRecord().getUncertainAttemptsList()) {
      if (attempt.getPermitTerm() != context.term() && isSending(attempt.getPermitTerm(), step)) {
        return CommandResults.buildRejection(
            RESULT_CODE_OVERLOADED,
            "The server that sent attempt=%d still has open calls, so it can still arrive. Check the"
                + " provider's records again, and repeat the request.",
            attempt.getAttempt());
      }
    }
    return null;
  }

  private boolean isSending(long term, OpenStep step) {
    Long reportedAtNanos = reportedAtNanosByTerm.get(term);
    return (step.hasOpenPermit()
            && step.getRecord().getOpenPermitTerm() == term
            && hasLiveLeader.test(term))
        || (reportedAtNanos != null
            && context.getNanos() - reportedAtNanos < CONFIRMATION_TIMEOUT_NANOS);
  }

  /** {@code listener} receives each term whose expiry has just been queued. */
  void proposeExpiries(LongConsumer listener) {
    Iterator<Map.Entry<Long, Long>> confirmations = confirmedAtNanosByTerm.entrySet().iterator();
    while (confirmations.hasNext()) {
      Map.Entry<Long, Long> confirmation = confirmations.next();
      long term = confirmation.getKey();
      if (context.getNanos() - confirmation.getValue() >= selectTimeoutNanos(term)) {
        context
            .proposals()
            .addCommand(
                Command.newBuilder()
                    .setExpirePermits(ExpirePermits.newBuilder().setTerm(term))
                    .build(),
                result -> {});
        confirmations.remove();
        listener.accept(term);
      }
    }
  }

  private long selectTimeoutNanos(long term) {
    return hasLiveLeader.test(term)
        ? LIVE_SERVER_CONFIRMATION_TIMEOUT_NANOS
        : CONFIRMATION_TIMEOUT_NANOS;
  }
}
