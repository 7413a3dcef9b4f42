package dev.baton.core.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.baton.core.rejoin.RejoinAction.AdoptTerm;
import dev.baton.core.rejoin.RejoinAction.CopyLog;
import dev.baton.core.rejoin.RejoinAction.Join;
import dev.baton.core.rejoin.RejoinAction.QueryPeers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RejoinProtocolTest {
  private static final LogPosition LONG_OLD_LOG = new LogPosition(2, 90);
  private static final LogPosition SHORT_NEW_LOG = new LogPosition(3, 50);
  private static final LogPosition POSITION_AFTER_REMOVAL = new LogPosition(5, 20);
  private static final ImmutableList<String> VOTERS = ImmutableList.of("a", "b", "c");
  private static final ImmutableMap<String, Long> TOMBSTONE_VOTERS =
      Maps.toMap(List.of("a", "b", "c", "d"), name -> 93L);

  private final AtomicLong lastNonce = new AtomicLong();
  private final RejoinProtocol protocol =
      new RejoinProtocol("a", VOTERS, false, lastNonce::incrementAndGet);

  @Test
  void joinsWithoutPeersIfDiskIsCurrent() {
    var current = new RejoinProtocol("a", VOTERS, true, lastNonce::incrementAndGet);

    assertThat(current.getNextAction(2, false, LONG_OLD_LOG)).isEqualTo(new Join());
  }

  @Test
  void waitsForFreshAnswerOfEveryPeer() {
    protocol.recordAnswer("b", 1, createAnswer(2, LONG_OLD_LOG, VOTERS, false));
    protocol.recordAnswer("b", 1, createAnswer(2, LONG_OLD_LOG, VOTERS, false));
    protocol.recordAnswer("c", 0, createAnswer(2, LONG_OLD_LOG, VOTERS, false));
    protocol.recordAnswer("d", 1, createAnswer(2, LONG_OLD_LOG, VOTERS, false));

    assertThat(protocol.getNextAction(2, true, LONG_OLD_LOG))
        .isEqualTo(new QueryPeers(1, List.of("b", "c")));
  }

  @Test
  void adoptsHighestTermThenCopiesHighestLog() {
    answerRound(LONG_OLD_LOG, SHORT_NEW_LOG);
    answerRound(LONG_OLD_LOG, SHORT_NEW_LOG);

    assertThat(protocol.getNextAction(2, true, LONG_OLD_LOG)).isEqualTo(new AdoptTerm(5));
    assertThat(protocol.getNextAction(5, false, LONG_OLD_LOG)).isEqualTo(new AdoptTerm(5));
    assertThat(protocol.getNextAction(5, true, LONG_OLD_LOG))
        .isEqualTo(new CopyLog("c", SHORT_NEW_LOG));
    assertThat(protocol.getNextAction(5, true, SHORT_NEW_LOG)).isEqualTo(new Join());
  }

  @Test
  void includesEntryThatReachedFollowerAfterItsFirstAnswer() {
    var committedPosition = new LogPosition(2, 91);

    answerRound(LONG_OLD_LOG, LONG_OLD_LOG);
    answerRound(committedPosition, LONG_OLD_LOG);

    assertThat(protocol.getNextAction(5, true, LONG_OLD_LOG))
        .isEqualTo(new CopyLog("b", committedPosition));
  }

  @Test
  void lowersFloorAfterHolderHasTruncatedItsLog() {
    answerRound(LONG_OLD_LOG, SHORT_NEW_LOG);
    answerRound(LONG_OLD_LOG, SHORT_NEW_LOG);

    protocol.recordCopyFailure();

    assertThat(protocol.getNextAction(5, true, LONG_OLD_LOG)).isInstanceOf(QueryPeers.class);
    answerRound(LONG_OLD_LOG, LONG_OLD_LOG);
    answerRound(LONG_OLD_LOG, LONG_OLD_LOG);
    assertThat(protocol.getNextAction(5, true, LONG_OLD_LOG)).isEqualTo(new Join());
  }

  @Test
  void waitsForAddedVoterButNotForRemovedOne() {
    var answer = createAnswer(5, SHORT_NEW_LOG, List.of("a", "b", "d"), true);
    protocol.recordAnswer("c", 1, createAnswer(2, LONG_OLD_LOG, VOTERS, true));
    protocol.recordAnswer("b", 1, answer);
    assertThat(protocol.getNextAction(5, true, SHORT_NEW_LOG))
        .isEqualTo(new QueryPeers(1, List.of("b", "c", "d")));

    protocol.recordAnswer("d", 1, answer);
    protocol.recordAnswer("b", 2, answer);
    protocol.recordAnswer("d", 2, answer);

    assertThat(protocol.getNextAction(5, true, SHORT_NEW_LOG)).isEqualTo(new Join());
  }

  @Test
  void needsMajorityOfJoinedVotersToConfirmThatItIsNoVoter() {
    List<String> voterNames = List.of("b", "c", "d");
    protocol.recordAnswer("b", 1, createAnswer(5, SHORT_NEW_LOG, voterNames, true));
    protocol.recordAnswer("c", 1, createAnswer(5, SHORT_NEW_LOG, voterNames, false));
    assertThat(protocol.isAwaitingAnswers(1)).isTrue();

    protocol.recordAnswer("c", 1, createAnswer(5, SHORT_NEW_LOG, voterNames, true));

    assertThat(protocol.isAwaitingAnswers(1)).isFalse();
  }

  @Test
  void doesNotBootstrapWhileLocalDiskNamesAnotherVoter() {
    protocol.recordLocalVoters(TOMBSTONE_VOTERS, 0);
    var emptyAnswer = createAnswer(0, LogPosition.EMPTY, List.of(), false);

    protocol.recordAnswer("b", 1, emptyAnswer);
    protocol.recordAnswer("c", 1, emptyAnswer);

    assertThat(protocol.getNextAction(0, false, LogPosition.EMPTY))
        .isEqualTo(new QueryPeers(1, List.of("b", "c", "d")));
  }

  @Test
  void waitsForSuccessorThatOnlyRemovedVoterKnows() {
    protocol.recordAnswer("b", 1, createAnswer(2, LONG_OLD_LOG, VOTERS, true));
    protocol.recordAnswer(
        "c", 1, createAnswer(2, LogPosition.EMPTY, List.of("a", "b", "c", "d"), false));

    assertThat(protocol.isAwaitingAnswers(1)).isTrue();
  }

  @Test
  void waitsForSuccessorThatOnlyLocalTombstoneNames() {
    protocol.recordLocalVoters(TOMBSTONE_VOTERS, LONG_OLD_LOG.index());

    protocol.recordAnswer("b", 1, createAnswer(2, LONG_OLD_LOG, VOTERS, true));
    protocol.recordAnswer("c", 1, createAnswer(0, LogPosition.EMPTY, List.of(), false));
    assertThat(protocol.isAwaitingAnswers(1)).isTrue();

    protocol.recordAnswer(
        "d", 1, createAnswer(2, new LogPosition(2, 99), List.of("b", "c", "d"), true));
    assertThat(protocol.isAwaitingAnswers(1)).isFalse();
  }

  @Test
  void waitsForLogThatReachesLastMoveOfLocalAssignment() {
    protocol.recordAssignment(new VoterAssignment(List.of("b", "c", "d"), SHORT_NEW_LOG));
    protocol.recordAnswer("b", 1, createAnswer(2, LONG_OLD_LOG, VOTERS, true));
    protocol.recordAnswer("c", 1, createAnswer(0, LogPosition.EMPTY, List.of(), false));
    assertThat(protocol.isAwaitingAnswers(1)).isTrue();

    protocol.recordAnswer("d", 1, createAnswer(3, SHORT_NEW_LOG, List.of("b", "c", "d"), true));
    assertThat(protocol.isAwaitingAnswers(1)).isFalse();
  }

  @Test
  void waitsForLogThatReachesLastMoveOfPeerAssignment() {
    protocol.recordAnswer("b", 1, createAnswer(2, LONG_OLD_LOG, VOTERS, true));
    protocol.recordAnswer(
        "c",
        1,
        new PeerAnswer(0, LogPosition.EMPTY, 0, Map.of(), false, SHORT_NEW_LOG, false, List.of()));

    assertThat(protocol.isAwaitingAnswers(1)).isTrue();
  }

  @Test
  void reportsLostVotersIfSurvivingLogEndsBeforeLastMove() {
    // The voter b missed the move from c to d. The logs of a, c and d are empty.
    protocol.recordAssignment(new VoterAssignment(List.of("a", "b", "d"), SHORT_NEW_LOG));
    protocol.recordLocalLoss();
    var emptyAnswer =
        new PeerAnswer(0, LogPosition.EMPTY, 0, Map.of(), false, SHORT_NEW_LOG, true, List.of());

    protocol.recordAnswer("b", 1, createAnswer(2, LONG_OLD_LOG, VOTERS, true));
    protocol.recordAnswer("c", 1, emptyAnswer);
    protocol.recordAnswer("d", 1, emptyAnswer);

    assertThat(protocol.getLostVoterNames()).contains("a");
  }

  @Test
  void asksVotersOfLocalDiskIfEveryPeerIsBehindItsCommittedIndex() {
    protocol.recordLocalVoters(Maps.toMap(List.of("a", "b", "d"), name -> 200L), 200);
    protocol.recordLocalCommittedIndex(150);
    protocol.recordAnswer("b", 1, createAnswer(2, LONG_OLD_LOG, VOTERS, true));
    protocol.recordAnswer("c", 1, createAnswer(2, LONG_OLD_LOG, VOTERS, true));
    assertThat(protocol.isAwaitingAnswers(1)).isTrue();

    protocol.recordAnswer("d", 1, createAnswer(0, LogPosition.EMPTY, List.of(), false));
    assertThat(protocol.isAwaitingAnswers(1)).isFalse();
  }

  @Test
  void ignoresLocalTombstoneBelowCommittedIndex() {
    protocol.recordLocalVoters(TOMBSTONE_VOTERS, LONG_OLD_LOG.index());
    var answer =
        new PeerAnswer(
            2,
            new LogPosition(2, 99),
            99,
            Maps.toMap(VOTERS, name -> 99L),
            true,
            LogPosition.EMPTY,
            false,
            List.of());

    protocol.recordAnswer("b", 1, answer);
    protocol.recordAnswer("c", 1, answer);

    assertThat(protocol.isAwaitingAnswers(1)).isFalse();
  }

  @Test
  void ignoresVoterThatWasRemovedBeforeAnotherPeersSnapshot() {
    protocol.recordAnswer("b", 1, createAnswerAfterRemoval(0));
    protocol.recordAnswer("c", 1, createAnswerAfterRemoval(9));
    assertThat(protocol.isAwaitingAnswers(1)).isTrue();

    protocol.recordAnswer(
        "c",
        1,
        new PeerAnswer(
            5,
            POSITION_AFTER_REMOVAL,
            10,
            Maps.toMap(VOTERS, name -> 20L),
            false,
            LogPosition.EMPTY,
            false,
            List.of()));

    assertThat(protocol.isAwaitingAnswers(1)).isFalse();
  }

  @Test
  void ignoresVoterWhoseRemovalOnlyLocalDiskRecordsAsCommitted() {
    protocol.recordLocalCommittedIndex(10);

    protocol.recordAnswer("b", 1, createAnswerAfterRemoval(9));
    protocol.recordAnswer("c", 1, createAnswerAfterRemoval(0));

    assertThat(protocol.isAwaitingAnswers(1)).isFalse();
  }

  @Test
  void savesCommittedIndexOfPeerBeforeJoining() {
    for (long nonce = 1; nonce <= 2; nonce++) {
      protocol.recordAnswer("b", nonce, createAnswerAfterRemoval(10));
      protocol.recordAnswer("c", nonce, createAnswerAfterRemoval(0));
    }
    assertThat(protocol.getNextAction(5, true, POSITION_AFTER_REMOVAL))
        .isEqualTo(new RejoinAction.SaveCommittedIndex(10));

    protocol.recordLocalCommittedIndex(10);

    assertThat(protocol.getNextAction(5, true, POSITION_AFTER_REMOVAL)).isEqualTo(new Join());
  }

  /** Returns the answer of a peer whose entry at index 10 removes the voter d. */
  private static PeerAnswer createAnswerAfterRemoval(long committedIndex) {
    return new PeerAnswer(
        5,
        POSITION_AFTER_REMOVAL,
        committedIndex,
        Map.of("a", 20L, "b", 20L, "c", 20L, "d", 9L),
        false,
        LogPosition.EMPTY,
        false,
        List.of());
  }

  private static PeerAnswer createAnswer(
      long term, LogPosition position, List<String> voterNames, boolean joined) {
    return new PeerAnswer(
        term,
        position,
        0,
        Maps.toMap(voterNames, name -> position.index()),
        joined,
        LogPosition.EMPTY,
        false,
        List.of());
  }

  private void answerRound(LogPosition positionOfB, LogPosition positionOfC) {
    long nonce = lastNonce.get();
    protocol.recordAnswer("b", nonce, createAnswer(5, positionOfB, VOTERS, false));
    protocol.recordAnswer("c", nonce, createAnswer(3, positionOfC, VOTERS, false));
  }
}
