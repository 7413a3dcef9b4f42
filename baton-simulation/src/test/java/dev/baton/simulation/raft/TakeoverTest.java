package dev.baton.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.raft.Envelope;
import dev.baton.raft.Event;
import dev.baton.raft.Message;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TakeoverTest {
  private static final int SHARD_COUNT = 24;

  private final ClusterFixture fixture = new ClusterFixture(3, SHARD_COUNT);
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedServer a = fixture.a;
  private final SimulatedServer b = fixture.b;
  private final SimulatedServer c = fixture.c;
  private final int initialElectionCount = cluster.getElectionCount();

  @Test
  void idleShardsSendAndWriteNothing() {
    var envelopes = new ArrayList<Envelope>();
    cluster.network.observer = envelopes::add;
    int syncCount = a.disk.syncCount + b.disk.syncCount + c.disk.syncCount;

    cluster.scheduler.runFor(10_000);

    assertThat(envelopes)
        .hasSize(6 * 200)
        .allMatch(envelope -> envelope.messages().isEmpty() && envelope.claims() == null);
    assertThat(a.disk.syncCount + b.disk.syncCount + c.disk.syncCount).isEqualTo(syncCount);
  }

  @Test
  void oneMessageAndOneSyncElectAllShards() {
    var voteCounts = new ArrayList<Long>();
    cluster.network.observer =
        envelope -> {
          long count =
              envelope.messages().stream()
                  .filter(message -> message.body() instanceof Message.VoteResponse)
                  .count();
          if (count > 0) {
            voteCounts.add(count);
          }
        };
    int syncCount = c.disk.syncCount;

    a.crashProcess();
    long durationMillis = fixture.waitUntil(() -> fixture.isLeaderOfAllShards(b));

    assertThat(voteCounts).containsExactly((long) SHARD_COUNT);
    assertThat(c.disk.syncCount).isEqualTo(syncCount + 1);
    // The last heartbeat's transit, the timeout, one round trip, and a tick and a sync.
    assertThat(durationMillis).isLessThanOrEqualTo(20 + 400 + 80 + 15);
  }

  @Test
  void replacesRegularPeerAfterShorterTimeout() {
    cluster.scheduler.runFor(61_000);

    a.crashProcess();

    assertThat(fixture.waitUntil(() -> fixture.isLeaderOfAllShards(b)))
        .isLessThanOrEqualTo(20 + 300 + 80 + 15);
  }

  @Test
  void keepsWholeTimeoutForOneMinuteAfterShortPause() {
    cluster.scheduler.runFor(61_000);
    pauseServer(a, 170);
    cluster.scheduler.runFor(50_000);

    pauseServer(a, 330);

    assertThat(cluster.getElectionCount()).isEqualTo(initialElectionCount);
  }

  @Test
  void keepsWholeTimeoutAfterFailureOfAnotherPeer() {
    cluster.scheduler.runFor(61_000);
    c.crashProcess();
    cluster.scheduler.runFor(1_000);
    var leaderChangeCount = new AtomicInteger();
    cluster.eventObserver =
        (_, event) -> leaderChangeCount.addAndGet(event instanceof Event.LeaderChanged ? 1 : 0);

    pauseServer(a, 330);

    assertThat(leaderChangeCount).hasValue(0);
  }

  private void pauseServer(SimulatedServer server, long durationMillis) {
    server.setPaused(true);
    cluster.scheduler.runFor(durationMillis);
    server.setPaused(false);
    cluster.scheduler.runFor(1_000);
  }

  @Test
  void electsPreferredSuccessorAtOnceAlthoughItLacksEntries() {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      c.getReplica(shard).setPriority(1);
    }
    cluster.network.cutLink(a, c);
    fixture.commitCommand();

    a.crashProcess();
    fixture.waitUntil(() -> fixture.isLeaderOfAllShards(c));

    assertThat(cluster.getElectionCount()).isEqualTo(initialElectionCount + SHARD_COUNT);
  }

  @Test
  void isolatedLeaderStepsDownAndDisturbsNothingOnItsReturn() {
    long term = a.getStatus(0).term();
    Runnable repair = cluster.network.isolateServer(a);
    cluster.scheduler.runFor(5_000);
    assertThat(a.getStatus(0).leaderName()).isNull();
    assertThat(a.getStatus(0).term()).isEqualTo(term);

    repair.run();
    cluster.scheduler.runFor(5_000);

    assertThat(a.getStatus(0).leaderName()).isEqualTo("b");
    assertThat(cluster.getElectionCount()).isEqualTo(initialElectionCount + SHARD_COUNT);
  }

  @Test
  void replacesLeaderThatSendsButDoesNotReceive() {
    cluster.network.cutLink(b, a);
    cluster.network.cutLink(c, a);

    assertThat(fixture.waitUntil(() -> fixture.isLeaderOfAllShards(b))).isLessThan(1_000);
  }

  @Test
  void keepsLeaderThroughCutPauseAndRestartOfOneFollower() {
    Runnable repair = cluster.network.cutLink(a, b);
    cluster.scheduler.runFor(5_000);
    repair.run();
    c.setPaused(true);
    cluster.scheduler.runFor(5_000);
    c.setPaused(false);
    cluster.scheduler.runFor(100);
    fixture.restartServer(b, _ -> {});

    fixture.waitUntil(() -> "a".equals(b.getStatus(0).leaderName()));

    assertThat(cluster.getElectionCount()).isEqualTo(initialElectionCount);
  }

  @Test
  void keepsLeaderThroughPauseOfOneSecondThatItsHostReveals() {
    pauseLeaderOnLiveHost();
    cluster.scheduler.runFor(800);
    a.setPaused(false);
    cluster.scheduler.runFor(2_000);

    assertThat(cluster.getElectionCount()).isEqualTo(initialElectionCount);
  }

  @Test
  void replacesLeaderWhosePauseOutlastsTheLongerTimeout() {
    pauseLeaderOnLiveHost();

    assertThat(fixture.waitUntil(() -> fixture.isLeaderOfAllShards(b)))
        .isLessThanOrEqualTo(20 + 1_200 - 200 + 80 + 15);
  }

  private void pauseLeaderOnLiveHost() {
    a.setPaused(true);
    cluster.scheduler.runFor(200);
    b.reportPause(a);
    c.reportPause(a);
  }

  @Test
  void pauseOfAllServersIsNoFailure() {
    cluster.servers.forEach(server -> server.setPaused(true));
    cluster.scheduler.runFor(5_000);
    cluster.servers.forEach(server -> server.setPaused(false));
    cluster.scheduler.runFor(5_000);

    assertThat(cluster.getElectionCount()).isEqualTo(initialElectionCount);
  }

  @Test
  void majorityDeposesBusyLeaderThatStillAnswers() {
    cluster.scheduler.repeatTask(5, () -> cluster.proposeCommand(a, 0, 1));
    b.setDistrusted(a, true);
    cluster.scheduler.runFor(1_000);
    assertThat(cluster.getElectionCount()).isEqualTo(initialElectionCount);

    c.setDistrusted(a, true);

    assertThat(fixture.waitUntil(() -> fixture.isLeaderOfAllShards(b))).isLessThan(1_000);
  }

  @Test
  void electsInOneTermWhileEachSyncTakesSeconds() {
    long term = b.getStatus(0).term();
    for (SimulatedServer server : cluster.servers) {
      server.disk.minSyncMillis = 4_800;
      server.disk.maxSyncMillis = 4_800;
    }

    a.crashProcess();

    assertThat(fixture.waitUntil(() -> fixture.isLeaderOfAllShards(b))).isLessThan(5_400);
    fixture.commitCommand();
    assertThat(b.getStatus(0).term()).isEqualTo(term + 1);
  }

  @Test
  void serverWithOnlyOneWayLinksDoesNotDisruptElection() {
    long term = c.getStatus(0).term();
    b.getReplica(0).setPriority(1);
    cluster.network.cutLink(a, b);
    cluster.network.cutLink(b, c);
    cluster.scheduler.runFor(2_000);

    a.runInput(a.getReplica(0)::stepDown);
    cluster.scheduler.runFor(1_000);

    assertThat(c.getStatus(0).leaderName()).isEqualTo("a");
    assertThat(c.getStatus(0).term()).isEqualTo(term + 1);
  }

  @Test
  void replacesLeaderWhoseDiskIsStalled() {
    a.disk.stallSyncs();
    cluster.proposeCommand(a, 0, 1);

    assertThat(fixture.waitUntil(() -> b.equals(cluster.findLeader(0))))
        .isLessThan(cluster.options.electionTimeoutMillis() + 1_000);
  }

  /** As on a path that drops large packets. Its uncommitted entries make its log the longest. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesLeaderWhoseEntriesReachNoFollower(boolean doProbesArrive) {
    cluster.network.dropMessages(
        a,
        (_, message) ->
            message.body() instanceof Message.ForwardedEntries
                || (message.body() instanceof Message.Append append
                    && !(doProbesArrive && append.entries().isEmpty())));
    cluster.proposeCommand(a, 0, 1);
    long commitIndex = cluster.getCommitIndex(0);

    assertThat(fixture.waitUntil(() -> cluster.getCommitIndex(0) > commitIndex))
        .isLessThan(cluster.options.replicaTimeoutMillis() + 2_000);
  }

  @Test
  void preferredSuccessorWithStalledDiskCampaignsLast() {
    a.disk.stallSyncs();
    cluster.proposeCommand(a, 0, 1);
    cluster.scheduler.runFor(1_000);

    a.runInput(a.getReplica(0)::stepDown);

    assertThat(fixture.waitUntil(() -> b.equals(cluster.findLeader(0)))).isLessThan(1_000);
  }

  @Test
  void restartedReplicaOfIdleShardLearnsLeaderAndCommitIndex() {
    a.runInput(a.getReplica(0)::stepDown);
    long index = fixture.commitCommand();
    cluster.scheduler.runFor(1_000);
    assertThat(b.disk.images[0].hardState.votedFor()).isEqualTo("a");

    b.restartReplica(0);
    assertThat(b.getStatus(0).leaderName()).isNull();
    cluster.scheduler.runFor(1_000);

    assertThat(b.getStatus(0).leaderName()).isEqualTo("a");
    assertThat(b.getAppliedIndex(0)).isEqualTo(index);
    assertThat(cluster.getElectionCount()).isEqualTo(initialElectionCount + 1);
  }

  @Test
  void resolvesSplitVoteWithoutVoterWhoseDiskIsStalled() {
    long term = a.getStatus(0).term();
    a.disk.stallSyncs();

    b.runInput(b.getReplica(0)::startElection);
    c.runInput(c.getReplica(0)::startElection);
    cluster.scheduler.runFor(1_000);

    assertThat(c.getStatus(0).leaderName()).isEqualTo("b");
    assertThat(c.getStatus(0).term()).isEqualTo(term + 2);
  }
}
