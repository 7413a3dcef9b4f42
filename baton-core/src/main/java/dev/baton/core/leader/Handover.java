package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.protocol.Command;
import dev.baton.protocol.ReleaseSendLease;

/**
 * Ends a term without leaving a granted permit unused, because the successor would need three more
 * round trips to replace one. The leader stops proposing permits, sends the calls of the earlier
 * ones, and then releases its lease. Until then it still saves results and intents, so that the
 * successor can send those calls without a replay. See journal/handover.md.
 */
final class Handover {
  /** A call that the gateway has not sent by then waits for a connection or a rate limit. */
  private static final long SEND_TIMEOUT_NANOS = MILLISECONDS.toNanos(20);

  /** Slow commits may be the reason for the handover, and the successor then sends sooner. */
  private static final long COMMIT_TIMEOUT_NANOS = MILLISECONDS.toNanos(400);

  private enum Phase {
    COMMITTING_PERMITS,
    SENDING_CALLS,
    PROPOSING_RELEASE,
    PREPARED
  }

  private final LeaderContext context;
  private final CallDispatcher dispatcher;
  private final Runnable onPrepared;
  private Phase phase = Phase.COMMITTING_PERMITS;
  private long deadlineNanos;

  Handover(LeaderContext context, CallDispatcher dispatcher, Runnable onPrepared) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.onPrepared = onPrepared;
    deadlineNanos = context.getNanos() + COMMIT_TIMEOUT_NANOS;
    context.lease().stopGrants();
    context.proposals().addBarrier(this::startSending);
  }

  /** Must precede the proposal of the queued commands. */
  void releaseLeaseIfDue() {
    boolean isLate = context.getNanos() - deadlineNanos >= 0;
    if ((phase == Phase.COMMITTING_PERMITS && isLate)
        || (phase == Phase.SENDING_CALLS && (isLate || !dispatcher.hasUnusedPermit()))) {
      phase = Phase.PROPOSING_RELEASE;
      context.lease().release();
      // A slow server's own reports would reach the successor long after its election.
      dispatcher.endUnsentAttempts();
      context
          .proposals()
          .addCommand(
              Command.newBuilder()
                  .setReleaseSendLease(ReleaseSendLease.getDefaultInstance())
                  .build(),
              result -> {});
    }
  }

  /** The successor's election commits the release, so the transfer does not wait for that. */
  void finishIfProposed() {
    if (phase == Phase.PROPOSING_RELEASE && !context.proposals().hasQueuedCommands()) {
      phase = Phase.PREPARED;
      onPrepared.run();
    }
  }

  private void startSending() {
    if (phase == Phase.COMMITTING_PERMITS) {
      phase = Phase.SENDING_CALLS;
      deadlineNanos = context.getNanos() + SEND_TIMEOUT_NANOS;
    }
  }
}
