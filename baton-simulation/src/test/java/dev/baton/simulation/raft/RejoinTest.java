package dev.baton.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.raft.Event;
import dev.baton.raft.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RejoinTest {
  private final ClusterFixture fixture = new ClusterFixture(4, 1);
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedServer a = fixture.a;
  private final SimulatedServer b = fixture.b;
  private final SimulatedServer c = fixture.c;
  private final SimulatedServer d = cluster.getServer("d");

  @Test
  void oldDiskWaitsForOnlyOtherHolderOfEntry() {
    c.disk.saveBackup();
    b.crashProcess();
    long index = fixture.commitCommand();
    a.crashProcess();
    fixture.restartServer(c, disk -> disk.restoreBackup(false));
    b.startProcess();
    cluster.scheduler.runFor(10_000);
    assertThat(c.getStatus(0).hasJoined()).isFalse();
    assertThat(cluster.findLeader(0)).isNull();

    a.startProcess();

    fixture.waitUntil(() -> c.getAppliedIndex(0) > index);
  }

  @Test
  void recoversWithoutLeaderFromPowerLossAndOneEmptyDisk() {
    fixture.commitCommand();
    cluster.compactLogs(0);
    long index = fixture.commitCommand();

    cluster.servers.forEach(server -> fixture.restartServer(server, SimulatedDisk::clearMarkers));
    fixture.restartServer(a, SimulatedDisk::eraseData);

    fixture.waitUntil(() -> a.getAppliedIndex(0) > index);
  }

  @Test
  void witnessWithOnlyCopyOfEntryIsElectedAndHandsOver() {
    fixture.commitCommand();
    cluster.scheduler.runFor(500);
    cluster.compactLogs(0);
    cluster.maxDownloadMillis = Integer.MAX_VALUE;
    fixture.restartServer(c, SimulatedDisk::eraseData);
    fixture.waitUntil(() -> c.getStatus(0).hasJoined());
    b.crashProcess();
    long index = fixture.commitCommand();
    a.crashProcess();
    fixture.restartServer(c, _ -> {});
    b.startProcess();

    fixture.waitUntil(() -> c.equals(cluster.findLeader(0)));
    fixture.waitUntil(() -> b.equals(cluster.findLeader(0)));

    assertThat(b.getAppliedIndex(0)).isGreaterThanOrEqualTo(index);
    assertThat(c.getStatus(0).hasState()).isFalse();
  }

  @Test
  void twoLostDisksWaitForOperatorAndNextLeaderReportsLoss() {
    AppliedEntries survivors = cluster.checkers.getFirst().getCommittedEntries();
    long lastTerm = b.getStatus(0).term();
    b.crashProcess();
    fixture.commitCommand();
    assertThat(a.getReplica(0).acceptLoss()).isFalse();
    cluster.recordLoss(0, new ShardChecker.Loss(survivors, true, true));
    fixture.restartServer(a, SimulatedDisk::eraseData);
    fixture.restartServer(c, SimulatedDisk::eraseData);
    b.startProcess();
    cluster.scheduler.runFor(10_000);
    assertThat(a.getStatus(0).isAwaitingLossAcceptance()).isTrue();
    assertThat(c.getStatus(0).hasJoined()).isFalse();
    var lossTerms = new ArrayList<Long>();
    cluster.eventObserver =
        (_, event) -> {
          if (event instanceof Event.Elected election) {
            lossTerms.add(election.lossTerms().acceptedTerm());
          }
        };

    cluster.acceptLoss(0);

    fixture.commitCommand();
    assertThat(lossTerms).containsExactly(lastTerm);
  }

  @Test
  void replacesDeadVoterAndRecoversWithoutItBeforeMembershipSpreads() {
    c.crashProcess();
    cluster.moves.startMove(0, List.of("a", "b", "d"));
    cluster.eventObserver = (_, _) -> cluster.gossipProbability = cluster.moves.isMoving(0) ? 1 : 0;
    fixture.waitUntil(() -> !cluster.moves.isMoving(0));

    fixture.restartServer(a, SimulatedDisk::eraseData);
    fixture.restartServer(b, SimulatedDisk::clearMarkers);
    fixture.restartServer(d, SimulatedDisk::clearMarkers);

    long index = fixture.commitCommand();
    fixture.waitUntil(() -> a.getAppliedIndex(0) >= index);
  }

  @Test
  void emptyDiskRecoversVoteForNewVoterThatAloneHoldsJointEntry() {
    long term = a.getStatus(0).term();
    cluster.network.holdMessages(
        a,
        (recipient, message) ->
            !recipient.equals(d) && ServerFaults.containsConfiguration(message.body(), true));
    cluster.moves.startMove(0, List.of("a", "b", "d"));
    fixture.waitUntil(() -> d.replicas[0] != null && d.getStatus(0).configuration().isJoint());
    cluster.network.holdMessages(b, (_, message) -> message.body() instanceof Message.Suspicion);
    cluster.network.holdMessages(c, (_, message) -> message.body() instanceof Message.Suspicion);
    cluster.network.holdMessages(d, (recipient, _) -> !recipient.equals(a));
    d.runInput(d.getReplica(0)::startElection);
    fixture.waitUntil(() -> "d".equals(a.disk.images[0].hardState.votedFor()));

    fixture.restartServer(a, SimulatedDisk::eraseData);
    fixture.waitUntil(() -> a.getStatus(0).hasJoined());

    assertThat(a.getStatus(0).term()).isGreaterThan(term);
  }

  @Test
  void voterThatMissedMoveFormsNoGroupWithEmptyDiskAndReturningVoter() {
    b.crashProcess();
    cluster.moves.startMove(0, List.of("a", "b", "d"));
    fixture.waitUntil(() -> !cluster.moves.isMoving(0));
    long index = fixture.commitCommand();
    fixture.waitUntil(() -> c.replicas[0] == null);
    cluster.network.isolateServer(d);
    cluster.moves.startMove(0, List.of("a", "b", "c"));
    cluster.scheduler.runFor(200);
    cluster.gossipProbability = 0;

    fixture.restartServer(a, SimulatedDisk::eraseData);
    b.startProcess();
    cluster.scheduler.runFor(10_000);

    assertThat(a.getStatus(0).hasJoined()).isFalse();
    assertThat(cluster.getCommitIndex(0)).isGreaterThanOrEqualTo(index);
    assertThat(cluster.findLeader(0)).isNull();
  }

  @Test
  void slowCopyIsSentOnce() {
    var copies = new ArrayList<Message>();
    cluster.network.observer =
        envelope ->
            envelope.messages().stream()
                .filter(
                    message ->
                        message.body() instanceof Message.CopiedEntries copied
                            && !copied.entries().isEmpty())
                .forEach(copies::add);
    List<Runnable> releases =
        Stream.of(a, b)
            .map(
                source ->
                    cluster.network.holdMessages(
                        source, (_, message) -> message.body() instanceof Message.CopiedEntries))
            .toList();
    fixture.restartServer(c, SimulatedDisk::eraseData);
    cluster.scheduler.runFor(5_000);
    assertThat(copies).hasSize(1);

    releases.forEach(Runnable::run);

    assertThat(fixture.waitUntil(() -> c.getStatus(0).hasJoined())).isLessThan(100);
  }
}
