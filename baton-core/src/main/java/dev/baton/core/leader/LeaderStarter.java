package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.MINUTES;

import dev.baton.core.port.Election;
import dev.baton.core.port.ReplicaSample;
import dev.baton.core.port.ReplicatedLog;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.DataLoss;
import dev.baton.protocol.ShardRecordOrBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Starts the leader of a won election. That needs a second region's clock, and a decision on
 * whether the log may lack acknowledged writes. See journal/data-loss.md.
 */
public final class LeaderStarter {
  /** A restart of all machines that takes less than this is not taken for a restore. */
  private static final long MAX_UNPROVED_LOG_AGE_MILLIS = MINUTES.toMillis(10);

  /** The time for the servers that have just started to be sampled. */
  private static final long PROOF_TIMEOUT_MILLIS = 2_000;

  private final ShardLeader.ReplicaParts replica;
  private final ReplicatedLog log;
  private final Election election;
  private final long electedAtMillis;

  public LeaderStarter(ShardLeader.ReplicaParts replica, ReplicatedLog log, Election election) {
    this.replica = replica;
    this.log = log;
    this.election = election;
    electedAtMillis = replica.environment().monotonicClock().getMillis();
  }

  /** Returns null if the leader has to wait for more samples. */
  public @Nullable ShardLeader tryStartLeader(ShardState state, WorkerDirectory workers) {
    List<ReplicaSample> samples = replica.environment().replicaSampler().getSamples();
    if (samples.isEmpty()) {
      return null;
    }
    ShardRecordOrBuilder record = state.getRecord();
    boolean isLossAccepted =
        election.acceptedLossTerm() != 0 && record.getLastTerm() <= election.acceptedLossTerm();
    boolean isLossSuspected = !isLossAccepted && mayBeRestored(record, samples);
    if (isLossSuspected
        && replica.environment().monotonicClock().getMillis() - electedAtMillis
            < PROOF_TIMEOUT_MILLIS) {
      return null;
    }
    TermClock clock = replica.clock().startTerm(election, record, samples);
    var leader = new ShardLeader(replica, state, workers, log, election, clock);
    if (isLossAccepted || isLossSuspected) {
      leader.proposeDataLoss(
          DataLoss.newBuilder()
              .setAccepted(isLossAccepted)
              .setLastInstance(record.getLastInstance())
              .setTimeMillis(record.getTimeMillis())
              .setCalendarOffsetMillis(record.getSamples().getCalendarOffsetMillis())
              .build());
    }
    return leader;
  }

  /** Each commit is on two disks, so two that are current hold all of them between them. */
  private static boolean mayBeRestored(ShardRecordOrBuilder record, List<ReplicaSample> samples) {
    long currentDiskCount =
        samples.stream()
            .filter(
                sample ->
                    sample
                        .diskProof()
                        .isCurrentSince(
                            ShardClock.findServer(record.getSamples(), sample.nodeName())
                                .getMarkerId()))
            .count();
    return record.getLastTerm() != 0
        && currentDiskCount < 2
        && ShardClock.computeMaxLogAgeMillis(record, samples) > MAX_UNPROVED_LOG_AGE_MILLIS;
  }
}
