package dev.baton.core.rejoin;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a starting replica may take part in its Raft group.
 *
 * <p>Every vote and acknowledgement that the replica may have forgotten is reflected in the term or
 * log of the peer that received it. The highest term and log position of all peers, the floor,
 * therefore cover them.
 */
public final class RejoinProtocol {
  // One round is not enough. After follower F has answered, the leader can commit an entry with the
  // acknowledgement of F and a forgotten one of this replica, crash before it syncs the entry
  // itself, and answer without it. F reports that entry in the second round.
  private static final int QUERY_ROUND_COUNT = 2;

  private final List<String> peerNames;
  private final boolean diskCurrent;
  private final LongSupplier nonceGenerator;
  private final Set<String> unansweredPeerNames = new LinkedHashSet<>();
  private int roundNumber;
  private long nonce;
  private long floorTerm;
  private LogPosition floor = LogPosition.EMPTY;
  private @Nullable String floorHolderName;

  /**
   * Starts the first query round.
   *
   * @param peerNames every other voter, according to the configuration and not the disk
   * @param diskCurrent whether the marker or an operator states that the disk has lost nothing. If
   *     false, the caller has deleted the marker.
   * @param nonceGenerator returns values that no earlier process of this node has used
   */
  public RejoinProtocol(List<String> peerNames, boolean diskCurrent, LongSupplier nonceGenerator) {
    this.peerNames = List.copyOf(peerNames);
    this.diskCurrent = diskCurrent;
    this.nonceGenerator = nonceGenerator;
    startRound(1);
  }

  /** Returns the next step, given the replica's durable term, vote and last log position. */
  public RejoinAction getNextAction(long term, boolean hasVoted, LogPosition syncedPosition) {
    if (diskCurrent) {
      return new RejoinAction.Join();
    }
    if (!unansweredPeerNames.isEmpty()) {
      return new RejoinAction.QueryPeers(nonce, List.copyOf(unansweredPeerNames));
    }
    if (term < floorTerm || (term == floorTerm && !hasVoted)) {
      return new RejoinAction.AdoptTerm(floorTerm);
    }
    if (syncedPosition.isBefore(floor)) {
      return new RejoinAction.CopyLog(requireNonNull(floorHolderName), floor);
    }
    return new RejoinAction.Join();
  }

  /** Records a peer's answer, unless it is repeated or belongs to an earlier query. */
  public void recordAnswer(String peerName, long answerNonce, long term, LogPosition position) {
    if (answerNonce != nonce || !unansweredPeerNames.remove(peerName)) {
      return;
    }
    floorTerm = Math.max(floorTerm, term);
    if (floor.isBefore(position)) {
      floor = position;
      floorHolderName = peerName;
    }
    if (unansweredPeerNames.isEmpty() && roundNumber < QUERY_ROUND_COUNT) {
      startRound(roundNumber + 1);
    }
  }

  /**
   * Discards the floor, because its holder is unreachable or has truncated that part of its log.
   */
  public void recordCopyFailure() {
    startRound(1);
  }

  private void startRound(int newRoundNumber) {
    roundNumber = newRoundNumber;
    nonce = nonceGenerator.getAsLong();
    floor = LogPosition.EMPTY;
    floorHolderName = null;
    unansweredPeerNames.addAll(peerNames);
  }
}
