package dev.baton.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's side of joint consensus (section 4.3): learners catch up, and then an announcement,
 * the joint configuration and the final one are committed in turn.
 *
 * <p>A new voter can campaign as soon as it holds the joint entry, even if no old voter does. The
 * announcement ensures that a rejoining replica knows of it by then, and asks it.
 *
 * <p>A rejoining replica does not ask a voter whose removal is committed, so that voter must never
 * count a vote or an acknowledgement again. An outgoing leader therefore leaves the final entry to
 * its successor, and that entry is not sent to the voters that it removes.
 */
final class VoterChange {
  private final ReplicaState state;
  private final ReplicaLog log;
  private final Replicators replicators;
  private final ReadRounds readRounds;
  private final Stopwatch sinceRoundStart;

  /** The voters that the caller has requested in this term, until the change is reported. */
  private @Nullable Configuration target;

  /** The index that the learners must reach in the current catch-up round (section 4.2.1). */
  private long roundIndex;

  /** Keeps a deposed leader from reporting its outdated voters as the result of a cancellation. */
  private long requiredReadRound;

  VoterChange(ReplicaState state, Replicators replicators, ReadRounds readRounds) {
    this.state = state;
    this.log = state.log;
    this.replicators = replicators;
    this.readRounds = readRounds;
    sinceRoundStart = new Stopwatch(state.server);
  }

  RequestResult requestChange(Configuration newTarget) {
    Configuration current = log.getConfiguration();
    List<String> finalNames =
        current.isAnnouncement() ? current.nextVoterNames() : current.voterNames();
    if ((current.isAnnouncement() || current.isJoint() || !isConfigurationCommitted())
        && !finalNames.equals(newTarget.voterNames())) {
      return RequestResult.CHANGE_IN_PROGRESS;
    }
    if (!newTarget.equals(target)) {
      target = newTarget;
      requiredReadRound = readRounds.requestRound();
      replicators.updateMembers(newTarget.voterNames());
      startRound();
    }
    return RequestResult.ACCEPTED;
  }

  /** Requires that the leader has committed an entry of its term. */
  void advanceChange() {
    if (!isConfigurationCommitted()) {
      return;
    }
    Configuration current = log.getConfiguration();
    if (current.isAnnouncement()) {
      appendConfiguration(new Configuration(current.nextVoterNames(), current.voterNames()));
    } else if (current.isJoint()) {
      if (current.voterNames().contains(state.server.name)) {
        appendConfiguration(new Configuration(current.voterNames()));
      }
    } else if (target != null && current.voterNames().equals(target.voterNames())) {
      reportChangeIfSaved(current);
    } else if (target != null && haveLearnersCaughtUp(current, target)) {
      appendConfiguration(new Configuration(current.voterNames(), List.of(), target.voterNames()));
    }
  }

  private boolean isConfigurationCommitted() {
    return log.getLastChangeIndex() <= log.getCommitIndex();
  }

  private boolean haveLearnersCaughtUp(Configuration current, Configuration newTarget) {
    for (String name : newTarget.voterNames()) {
      if (!current.containsVoter(name) && !hasFinishedRound(replicators.getReplicator(name))) {
        return false;
      }
    }
    if (roundIndex < log.getLastIndex()
        && sinceRoundStart.hasReached(state.options.failureTimeoutMillis())) {
      startRound();
      return haveLearnersCaughtUp(current, newTarget);
    }
    return true;
  }

  /**
   * The read round excludes a delayed acknowledgement of an earlier replica on the learner's
   * server, which would make an empty replica a voter.
   */
  private boolean hasFinishedRound(Replicator learner) {
    return learner.getMatchIndex() >= roundIndex
        && learner.getConfirmedReadRound() >= requiredReadRound;
  }

  private void startRound() {
    roundIndex = log.getLastIndex();
    sinceRoundStart.restart();
  }

  /** After a power loss, the voters wait for a removed one unless a disk records its removal. */
  private void reportChangeIfSaved(Configuration current) {
    long ownIndex = state.arePromisesSynced() ? log.getCommitIndex() : 0;
    long savedIndex = replicators.getQuorumValue(ownIndex, Replicator::getConfirmedCommitIndex);
    // The index of a change that the snapshot covers is no longer known.
    if (savedIndex >= Math.max(log.getLastChangeIndex(), log.getSnapshot().position().index())
        && readRounds.getConfirmedRound() >= requiredReadRound) {
      target = null;
      log.reportCommittedEntries();
      var assignment =
          new Assignment(
              current.voterNames(), log.getPosition(log.getCommitIndex()), current.lineage());
      state.server.events.add(new Event.VotersChanged(state.shard, assignment));
    }
  }

  private void appendConfiguration(Configuration configuration) {
    log.appendEntry(state.getTerm(), configuration.withLineage(log.getLineage()));
    replicators.updateMembers(List.of());
  }
}
