package dev.baton.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class VotingTest {
  @Test
  void extendsFailureTimeoutForOneMinuteAfterSecondPauseOfPeer() {
    var node = ScriptedReplica.startFollower(1, 1);
    var failures = new ArrayList<Boolean>();

    for (long gapMillis : List.of(10L, 10L, 10L, 61_000L)) {
      node.advanceTime(gapMillis, "b");
      node.advanceTime(900);
      failures.add(node.server.hasFailed("b"));
    }

    assertThat(failures).containsExactly(true, true, false, true);
  }

  private static final LogPosition LAST_POSITION = new LogPosition(2, 3);

  private final ScriptedReplica node = ScriptedReplica.startFollower(2, 1, 2, 2);

  @Test
  void grantsVoteOnlyToLogThatIsNotBehind() {
    assertThat(requestVote("b", 3, new LogPosition(1, 9))).isFalse();
    assertThat(requestVote("b", 4, new LogPosition(2, 2))).isFalse();
    assertThat(requestVote("b", 5, LAST_POSITION)).isTrue();
    assertThat(requestVote("b", 6, new LogPosition(3, 1))).isTrue();
  }

  @Test
  void grantsOneVoteInEachTermAndRepeatsIt() {
    assertThat(requestVote("b", 3, LAST_POSITION)).isTrue();
    assertThat(requestVote("c", 3, LAST_POSITION)).isFalse();
    assertThat(requestVote("b", 3, LAST_POSITION)).isTrue();
    assertThat(requestVote("c", 2, LAST_POSITION)).isFalse();
    assertThat(requestVote("c", 4, LAST_POSITION)).isTrue();
  }

  @Test
  void withholdsVoteUntilItIsSynced() {
    node.receiveMessage("b", 3, new Message.VoteRequest(1, LAST_POSITION));
    node.receiveMessage("b", 3, new Message.VoteRequest(1, LAST_POSITION));
    node.advanceTime(5_000, "b", "c");
    assertThat(node.takeMessages("b", Message.VoteResponse.class)).isEmpty();

    node.completeSync();

    assertThat(node.takeMessages("b", Message.VoteResponse.class)).isNotEmpty();
  }

  @Test
  void preVotesAndVotesForCandidateThatItsLogDoesNotName() {
    node.receiveMessage("d", 2, new Message.Suspicion(new LogPosition(2, 5), true, true, 0));
    node.advanceTime(RaftOptions.DEFAULT.heartbeatIntervalMillis(), "d");

    assertThat(node.takeMessages("d", Message.Suspicion.class)).isNotEmpty();
    assertThat(requestVote("d", 3, new LogPosition(2, 5))).isTrue();
  }

  @Test
  void leadsOnlyAfterItsOwnVoteIsSynced() {
    var vote = ScriptedReplica.createVote(node.startCampaign(), true, LAST_POSITION);
    node.receiveMessage("b", 3, vote);
    node.receiveMessage("c", 3, vote);
    assertThat(node.listEvents(Event.Elected.class)).isEmpty();

    node.completeSync();

    assertThat(node.listEvents(Event.Elected.class))
        .containsExactly(new Event.Elected(0, 3, 4, 0, LossTerms.NONE));
    assertThat(node.writes)
        .endsWith(new Write.AppendEntries(0, List.of(new Entry(3, 4, ScriptedReplica.VOTERS))));
  }

  @Test
  void withholdsRepeatedVoteUntilForwardedEntriesAreSynced() {
    var forwardedEntry = new Entry(2, 4, ScriptedReplica.DATA);
    requestVote("b", 3, forwardedEntry.getPosition());
    node.receiveMessage(
        "c", 3, new Message.ForwardedEntries(LAST_POSITION, List.of(forwardedEntry), 0));

    node.receiveMessage("b", 3, new Message.VoteRequest(1, forwardedEntry.getPosition()));
    assertThat(node.takeMessages("b", Message.VoteResponse.class)).isEmpty();

    node.completeSync();
    assertThat(requestVote("b", 3, forwardedEntry.getPosition())).isTrue();
  }

  @Test
  void votesCommitEntriesOfPreviousTermThatQuorumHolds() {
    winWithVote(node, new LogPosition(2, 2));

    assertThat(node.getStatus().commitIndex()).isEqualTo(2);
  }

  @Test
  void votesCommitNothingIfAnotherTermLiesBetween() {
    var candidate = ScriptedReplica.startFollower(3, 1, 2, 2);

    winWithVote(candidate, LAST_POSITION);

    assertThat(candidate.getStatus().commitIndex()).isZero();
  }

  @Test
  void refusalAcknowledgesNoEntry() {
    long campaignId = node.startCampaign();
    node.completeSync();

    node.receiveMessage("c", 3, ScriptedReplica.createVote(campaignId, false, LAST_POSITION));
    node.receiveMessage(
        "b", 3, ScriptedReplica.createVote(campaignId, true, new LogPosition(1, 3)));

    assertThat(node.getStatus().leaderName()).isEqualTo("a");
    assertThat(node.getStatus().commitIndex()).isZero();
  }

  @Test
  void forwardsEntriesToPeerWithLowerPriority() {
    node.replica.setPriority(1);

    node.receiveMessage("c", 2, ScriptedReplica.createAppend(LAST_POSITION, 0, 2));
    node.advanceTime(RaftOptions.DEFAULT.suspicionTimeoutMillis(), "b");
    node.receiveMessage("b", 2, new Message.Suspicion(LAST_POSITION, true, true, 0));

    assertThat(node.takeMessages("b", Message.ForwardedEntries.class))
        .flatExtracting(Message.ForwardedEntries::entries)
        .containsExactly(new Entry(2, 4, ScriptedReplica.DATA));
  }

  @Test
  void ignoresVoteForCampaignBeforeCrash() {
    long earlierCampaignId = node.startCampaign();
    var restarted =
        new ScriptedReplica(
            RaftOptions.DEFAULT,
            1_000_000,
            ScriptedReplica.createStoredLog(ScriptedReplica.VOTERS, 2, 1));
    restarted.startCampaign();
    restarted.completeSync();

    restarted.receiveMessage(
        "b", 3, ScriptedReplica.createVote(earlierCampaignId, true, LAST_POSITION));

    assertThat(restarted.listEvents(Event.Elected.class)).isEmpty();
  }

  @Test
  void waitingCandidateGivesPreVoteToRivalWithLaterLog() {
    var candidate = ScriptedReplica.startFollower(1, 1);
    var laterPosition = new LogPosition(1, 2);
    long campaignId = candidate.startCampaign();
    candidate.receiveMessage("b", 2, ScriptedReplica.createVote(campaignId, false, laterPosition));
    candidate.advanceTime(RaftOptions.DEFAULT.retryIntervalMillis(), "b", "c");
    candidate.clearOutput();

    candidate.receiveMessage("b", 2, new Message.Suspicion(laterPosition, true, true, 0));

    assertThat(candidate.takeMessages("b", Message.Suspicion.class)).hasSize(1);
  }

  @Test
  void repeatsFirstLostCampaignAtOnceAndLaterOnesAfterRandomBackoff() {
    node.receiveMessage("b", 2, new Message.TimeoutNow(0));

    assertThat(measureBackoffMillis()).isZero();

    var backoffsMillis = new HashSet<Long>();
    for (int i = 0; i < 10; i++) {
      backoffsMillis.add(measureBackoffMillis());
    }
    assertThat(backoffsMillis).hasSizeGreaterThan(5);
  }

  @Test
  void candidateFollowsLeaderOfItsTerm() {
    node.startCampaign();

    node.receiveMessage("c", 3, ScriptedReplica.createAppend(LAST_POSITION, 0, 3));

    assertThat(node.getStatus().leaderName()).isEqualTo("c");
  }

  @Test
  void leaderStepsDownAtHigherTerm() {
    node.winElection("b");

    node.receiveMessage("c", 4, new Message.AppendRejection(-1, LogPosition.EMPTY));

    assertThat(node.listEvents(Event.LeaderChanged.class))
        .endsWith(new Event.LeaderChanged(0, 4, null));
    assertThat(node.replica.proposeEntry(3, ScriptedReplica.DATA))
        .isEqualTo(RequestResult.NOT_LEADER);
  }

  @Test
  void learnerIgnoresRequestToCampaign() {
    var voters = new Configuration(List.of("b", "c", "d")).withLineage(ScriptedReplica.LINEAGE);
    var learner =
        new ScriptedReplica(RaftOptions.DEFAULT, 0, ScriptedReplica.createStoredLog(voters, 1, 1));

    learner.receiveMessage("b", 1, new Message.TimeoutNow(0));

    assertThat(learner.getStatus().term()).isEqualTo(1);
  }

  @Test
  void singleVoterElectsItselfAndCommitsAtItsSync() {
    var voters = new Configuration(List.of("a")).withLineage(ScriptedReplica.LINEAGE);
    var single =
        new ScriptedReplica(RaftOptions.DEFAULT, 0, ScriptedReplica.createStoredLog(voters, 1, 1));
    single.replica.updateAssignment(Assignment.createInitial(voters.voterNames()));
    single.completeSync();
    single.proposeEntries(1);
    assertThat(single.getStatus().commitIndex()).isEqualTo(1);

    single.completeSync();

    assertThat(single.getStatus().commitIndex()).isEqualTo(3);
  }

  private static void winWithVote(ScriptedReplica candidate, LogPosition voterPosition) {
    var vote = ScriptedReplica.createVote(candidate.startCampaign(), true, voterPosition);
    candidate.completeSync();
    candidate.receiveMessage("b", candidate.getStatus().term(), vote);
    assertThat(candidate.getStatus().leaderName()).isEqualTo("a");
  }

  private boolean requestVote(String candidateName, long term, LogPosition lastPosition) {
    node.receiveMessage(candidateName, term, new Message.VoteRequest(1, lastPosition));
    node.completeSync();
    return node.takeMessages(candidateName, Message.VoteResponse.class).getFirst().isGranted();
  }

  /** Refuses the current campaign, and returns how long the next one waits despite a pre-vote. */
  private long measureBackoffMillis() {
    long term = node.getStatus().term();
    long campaignId = node.takeMessages("b", Message.VoteRequest.class).getLast().campaignId();
    node.completeSync();
    for (String name : List.of("b", "c")) {
      node.receiveMessage(name, term, ScriptedReplica.createVote(campaignId, false, LAST_POSITION));
    }
    for (long elapsedMillis = 0; ; elapsedMillis += 10) {
      node.receiveMessage("b", term, new Message.Suspicion(LAST_POSITION, true, true, 0));
      if (node.getStatus().term() > term) {
        return elapsedMillis;
      }
      assertThat(elapsedMillis).isLessThan(2 * RaftOptions.DEFAULT.retryIntervalMillis());
      node.advanceTime(10, "b", "c");
    }
  }
}
