package dev.baton.core.leader;

import dev.baton.core.port.SendPermit;
import java.util.concurrent.atomic.AtomicBoolean;

/** A committed permit, held by the leader that proposed it. */
final class OneUsePermit implements SendPermit {
  private final AtomicBoolean isAvailable = new AtomicBoolean(true);
  private final LeaderContext context;
  private final Assignment assignment;
  private final int attempt;
  private final long requestedAtNanos;
  private final long deadlineNanos;

  OneUsePermit(LeaderContext context, CallDispatcher.ProposedPermit proposed, long deadlineNanos) {
    this.context = context;
    assignment = proposed.assignment();
    attempt = proposed.attempt();
    requestedAtNanos = proposed.requestedAtNanos();
    this.deadlineNanos = deadlineNanos;
  }

  @Override
  public Decision tryConsume() {
    long nowNanos = context.getNanos();
    if (assignment.isRevoked() || context.lease().isReleased() || nowNanos - deadlineNanos >= 0) {
      revoke();
    }
    if (isAvailable.get() && !context.lease().checkValidity(nowNanos)) {
      return Decision.HOLD;
    }
    if (!isAvailable.getAndSet(false)) {
      context.environment().metrics().recordFencedCall();
      return Decision.DROP;
    }
    context.environment().metrics().recordSendDelay(nowNanos - requestedAtNanos);
    return Decision.SEND;
  }

  int getAttempt() {
    return attempt;
  }

  boolean isAvailable() {
    return isAvailable.get();
  }

  void revoke() {
    isAvailable.set(false);
  }

  /** Returns true if the permit was unused, which proves that its attempt is never sent. */
  boolean tryRevoke() {
    return isAvailable.getAndSet(false);
  }
}
