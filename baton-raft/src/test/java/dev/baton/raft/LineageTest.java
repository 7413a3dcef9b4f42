package dev.baton.raft;

import static dev.baton.raft.ScriptedReplica.LINEAGE;
import static dev.baton.raft.ScriptedReplica.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LineageTest {
  private static final LossTerms POSSIBLE_LOSS = new LossTerms(0, 2, 0);

  /** Its leader had inherited the entries 3 and 4 of term 2 without knowing them as committed. */
  private static final Lineage BRANCHED =
      LINEAGE.withBranch(
          new Lineage.Branch(2, 2_000, 5, List.of(new LogPosition(2, 3))), POSSIBLE_LOSS);

  private static final LineagePosition CURRENT = createPosition(BRANCHED, 3, 6);

  @Test
  void conflictsOnlyWithPositionsThatTheBranchHasReplaced() {
    assertThat(createPosition(LINEAGE, 2, 4).conflictsWith(CURRENT)).isFalse();
    assertThat(createPosition(Lineage.EMPTY, 0, 0).conflictsWith(CURRENT)).isFalse();
    assertThat(createPosition(LINEAGE, 3, 6).conflictsWith(CURRENT)).isTrue();
    assertThat(CURRENT.conflictsWith(createPosition(LINEAGE, 2, 9))).isTrue();
  }

  @Test
  void conflictsWithLostCommitBeforeTheBranch() {
    assertThat(createPosition(LINEAGE, 3, 4).conflictsWith(CURRENT)).isTrue();
  }

  @Test
  void startsFirstBranchInLogWithoutLineageAndReportsItsEarlierLoss() {
    var lossTerms = new LossTerms(1, 1, 0);
    var voters = new Configuration(VOTERS.voterNames());
    var storedLog =
        new StoredLog(
            new HardState(2, null, 0, false, lossTerms),
            new Snapshot(new LogPosition(1, 7), voters, 7),
            new LogPosition(1, 7),
            List.of(),
            7,
            List.of(),
            true);
    var store = new Snapshot(new LogPosition(1, 7), Configuration.UNKNOWN, 7);
    var node = new ScriptedReplica(RaftOptions.DEFAULT, 0, storedLog, store);
    List.of("b", "c").forEach(name -> node.committedByPeer.put(name, store.getLineagePosition()));

    node.winElection("b");

    assertThat(node.replica.proposeEntry(3, ScriptedReplica.DATA))
        .isEqualTo(RequestResult.NOT_LEADER);
    assertThat(node.listEvents(Event.Elected.class)).isEmpty();
    node.acknowledgeEntries(8, "b");
    assertThat(node.listEvents(Event.Elected.class))
        .containsExactly(new Event.Elected(0, 3, 8, 0, lossTerms));
    assertThat(node.getStatus().committed().lineage().branches())
        .extracting(Lineage.Branch::firstIndex)
        .containsExactly(8L);
    assertThat(node.replica.hasCommitted(store.getLineagePosition())).isTrue();
    assertThat(node.getStatus().hasState()).isTrue();
  }

  @Test
  void continuesFromStoreWithoutConfigurationThatIsAheadOfLog() {
    var store = new Snapshot(new LogPosition(4, 9), Configuration.UNKNOWN, 9);

    var node = new ScriptedReplica(RaftOptions.DEFAULT, 0, StoredLog.EMPTY, store);

    assertThat(node.writes)
        .endsWith(
            new Write.SaveSnapshot(
                0,
                new Snapshot(store.position(), new Configuration(VOTERS.voterNames()), 9),
                true));
    assertThat(node.getStatus().term()).isEqualTo(4);
    assertThat(node.getStatus().hasState()).isTrue();
  }

  @Test
  void rejoinsIfStoreIsAheadOfCurrentLog() {
    var store = new Snapshot(new LogPosition(1, 9), VOTERS, 9);

    var node =
        new ScriptedReplica(
            RaftOptions.DEFAULT, 0, ScriptedReplica.createStoredLog(VOTERS, 1, 1), store);

    assertThat(node.getStatus().hasJoined()).isFalse();
  }

  @Test
  void divergesOnceBothPeersHaveConfirmedTheirConflict() {
    ScriptedReplica node = startWithLostEntries();
    long nonce = receiveConflicts(node, "b", "c");

    node.receiveMessage("b", 3, new Message.LineageAnswer(nonce));
    assertThat(node.listEvents(Event.ReplicaDiverged.class)).isEmpty();
    node.receiveMessage("c", 3, new Message.LineageAnswer(nonce));

    assertThat(node.listEvents(Event.ReplicaDiverged.class)).hasSize(1);
    assertThat(node.getStatus().hasJoined()).isFalse();
    assertThat(node.getStatus().term()).isEqualTo(2);
  }

  @Test
  void countsNoAnswerFromBeforeAnotherPeerConflicted() {
    ScriptedReplica node = startWithLostEntries();
    node.receiveMessage("b", 3, new Message.LineageAnswer(receiveConflicts(node, "b")));

    node.receiveMessage("c", 3, new Message.LineageAnswer(receiveConflicts(node, "c")));

    assertThat(node.listEvents(Event.ReplicaDiverged.class)).isEmpty();
    assertThat(node.getStatus().conflictingNames()).containsExactly("b", "c");
  }

  @Test
  void answersNoLineageQueryBeforeItHasJoined() {
    var node = new ScriptedReplica(RaftOptions.DEFAULT, 0, StoredLog.EMPTY);

    node.receiveMessage("b", 3, new Message.LineageQuery(1));

    assertThat(node.takeMessages("b", Message.LineageAnswer.class)).isEmpty();
  }

  @Test
  void yieldsToNoPeersThatConflictWithEachOther() {
    ScriptedReplica node = startWithLostEntries();
    long nonce = receiveConflicts(node, "b", "c");
    Lineage otherLineage =
        LINEAGE.withBranch(new Lineage.Branch(3, 3_000, 5, List.of()), POSSIBLE_LOSS);
    node.committedByPeer.put("c", createPosition(otherLineage, 3, 6));

    node.receiveMessage("b", 3, new Message.LineageAnswer(nonce));
    node.receiveMessage("c", 3, new Message.LineageAnswer(nonce));

    assertThat(node.listEvents(Event.ReplicaDiverged.class)).isEmpty();
  }

  @Test
  void yieldsToNoMajorityWhoseBranchIsEarlier() {
    var branched = new Configuration(VOTERS.voterNames()).withLineage(BRANCHED);
    var node =
        new ScriptedReplica(
            RaftOptions.DEFAULT,
            0,
            ScriptedReplica.createStoredLog(branched, 3, 1, 1, 2, 2, 3, 3),
            new Snapshot(CURRENT.position(), branched, 6));
    Lineage lost = LINEAGE.withBranch(new Lineage.Branch(3, 1_500, 5, List.of()), POSSIBLE_LOSS);
    for (String name : List.of("b", "c")) {
      node.committedByPeer.put(name, createPosition(lost, 7, 9));
      node.receiveMessage(name, 7, new Message.LineageQuery(0));
    }
    long nonce = node.takeMessages("b", Message.LineageQuery.class).getLast().nonce();

    node.receiveMessage("b", 7, new Message.LineageAnswer(nonce));
    node.receiveMessage("c", 7, new Message.LineageAnswer(nonce));

    assertThat(node.listEvents(Event.ReplicaDiverged.class)).isEmpty();
    assertThat(node.getStatus().conflictingNames()).containsExactly("b", "c");
  }

  @Test
  void yieldsToNoEarlierBranchAfterCommonOneFromClockThatWasAhead() {
    Lineage common = LINEAGE.withBranch(new Lineage.Branch(2, 9_000, 2, List.of()), LossTerms.NONE);
    Lineage lost = createBranch(createBranch(common, 2_000, 3), 3_000, 4);
    var voters = VOTERS.withLineage(createBranch(common, 4_000, 3));
    var node =
        new ScriptedReplica(
            RaftOptions.DEFAULT,
            0,
            ScriptedReplica.createStoredLog(voters, 1, 1, 1, 1, 1, 1),
            new Snapshot(new LogPosition(1, 5), voters, 5));
    for (String name : List.of("b", "c")) {
      node.committedByPeer.put(name, createPosition(lost, 7, 9));
      node.receiveMessage(name, 7, new Message.LineageQuery(0));
    }
    long nonce = node.takeMessages("b", Message.LineageQuery.class).getLast().nonce();

    node.receiveMessage("b", 7, new Message.LineageAnswer(nonce));
    node.receiveMessage("c", 7, new Message.LineageAnswer(nonce));

    assertThat(node.listEvents(Event.ReplicaDiverged.class)).isEmpty();
    assertThat(node.getStatus().conflictingNames()).containsExactly("b", "c");
  }

  @Test
  void formsNoQuorumWithoutMissedBranchUntilItsHolderRejoinsWithoutIt() {
    var node = ScriptedReplica.startLeader(RaftOptions.DEFAULT);
    var voteRequest = new Message.VoteRequest(1, new LogPosition(2, 2));
    node.committedByPeer.put("c", CURRENT);

    node.receiveMessage("c", 1, new Message.LineageQuery(0));
    assertThat(node.getStatus().leaderName()).isNull();
    node.advanceTime(10_000, "b");
    assertThat(node.getStatus().conflictingNames()).containsExactly("c");
    node.receiveMessage("b", 3, voteRequest);
    node.committedByPeer.put("c", LineagePosition.EMPTY);
    node.receiveMessage("c", 0, new Message.PositionQuery(1));
    node.receiveMessage("b", 3, voteRequest);
    node.completeSync();

    assertThat(node.takeMessages("b", Message.VoteResponse.class))
        .extracting(Message.VoteResponse::isGranted)
        .containsExactly(false, true);
  }

  @Test
  void waitsForSilentVoterOnlyForFailureTimeoutBesideActivePeer() {
    var node = new ScriptedReplica(RaftOptions.DEFAULT, 0, StoredLog.EMPTY);
    node.server.removeReplica(0);
    node.server.addReplica(
        0,
        ScriptedReplica.createStoredLog(VOTERS, 1, 1),
        Snapshot.EMPTY,
        Assignment.createInitial(VOTERS.voterNames()),
        0);
    var voteRequest = new Message.VoteRequest(1, new LogPosition(1, 1));

    node.receiveMessage("b", 2, voteRequest);
    node.advanceTime(RaftOptions.DEFAULT.failureTimeoutMillis(), "b");
    node.receiveMessage("b", 2, voteRequest);
    node.completeSync();

    assertThat(node.takeMessages("b", Message.VoteResponse.class))
        .extracting(Message.VoteResponse::isGranted)
        .containsExactly(false, true);
  }

  @Test
  void showsItsBranchToLeaderOfReturnedDisksInTheSameTerm() {
    Configuration voters = VOTERS.withLineage(BRANCHED);
    var node =
        new ScriptedReplica(
            RaftOptions.DEFAULT,
            0,
            ScriptedReplica.createStoredLog(voters, 3, 1, 1, 2, 2, 3, 3),
            new Snapshot(CURRENT.position(), voters, 6));
    node.committedByPeer.put("b", createPosition(LINEAGE, 1, 2));

    node.receiveMessage("b", 3, ScriptedReplica.createAppend(new LogPosition(2, 9), 2));

    assertThat(node.takeMessages("b", Message.AppendRejection.class)).hasSize(1);
  }

  @Test
  void refusesStoreOfLostLogBeforeTheBranchHasArrived() {
    ScriptedReplica node = startWithLostEntries();
    node.completeSync();

    assertThat(node.replica.hasCommitted(createPosition(LINEAGE, 2, 5))).isTrue();
    assertThat(node.replica.hasCommitted(createPosition(LINEAGE, 3, 5))).isFalse();
  }

  @Test
  void passesOnLossOfLeaderWhoseBranchHasNotArrived() {
    var node = ScriptedReplica.startFollower(3, 1, 1);
    node.committedByPeer.put("c", createPosition(BRANCHED, 1, 2));
    node.receiveMessage("c", 3, ScriptedReplica.createAppend(new LogPosition(1, 2), 2, 2));

    node.receiveMessage("b", 4, new Message.VoteRequest(1, new LogPosition(2, 3)));
    node.completeSync();

    assertThat(node.takeMessages("b", Message.VoteResponse.class))
        .extracting(Message.VoteResponse::lossTerms)
        .containsExactly(POSSIBLE_LOSS);
  }

  @Test
  void stopsOnlyTheReplicaThatViolatesAnInvariant() {
    var node = ScriptedReplica.startLeader(RaftOptions.DEFAULT);
    Replica other =
        node.server.addReplica(
            1,
            ScriptedReplica.createStoredLog(VOTERS, 1, 1),
            Snapshot.EMPTY,
            Assignment.createInitial(VOTERS.voterNames()),
            0);
    node.completeStartCheck(1);

    node.acknowledgeEntries(99, "b");
    other.startElection();
    node.flushOutput();

    assertThat(node.listEvents(Event.ReplicaFailed.class))
        .extracting(Event::shard)
        .containsExactly(0);
    assertThat(node.replica.proposeEntry(2, ScriptedReplica.DATA))
        .isEqualTo(RequestResult.NOT_LEADER);
    assertThat(node.takeMessages("b", Message.VoteRequest.class)).hasSize(1);
  }

  /** Starts a follower that has committed the entries up to index 5 without the branch. */
  private static ScriptedReplica startWithLostEntries() {
    return new ScriptedReplica(
        RaftOptions.DEFAULT,
        0,
        ScriptedReplica.createStoredLog(VOTERS, 2, 1, 1, 2, 2, 2),
        new Snapshot(new LogPosition(2, 5), VOTERS, 5));
  }

  /** Returns the nonce of the query that follows. */
  private static long receiveConflicts(ScriptedReplica node, String... senderNames) {
    for (String name : senderNames) {
      node.committedByPeer.put(name, CURRENT);
      node.receiveMessage(name, 3, ScriptedReplica.createAppend(CURRENT.position(), 6));
    }
    return node.takeMessages("b", Message.LineageQuery.class).getLast().nonce();
  }

  /** Returns the lineage of a leader that starts a branch at {@code firstIndex}. */
  private static Lineage createBranch(Lineage parent, long wallMillis, int firstIndex) {
    var context = new ServerContext("a", RaftOptions.DEFAULT, wallMillis, 0, () -> wallMillis);
    long[] terms = LongStream.generate(() -> 1).limit(firstIndex - 1).toArray();
    StoredLog stored = ScriptedReplica.createStoredLog(VOTERS.withLineage(parent), 1, terms);
    return new ReplicaLog(context, 0, stored, Assignment.createInitial(VOTERS.voterNames()))
        .createBranch(POSSIBLE_LOSS);
  }

  private static LineagePosition createPosition(Lineage lineage, long term, long index) {
    return new LineagePosition(lineage, new LogPosition(term, index));
  }
}
