package dev.baton.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.raft.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Moves whose announcement is committed, while no majority of a, b and c has the joint entry. */
class AnnouncedVoterTest {
  private final ClusterFixture fixture = new ClusterFixture(5, 1);
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedNetwork network = cluster.network;
  private final SimulatedServer a = fixture.a;
  private final SimulatedServer d = cluster.getServer("d");
  private final SimulatedServer e = cluster.getServer("e");

  @Test
  void doesNotVoteTwiceAfterLosingItsDisk() {
    long term = a.getStatus(0).term();
    Runnable releaseJointEntry =
        network.holdMessages(
            a,
            (recipient, message) ->
                recipient.id < d.id && ServerFaults.containsConfiguration(message.body(), true));
    cluster.moves.startMove(0, List.of("a", "d", "e"));
    fixture.waitUntil(() -> e.replicas[0] != null && e.getStatus(0).configuration().isJoint());
    Runnable releaseCampaign = network.holdMessages(e, (recipient, _) -> !recipient.equals(d));
    network.holdMessages(
        d,
        (recipient, message) ->
            recipient.equals(a)
                && message.term() > term
                && !(message.body() instanceof Message.VoteResponse));
    e.runInput(e.getReplica(0)::startElection);
    fixture.waitUntil(() -> "e".equals(d.disk.images[0].hardState.votedFor()));
    cluster.scheduler.runFor(50);

    // Only b and c answer the query of d, and to them it is no voter yet.
    Runnable releaseAnswer = network.holdMessages(e, (recipient, _) -> recipient.equals(d));
    Runnable releaseLeaderAnswer =
        network.holdMessages(
            a,
            (recipient, message) ->
                message.body() instanceof Message.PositionAnswer
                    || (recipient.equals(e) && message.term() > term));
    fixture.restartServer(d, SimulatedDisk::eraseData);
    cluster.scheduler.runFor(700);
    cluster.gossipProbability = 0;
    releaseJointEntry.run();
    cluster.scheduler.runFor(700);
    a.runInput(a.getReplica(0)::stepDown);
    a.runInput(a.getReplica(0)::startElection);
    cluster.scheduler.runFor(200);
    releaseCampaign.run();
    cluster.scheduler.runFor(200);
    assertThat(d.getStatus(0).hasJoined()).isFalse();

    releaseAnswer.run();
    releaseLeaderAnswer.run();
    fixture.waitUntil(() -> d.getStatus(0).hasJoined());
    assertThat(d.getStatus(0).term()).isGreaterThan(term);
  }

  @Test
  void doesNotBlockVoterThatHoldsJointEntryOfEarlierLeader() {
    SimulatedServer b = fixture.b;
    SimulatedServer c = fixture.c;
    network.holdMessages(
        a, (_, message) -> ServerFaults.containsConfiguration(message.body(), true));
    cluster.moves.startMove(0, List.of("a", "b", "d"));
    fixture.waitUntil(() -> a.getStatus(0).configuration().isJoint());
    Runnable repair = network.isolateServer(a);
    // The first entry of the next leader can reach only d.
    network.holdMessages(
        b, (recipient, message) -> recipient.equals(c) && message.body() instanceof Message.Append);
    fixture.waitUntil(() -> b.equals(cluster.findLeader(0)));
    cluster.scheduler.runFor(1_000);
    assertThat(a.getStatus(0).leaderName()).isNull();

    b.crashProcess();
    repair.run();

    assertThat(fixture.waitUntil(() -> a.equals(cluster.findLeader(0)))).isLessThan(1_000);
  }
}
