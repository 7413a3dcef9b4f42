package dev.baton.core.leader;

import dev.baton.core.port.Election;
import dev.baton.core.port.PeerSampler;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.DataLoss;
import dev.baton.protocol.ShardRecordOrBuilder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Decides whether a new leader's log may lack acknowledged writes. See journal/bugs/K5.md. */
record DataLossDetector(ShardLeader.ReplicaParts replica, ShardState state, Election election) {
  /** A restart of the machines that takes less than this is not taken for a restore. */
  private static final long MAX_UNPROVED_LOG_AGE_MILLIS = Duration.ofMinutes(10).toMillis();

  /** Returns what the leader must journal before any other command, or null. */
  @Nullable DataLoss findLoss() {
    ShardRecordOrBuilder record = state.getRecord();
    boolean isAccepted = record.getLastTerm() <= election.lossTerms().acceptedTerm();
    if (record.getLastTerm() == 0 || !(isAccepted || mayBeRestored())) {
      return null;
    }
    return DataLoss.newBuilder()
        // Without a surviving task, an operator's decision would change nothing.
        .setAccepted(isAccepted || state.getTasks().getLiveTaskCount() == 0)
        .setLastInstance(record.getLastInstance())
        .setTimeMillis(state.getTimeMillis())
        .setCalendarOffsetMillis(state.getCalendarOffsetMillis())
        .build();
  }

  private boolean mayBeRestored() {
    // This log can be the recent one of a voter that missed the last writes of the other two.
    if (state.getRecord().getLastTerm() <= election.lossTerms().rollbackTerm()) {
      return true;
    }
    long wallMillis =
        WallClocks.computeHighMedian(
            WallClocks.listSamples(replica.settings().region(), replica.environment()).stream()
                .mapToLong(PeerSampler.ClockSample::latestMillis));
    return state.getRecord().getLastTerm() <= election.lossTerms().possibleTerm()
        && wallMillis - state.getCalendarMillis() > MAX_UNPROVED_LOG_AGE_MILLIS;
  }
}
