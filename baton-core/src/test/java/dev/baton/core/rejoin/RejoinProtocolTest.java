package dev.baton.core.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.rejoin.RejoinAction.AdoptTerm;
import dev.baton.core.rejoin.RejoinAction.CopyLog;
import dev.baton.core.rejoin.RejoinAction.Join;
import dev.baton.core.rejoin.RejoinAction.QueryPeers;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RejoinProtocolTest {
  private static final LogPosition LONG_OLD_LOG = new LogPosition(2, 90);
  private static final LogPosition SHORT_NEW_LOG = new LogPosition(3, 50);

  private final AtomicLong lastNonce = new AtomicLong();
  private final RejoinProtocol protocol =
      new RejoinProtocol(List.of("b", "c"), false, lastNonce::incrementAndGet);

  @Test
  void joinsWithoutPeersIfDiskIsCurrent() {
    var current = new RejoinProtocol(List.of("b", "c"), true, lastNonce::incrementAndGet);

    assertThat(current.getNextAction(2, false, LONG_OLD_LOG)).isEqualTo(new Join());
  }

  @Test
  void waitsForFreshAnswerOfEveryPeer() {
    protocol.recordAnswer("b", 1, 2, LONG_OLD_LOG);
    protocol.recordAnswer("b", 1, 2, LONG_OLD_LOG);
    protocol.recordAnswer("c", 0, 2, LONG_OLD_LOG);
    protocol.recordAnswer("d", 1, 2, LONG_OLD_LOG);

    assertThat(protocol.getNextAction(2, true, LONG_OLD_LOG))
        .isEqualTo(new QueryPeers(1, List.of("c")));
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

  private void answerRound(LogPosition positionOfB, LogPosition positionOfC) {
    long nonce = lastNonce.get();
    protocol.recordAnswer("b", nonce, 5, positionOfB);
    protocol.recordAnswer("c", nonce, 3, positionOfC);
  }
}
