package dev.baton.core.leader;

import static dev.baton.protocol.StepState.STEP_STATE_PENDING;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.port.Election;
import dev.baton.core.state.DeliveryDeadlines;
import dev.baton.core.state.OpenStep;
import dev.baton.protocol.AttemptId;
import dev.baton.protocol.Command;
import dev.baton.protocol.ExpirePermits;
import dev.baton.protocol.ShardRecordOrBuilder;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * Lists the open permits of earlier terms as unresolved, unless their gateway keeps confirming
 * them. Those of a silent leader are reconciled at once, but listed no sooner, because it may only
 * have paused. So are those that their gateway reports as delayed, or confirms late after a
 * silence. See journal/inherited-permits.md.
 */
final class InheritedPermits {
  private static final long CONFIRMATION_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** A server that has never been silent still has its calls, and is at most overloaded. */
  private static final long LIVE_SERVER_CONFIRMATION_TIMEOUT_NANOS = SECONDS.toNanos(20);

  /** A server that answers after a silence has a congested link, or has restarted. */
  private static final long ANSWERING_SERVER_CONFIRMATION_TIMEOUT_NANOS = SECONDS.toNanos(8);

  /** Three missing confirmations of a server that has been silent show a congested link. */
  private static final long LATE_CONFIRMATION_NANOS = MILLISECONDS.toNanos(750);

  private final Map<Long, Long> confirmedAtNanosByTerm = new TreeMap<>();
  // Also for terms whose permits have expired, because their gateway can return.
  private final Map<Long, Long> reportedAtNanosByTerm = new TreeMap<>();
  private final Map<Long, Long> answeredAtNanosByTerm = new TreeMap<>();
  private final Set<Long> delayedTerms = new HashSet<>();
  private final LeaderContext context;
  private final LongPredicate hasLiveLeader;
  private final LongPredicate hasAnsweringLeader;

  /** The term of a silent leader whose permits have not expired yet, or 0. */
  private long silentTerm;

  /** Those of {@link #delayedTerms} whose permits have not expired yet. */
  private final Set<Long> unexpiredDelayedTerms = new HashSet<>();

  /** This server's own gateway has calls or results of {@code localOpenTerms}. */
  InheritedPermits(LeaderContext context, Election election, List<Long> localOpenTerms) {
    this.context = context;
    hasLiveLeader = election.hasLiveLeader();
    hasAnsweringLeader = election.hasAnsweringLeader();
    for (OpenStep step : context.state().getSteps().getCalls()) {
      if (step.hasOpenPermit()) {
        confirmedAtNanosByTerm.put(step.getRecord().getOpenPermitTerm(), context.getNanos());
      }
      if (step.getRecord().getState() == STEP_STATE_PENDING) {
        // An earlier leader may have deferred its listing.
        for (AttemptId attempt : step.getRecord().getUncertainAttemptsList()) {
          confirmedAtNanosByTerm.put(attempt.getPermitTerm(), context.getNanos());
        }
      }
    }
    // A term before the last is still open only because its gateway kept confirming it.
    ShardRecordOrBuilder record = context.state().getRecord();
    boolean isPlannedHandover = record.getReleasedTerm() == record.getLastTerm();
    if (!isPlannedHandover
        && !election.areAllVotersAlive()
        && !hasLiveLeader.test(record.getLastTerm())
        && confirmedAtNanosByTerm.containsKey(record.getLastTerm())) {
      silentTerm = record.getLastTerm();
    }
    confirmTerms(localOpenTerms);
  }

  void confirmTerms(List<Long> terms) {
    for (Long term : terms) {
      confirmedAtNanosByTerm.replace(term, context.getNanos());
      reportedAtNanosByTerm.put(term, context.getNanos());
      if (term == silentTerm) {
        silentTerm = 0;
      }
    }
  }

  /** Before entry format 7, an expiry would list the calls of {@code term}. */
  void recordDelayedTerm(long term) {
    if (confirmedAtNanosByTerm.containsKey(term)
        && !context.state().isBeforeFormat7()
        && delayedTerms.add(term)) {
      unexpiredDelayedTerms.add(term);
    }
  }

  /**
   * Returns whether the former leader of {@code term} has just reported open calls of that term.
   */
  boolean hasOpenCalls(long term) {
    Long reportedAtNanos = reportedAtNanosByTerm.get(term);
    return term != context.term()
        && reportedAtNanos != null
        && context.getNanos() - reportedAtNanos < CONFIRMATION_TIMEOUT_NANOS;
  }

  /** {@code listener} receives each term whose expiry has just been queued. */
  void proposeExpiries(LongConsumer listener) {
    long nowNanos = context.getNanos();
    Iterator<Map.Entry<Long, Long>> confirmations = confirmedAtNanosByTerm.entrySet().iterator();
    while (confirmations.hasNext()) {
      Map.Entry<Long, Long> confirmation = confirmations.next();
      long term = confirmation.getKey();
      long silenceNanos = nowNanos - confirmation.getValue();
      if (silenceNanos >= LATE_CONFIRMATION_NANOS && !hasLiveLeader.test(term)) {
        recordDelayedTerm(term);
      }
      if (hasAnsweringLeader.test(term)) {
        answeredAtNanosByTerm.put(term, nowNanos);
      }
      boolean isUnconfirmed = silenceNanos >= selectTimeoutNanos(term);
      if (unexpiredDelayedTerms.remove(term) || isUnconfirmed || term == silentTerm) {
        ExpirePermits.Builder expiry =
            buildExpiry(term)
                .setDefersListing(!isUnconfirmed && !context.state().isBeforeFormat7());
        context
            .proposals()
            .addCommand(Command.newBuilder().setExpirePermits(expiry).build(), result -> {});
        if (!expiry.getDefersListing()) {
          confirmations.remove();
        }
        delayedTerms.add(term);
        listener.accept(term);
      }
    }
    silentTerm = 0;
  }

  private ExpirePermits.Builder buildExpiry(long term) {
    long leaseMillis = context.lease().getEarlierLeaseMillis(context.getNanos());
    ExpirePermits.Builder expiry = ExpirePermits.newBuilder().setTerm(term);
    for (OpenStep step : context.state().getSteps().getCalls()) {
      String provider = step.getRecord().getProvider();
      if (step.getRecord().getOpenPermitTerm() == term
          && !expiry.containsDeliveryMillisByProvider(provider)) {
        long writeMillis =
            leaseMillis + context.getGateway().getRequestTimeout(provider).toMillis();
        expiry.putDeliveryMillisByProvider(
            provider, DeliveryDeadlines.computeDeliveryMillis(writeMillis));
      }
    }
    return expiry;
  }

  private long selectTimeoutNanos(long term) {
    if (hasLiveLeader.test(term)) {
      return LIVE_SERVER_CONFIRMATION_TIMEOUT_NANOS;
    }
    Long answeredAtNanos = answeredAtNanosByTerm.get(term);
    return answeredAtNanos != null
            && context.getNanos() - answeredAtNanos < CONFIRMATION_TIMEOUT_NANOS
        ? ANSWERING_SERVER_CONFIRMATION_TIMEOUT_NANOS
        : CONFIRMATION_TIMEOUT_NANOS;
  }
}
