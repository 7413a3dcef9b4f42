package dev.baton.core.leader;

import dev.baton.core.port.Election;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.OwnershipGroup;
import dev.baton.protocol.ShardRecordOrBuilder;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The workers in the former leader's region that keep their groups through a planned handover. They
 * still have the tasks, while the local workers may have just started, and would have to replay a
 * whole shard's tasks with code that is not compiled. See journal/handover.md.
 */
final class RetainedOwners {
  /** A worker with a longer delay may be the reason for the handover. */
  static final long MAX_DELAY_MILLIS = 250;

  private final Set<WorkerSession> sessions = new HashSet<>();
  private final BooleanSupplier mayRetain;
  private final int minTaskCount;

  /** {@code record} must reflect all entries of earlier terms. */
  RetainedOwners(ShardRecordOrBuilder record, Election election, int minTaskCount) {
    this.minTaskCount = minTaskCount;
    long formerTerm = election.term() - 1;
    boolean isPlannedHandover = record.getReleasedTerm() == formerTerm;
    mayRetain = () -> isPlannedHandover && election.hasLiveLeader().test(formerTerm);
  }

  /** Returns the owner of {@code group} in the former term, if it should keep the group. */
  @Nullable WorkerSession tryRetain(OwnershipGroup group, WorkerDirectory workers) {
    if (group.getTaskCount() < minTaskCount || !mayRetain.getAsBoolean()) {
      return null;
    }
    for (WorkerSession session : workers.getSessions()) {
      if (session.getHello().getWorkerName().equals(group.getRecord().getOwner().getWorkerName())
          && session.getHello().getTaskTypesList().contains(group.getType())
          && !workers.findCandidates(group.getType()).contains(session)
          && session.getDelayMillis() <= MAX_DELAY_MILLIS) {
        sessions.add(session);
        return session;
      }
    }
    return null;
  }

  boolean contains(WorkerSession session) {
    return sessions.contains(session);
  }

  /** The failure of the former leader's server is detected long before its workers' leases end. */
  boolean areLost() {
    return !sessions.isEmpty() && !mayRetain.getAsBoolean();
  }

  void clear() {
    sessions.clear();
  }
}
