package dev.baton.raft;

import static dev.baton.raft.ScriptedReplica.LINEAGE;
import static dev.baton.raft.ScriptedReplica.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The rules that give a shard exactly one branch after a loss. The assignment is a, b and c. */
class BranchQuorumTest {
  private static final LossTerms POSSIBLE_LOSS = new LossTerms(0, 1, 0);
  private static final LogPosition FIRST_POSITION = new LogPosition(1, 1);

  @Test
  void electsLeaderOfBranchOnlyWithMajorityOfAssignedVoters() {
    ScriptedReplica node = startAfterUnrecordedMove();
    Message.VoteResponse vote = startCampaignAfterLoss(node);

    node.receiveMessage("d", 2, vote);
    node.advanceTime(RaftOptions.DEFAULT.retryIntervalMillis(), "b", "c", "d");

    assertThat(node.getStatus().leaderName()).isNull();
    assertThat(node.takeMessages("c", Message.VoteRequest.class)).isNotEmpty();
    node.receiveMessage("c", 2, vote);
    assertThat(node.getStatus().leaderName()).isEqualTo("a");
  }

  @Test
  void commitsBranchOnlyWithMajorityOfAssignedVoters() {
    ScriptedReplica node = startAfterUnrecordedMove();
    Message.VoteResponse vote = startCampaignAfterLoss(node);
    List.of("d", "c").forEach(name -> node.receiveMessage(name, 2, vote));
    node.completeSync();

    node.acknowledgeEntries(3, "d");
    node.receiveMessage("c", 2, new Message.AppendResponse(1, 0, 0, true));

    assertThat(node.listEvents(Event.Elected.class)).isEmpty();
    assertThat(node.getStatus().commitIndex()).as("the joint entry").isEqualTo(1);
    node.receiveMessage("c", 2, new Message.AppendResponse(1, 1, 0, true));
    assertThat(node.listEvents(Event.Elected.class)).hasSize(1);
    assertThat(node.getStatus().followers())
        .extracting(ReplicaStatus.FollowerStatus::name)
        .containsExactly("b", "d");
  }

  @Test
  void storesNoEntryOfLeaderThatHasNoBranchForKnownLoss() {
    var node = ScriptedReplica.startFollower(1, 1);
    node.replica.recordDiskConfirmation();

    node.receiveMessage("b", 1, ScriptedReplica.createAppend(FIRST_POSITION, 1, 1));
    node.completeSync();

    assertThat(node.getStatus().lastPosition()).isEqualTo(FIRST_POSITION);
    assertThat(node.takeMessages("b", Message.LossNotice.class))
        .containsExactly(new Message.LossNotice(new LossTerms(0, 0, 1)));
  }

  @Test
  void stepsDownAtLossNoticeAndReportsLossUpToItsLastTerm() {
    var node = ScriptedReplica.startLeader(RaftOptions.DEFAULT);

    node.receiveMessage("b", 2, new Message.LossNotice(new LossTerms(1, 0, 0)));

    assertThat(node.getStatus().leaderName()).isNull();
    node.winElection("c");
    node.acknowledgeEntries(3, "c");
    assertThat(node.listEvents(Event.Elected.class))
        .extracting(Event.Elected::lossTerms)
        .containsExactly(new LossTerms(2, 0, 0));
  }

  @Test
  void electsNoLogThatLacksKnownCommitAfterDiskConfirmation() {
    var node = ScriptedReplica.startFollower(1, 1);
    node.replica.recordDiskConfirmation();
    node.committedByPeer.put("c", new LineagePosition(LINEAGE, new LogPosition(1, 3)));
    node.receiveMessage("c", 1, new Message.LineageQuery(0));

    node.receiveMessage("b", 2, new Message.VoteRequest(1, new LogPosition(1, 2)));
    node.receiveMessage("b", 3, new Message.VoteRequest(2, new LogPosition(1, 3)));
    node.completeSync();
    node.replica.startElection();
    node.flushOutput();

    assertThat(node.takeMessages("b", Message.VoteResponse.class))
        .extracting(Message.VoteResponse::isGranted)
        .containsExactly(false, true);
    assertThat(node.takeMessages("b", Message.VoteRequest.class)).isEmpty();
  }

  @Test
  void echoesNoReadRoundOfSameServerThatLedTheTermBeforeLoss() {
    var node = ScriptedReplica.startFollower(2, 1);
    node.receiveMessage("b", 2, new Message.Append(FIRST_POSITION, List.of(), 1, 0, 7));
    Lineage branched =
        LINEAGE.withBranch(new Lineage.Branch(2, 2_000, 2, List.of()), POSSIBLE_LOSS);
    node.committedByPeer.put("b", new LineagePosition(branched, FIRST_POSITION));

    node.receiveMessage("b", 2, new Message.Append(FIRST_POSITION, List.of(), 1, 0, 1));
    node.completeSync();

    assertThat(node.takeMessages("b", Message.AppendResponse.class))
        .extracting(Message.AppendResponse::readRound)
        .containsExactly(7L, 1L);
  }

  private static ScriptedReplica startAfterUnrecordedMove() {
    List<String> newNames = List.of("a", "b", "d");
    List<Entry> entries =
        List.of(
            new Entry(1, 1, new Configuration(newNames, VOTERS.voterNames()).withLineage(LINEAGE)),
            new Entry(1, 2, new Configuration(newNames).withLineage(LINEAGE)));
    var storedLog =
        new StoredLog(
            new HardState(1, null, 0, false, LossTerms.NONE),
            new Snapshot(LogPosition.EMPTY, VOTERS, 0),
            LogPosition.EMPTY,
            List.of(FIRST_POSITION),
            2,
            entries,
            true);
    return new ScriptedReplica(RaftOptions.DEFAULT, 0, storedLog);
  }

  /** Returns a vote for the campaign. */
  private static Message.VoteResponse startCampaignAfterLoss(ScriptedReplica node) {
    long campaignId = node.startCampaign();
    node.completeSync();
    return new Message.VoteResponse(campaignId, true, FIRST_POSITION, POSSIBLE_LOSS);
  }
}
