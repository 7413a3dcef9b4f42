package dev.baton.core.leader;

import dev.baton.core.port.WorkerSession;
import org.jspecify.annotations.Nullable;

/** One epoch of an ownership group, as granted by this leader. */
final class Assignment {
  private final long epoch;
  private final @Nullable WorkerSession owner;
  private volatile boolean isRevoked;

  Assignment(long epoch, @Nullable WorkerSession owner) {
    this.epoch = epoch;
    this.owner = owner;
  }

  long getEpoch() {
    return epoch;
  }

  @Nullable WorkerSession getOwner() {
    return owner;
  }

  /** Invalidates every unsent permit of the epoch, including those that are not committed yet. */
  void revoke() {
    isRevoked = true;
  }

  boolean isRevoked() {
    return isRevoked;
  }
}
